//! The one rule for batches: a batch is valid if every entry in it is.

use harbormint_protocol::{Entry, Federation, Rejection, VerifiedEntry, decode};
use harbormint_worker::verify_entries;
use rand_core::CryptoRng;

/// Judges a batch on this thread, as a worker would. Its author may know a keyset that we do not.
pub(crate) fn is_invalid(
    federation: &Federation,
    payload: &[u8],
    rng: &mut impl CryptoRng,
) -> bool {
    let Ok(entries) = decode::<Vec<Entry>>(payload) else { return true };
    let verdicts = verify_entries(federation, entries.iter(), rng).into_iter();
    verdicts.filter_map(Result::err).any(|it| it != Rejection::UnknownKeyset)
}

/// The entries of a batch that has enough attesters, or is in a finalized block. Either way an
/// honest guardian has verified them, so `None` means that t have cheated.
pub(crate) fn vouched(federation: &Federation, payload: &[u8]) -> Option<Vec<VerifiedEntry>> {
    let entries = harbormint_worker::vouched(federation, &decode::<Vec<Entry>>(payload).ok()?);
    entries.into_iter().map(Result::ok).collect()
}
