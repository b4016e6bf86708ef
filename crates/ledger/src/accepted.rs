//! The proof, as a type, that a request may be signed.

use std::sync::Arc;

use harbormint_protocol::{Acceptance, Terms, Verified};

/// A request that is in the ledger, with its outputs.
///
/// Only this crate can make one, and a guardian gives out shares for nothing else.
#[derive(Clone, Debug)]
pub struct Accepted {
    acceptance: Acceptance,
    source: Source,
}

#[derive(Clone, Debug)]
enum Source {
    Ordered(Arc<Verified>),
    Earlier(Terms),
}

impl Accepted {
    /// What a receipt attests.
    pub fn acceptance(&self) -> Acceptance {
        self.acceptance
    }

    /// What the request asked for.
    pub fn terms(&self) -> &Terms {
        match &self.source {
            Source::Ordered(verified) => &verified.request().terms,
            Source::Earlier(terms) => terms,
        }
    }

    /// The whole request, if it has just come out of a block.
    pub fn verified(&self) -> Option<&Verified> {
        match &self.source {
            Source::Ordered(verified) => Some(verified),
            Source::Earlier(_) => None,
        }
    }

    pub(crate) fn ordered(acceptance: Acceptance, verified: Arc<Verified>) -> Self {
        Self { acceptance, source: Source::Ordered(verified) }
    }

    pub(crate) fn earlier(acceptance: Acceptance, terms: Terms) -> Self {
        Self { acceptance, source: Source::Earlier(terms) }
    }
}
