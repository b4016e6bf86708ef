//! Shares that are made before the ledger has decided. None leaves this crate without an [`Accepted`].

use std::sync::Arc;

use futures::future::{BoxFuture, Shared};
use harbormint_crypto::bls::EncodedPoint;
use harbormint_ledger::Accepted;
use harbormint_protocol::{RequestId, ShareForm, Shares, Statement};

use crate::job::Outcome;

/// One request's shares, made or in the making. Dropping all of an order's cancels its work.
pub struct Sealed {
    pub(crate) id: RequestId,
    pub(crate) form: ShareForm,
    pub(crate) content: Content,
}

pub(crate) enum Content {
    Made(Vec<EncodedPoint>),
    /// An order's outcomes, and this request's place among them.
    Ordered(Shared<BoxFuture<'static, Arc<[Outcome]>>>, usize),
}

impl Sealed {
    /// The request that they are for.
    pub fn id(&self) -> RequestId {
        self.id
    }

    /// The form that they are in.
    pub fn form(&self) -> ShareForm {
        self.form
    }

    /// Whether they came with the request's verdict, so that opening them takes no waiting.
    pub fn is_made(&self) -> bool {
        matches!(self.content, Content::Made(_))
    }

    /// Gives the shares up, if the ledger has accepted the request with their id, which fixes the outputs.
    ///
    /// There are none if we lack the keyset's shares, or if t guardians have vouched for a bad output.
    pub async fn open(self, accepted: &Accepted) -> Option<Statement> {
        if self.id != accepted.acceptance().id {
            return None;
        }
        let shares = match self.content {
            Content::Made(shares) => shares,
            Content::Ordered(outcomes, place) => outcomes.await[place].shares.clone()?,
        };
        Some(self.form.statement(Shares { id: self.id, shares }))
    }
}
