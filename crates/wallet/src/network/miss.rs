//! Why one try at a question has failed.

use std::time::Duration;

use harbormint_protocol::Request;

use crate::Error;

/// Why one try failed.
pub struct Miss {
    /// In words for the member.
    pub(super) why: String,
    /// If the route said that the mint is busy.
    pub(super) retry_after: Option<Duration>,
    /// The route said that this waits for the reserve, and why.
    pub(super) holdup: Option<Error>,
    /// The call to the mint itself failed, as calls do in a crowd. Other misses wait for something to happen.
    pub(super) is_failed_call: bool,
}

impl Miss {
    pub(crate) fn new(why: &str) -> Self {
        Self { why: why.into(), retry_after: None, holdup: None, is_failed_call: false }
    }

    pub(crate) fn is_busy(&self) -> bool {
        self.retry_after.is_some()
    }

    /// A holdup at the reserve is believed only about a request that needs the reserve.
    pub(crate) fn of_request(request: &Request, error: harbormint_client::Error) -> Self {
        let is_redemption = request.terms.payout.is_some();
        let is_deposit = request.inputs.notes().is_empty();
        let is_deferred = error == harbormint_client::Error::PayoutsBacklogged;
        if is_deferred && is_redemption {
            Self { holdup: Some(Error::PayoutsBacklogged), ..error.into() }
        } else if is_deferred && is_deposit {
            let why = "it does not find the deposit's transfer in the reserve's records yet";
            Self { why: why.into(), ..error.into() }
        } else if is_redemption || is_deposit {
            Self::of_pausable(error)
        } else {
            error.into()
        }
    }

    /// A reserve that runs from a backup has paused its mint.
    pub(crate) fn of_reserve(error: harbormint_reserve::Error) -> Self {
        let holdup = (error == harbormint_reserve::Rejection::Copy.into()).then_some(Error::Paused);
        Self { holdup, ..error.into() }
    }

    /// For a call about a deposit or a redemption.
    pub(crate) fn of_pausable(error: harbormint_client::Error) -> Self {
        let holdup = (error == harbormint_client::Error::Paused).then_some(Error::Paused);
        Self { holdup, ..error.into() }
    }
}

impl<E: std::error::Error + 'static> From<E> for Miss {
    /// The words may be a gateway's, and they end up on the member's terminal.
    fn from(error: E) -> Self {
        let mut cause: &dyn std::error::Error = &error;
        let retry_after = cause.downcast_ref().and_then(harbormint_client::Error::retry_after);
        let is_failed_call = cause.is::<harbormint_client::Error>();
        while let Some(deeper) = cause.source() {
            cause = deeper;
        }
        let why = cause.to_string().chars().filter(|c| !c.is_control()).take(160).collect();
        Self { why, retry_after, holdup: None, is_failed_call }
    }
}
