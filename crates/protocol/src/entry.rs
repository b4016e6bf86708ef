//! What guardians put in order. A batch in a lane is an encoded `Vec<Entry>`.

use std::sync::Arc;

use borsh::{BorshDeserialize, BorshSerialize};

use crate::{Paid, Request, RequestId, Verified};

/// One thing to be applied to the ledger.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub enum Entry {
    /// A member's request.
    Request(Arc<Request>),
    /// The reserve's word that payouts are made, so that guardians stop delivering them.
    Paid(Paid),
}

/// An [`Entry`] whose signatures are known to be good.
#[derive(Clone, Debug)]
pub enum VerifiedEntry {
    /// A member's request.
    Request(Arc<Verified>),
    /// The payouts of these requests have been made.
    Paid(Arc<[RequestId]>),
}

impl VerifiedEntry {
    /// The request, if it is one.
    pub fn request(&self) -> Option<&Arc<Verified>> {
        match self {
            Self::Request(verified) => Some(verified),
            Self::Paid(_) => None,
        }
    }
}
