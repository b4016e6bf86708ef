//! Brings requests into the cache before they are decided.
//!
//! One thread decides all requests, which others decoded some hundred milliseconds before. So it
//! would wait for memory at each of their parts in turn. A loop that does nothing but load has many
//! misses under way at once. Nothing here has any effect on the ledger.

use std::hint::black_box;

use harbormint_protocol::{GuardianId, Verified, VerifiedEntry};

/// So many requests take about half of the first-level cache.
const ENTRIES_AHEAD: usize = 16;

/// `entries`, in order.
pub(super) fn read_ahead(
    entries: &[(GuardianId, VerifiedEntry)],
) -> impl Iterator<Item = &(GuardianId, VerifiedEntry)> {
    entries.chunks(ENTRIES_AHEAD).inspect(|entries| touch(entries)).flatten()
}

/// Each pass follows the pointers that the one before has loaded.
fn touch(entries: &[(GuardianId, VerifiedEntry)]) {
    let requests = || entries.iter().filter_map(|(_, entry)| entry.request().map(|it| &**it));
    requests().for_each(|it: &Verified| {
        black_box((it.id(), it.inputs_digest(), it.tag_key(), it.second_tag_key(), it.request()));
    });
    for verified in requests() {
        let (request, keys) = (verified.request(), verified.input_keys());
        let terms = &request.terms;
        black_box((keys.first().copied(), keys.last().copied(), terms.keyset, terms.payout));
        black_box((request.inputs.notes().len(), terms.outputs.len()));
    }
    for request in requests().map(Verified::request) {
        request.inputs.notes().iter().for_each(|it| _ = black_box((it.keyset, it.denomination)));
        request.terms.outputs.iter().for_each(|it| _ = black_box(it.denomination));
    }
}
