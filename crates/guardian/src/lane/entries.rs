//! Reads the entries of a batch that needs no verifying.

use borsh::BorshDeserialize;
use harbormint_protocol::{Entry, Federation, Finding, LaneBatch, VerifiedEntry, decode};

/// The entries of a batch that has enough attesters, or is in a finalized block. Either way an
/// honest guardian has verified them, so `None` means that t have cheated.
pub(crate) fn vouched(federation: &Federation, payload: &[u8]) -> Option<Vec<VerifiedEntry>> {
    let entries =
        harbormint_worker::vouched(federation, &decode::<LaneBatch>(payload).ok()?.entries);
    entries.into_iter().map(Result::ok).collect()
}

/// Guardians move the reserve cursor unasked. If the witnesses heard of that, backups that opened by mistake
/// would shut the true folders out before any member had come.
pub(crate) fn only_moves_the_cursor(mut payload: &[u8]) -> bool {
    u32::deserialize(&mut payload).is_ok_and(|entries| {
        (0..entries).all(|_| {
            let entry = Entry::deserialize(&mut payload);
            matches!(entry, Ok(Entry::Excerpt(it)) if matches!(it.finding, Finding::Extends(_)))
        })
    })
}
