//! Which guardians get a request, and how long they are waited for.

mod pace;
mod signers;

use harbormint_protocol::GuardianId;

pub use self::{pace::Pace, signers::Signers};

/// Which guardian a request is handed to first. Others get it if that one fails.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub enum Route {
    /// Each in turn.
    #[default]
    Any,
    /// This one, unless it has lately been slow or busy.
    Prefer(GuardianId),
    /// This one, if it can be reached at all.
    Exactly(GuardianId),
}
