//! What makes the entries of a batch valid, and what it costs to find out.

use std::sync::Arc;

use harbormint_protocol::{
    Entry, Federation, Request, Verified, VerifiedEntry, decode, verify_all,
};
use rand_core::CryptoRng;

/// The entries, if all are valid.
pub(crate) type Verdict = Option<Vec<VerifiedEntry>>;

/// The one rule for batches: a batch is valid if every entry in it is.
pub(crate) fn verify_batches(
    federation: &Federation,
    batches: &[Vec<Entry>],
    rng: &mut impl CryptoRng,
) -> Vec<Verdict> {
    let all = batches.iter().flat_map(|entries| requests(entries)).cloned();
    let mut verdicts = verify_all(federation, all, rng).into_iter();
    let mut verify = |entry: &Entry| match entry {
        Entry::Request(_) => Some(VerifiedEntry::Request(Arc::new(verdicts.next()?.ok()?))),
        Entry::Paid(paid) => paid.verify(federation).then_some(VerifiedEntry::Paid(paid.request)),
    };
    let verify_batch = |entries: &Vec<Entry>| {
        // Every entry takes its verdict, also after a bad one, or the next batch would get it.
        let each: Vec<_> = entries.iter().map(&mut verify).collect();
        each.into_iter().collect()
    };
    batches.iter().map(verify_batch).collect()
}

/// The entries of a batch that has enough vouchers, or is in a finalized block. Either way an
/// honest guardian has verified them.
pub(crate) fn vouched(federation: &Federation, payload: &[u8]) -> Verdict {
    let verified = |entry| match entry {
        Entry::Request(request) => {
            VerifiedEntry::Request(Arc::new(Verified::by_vouchers(federation, request)))
        }
        Entry::Paid(paid) => VerifiedEntry::Paid(paid.request),
    };
    Some(decode::<Vec<Entry>>(payload).ok()?.into_iter().map(verified).collect())
}

/// A rough measure of the work in verifying a request.
pub(crate) fn notes_in_and_out(request: &Request) -> usize {
    request.witnesses.len() + request.terms.outputs.len()
}

/// The same for some entries.
pub(crate) fn weigh(entries: &[Entry]) -> usize {
    let weigh = |entry: &Entry| match entry {
        Entry::Request(request) => notes_in_and_out(request).max(1),
        Entry::Paid(_) => 1,
    };
    entries.iter().map(weigh).sum()
}

fn requests(entries: &[Entry]) -> impl Iterator<Item = &Arc<Request>> {
    entries.iter().filter_map(|entry| match entry {
        Entry::Request(request) => Some(request),
        Entry::Paid(_) => None,
    })
}
