//! What a guardian charges its clients, in time on one core with IFMA.
//!
//! No rule of the protocol depends on these. They are here because a gateway must not let its
//! members spend more at the guardians than they have earned it there.

use std::time::Duration;

use crate::{Request, Terms};

/// Sorting out one query, and keeping a watch for it.
pub const QUERY: Duration = Duration::from_micros(5);

/// Reading a page of a segment. A quarter of it is processor time, and the rest is for the disk.
pub const PAGE: Duration = Duration::from_micros(100);

/// Reading a page of restore notices, which is four values of the store, and sending its 6 KiB.
pub const LIST: Duration = Duration::from_micros(450);

/// So many of the newest pages of restore notices need no disk: a guardian keeps them, in 6 MiB.
pub const NOTICE_PAGES_KEPT: usize = 1_024;

/// The pairings that a batch needs, however small it is.
pub const BATCH: Duration = Duration::from_micros(1_100);

/// Finding one forgery in a large batch.
pub const SEARCH: Duration = Duration::from_millis(5);

/// Checking a proof against a guardian or a receipt, apart from its bytes.
pub const PROOF: Duration = Duration::from_millis(5);

/// Asking the reserve about a deposit, among others.
pub const DEPOSIT: Duration = Duration::from_micros(100);

/// What a request costs if it is not accepted in the end, and so what is reserved for it.
///
/// A forgery takes pairings of its own. A sound request that loses has been spread, verified and
/// signed ahead by the other guardians too. The two come to about the same.
pub fn reservation(request: &Request) -> Duration {
    BATCH + Duration::from_micros(50) * notes(request)
}

/// What an accepted request earns for each kind of work: about what it took to verify.
pub fn reward(request: &Request) -> Duration {
    Duration::from_micros(12) * notes(request) + QUERY
}

/// Making a request's shares again.
pub fn shares(terms: &Terms) -> Duration {
    Duration::from_micros(20) * terms.outputs.len() as u32 + QUERY
}

/// Copying and hashing so many bytes that are signed, but [not sent](crate::Bulletin::abridge).
pub fn repeated(bytes: usize) -> Duration {
    Duration::from_nanos(bytes as u64)
}

fn notes(request: &Request) -> u32 {
    (request.inputs.notes().len() + request.terms.outputs.len()) as u32
}
