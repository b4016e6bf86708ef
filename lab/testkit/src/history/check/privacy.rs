//! Promise 6, as far as bytes can show it: nothing that a spend reveals was visible at issue.
//!
//! That blinded messages say nothing is a matter of mathematics, which no record can prove. This
//! catches a client that does not blind, or that reuses a serial's key in the open.

use rayon::prelude::*;

use super::{Fate, Key, Promise, Run, accepted, key};

pub fn check(run: &Run, fates: &[Fate], issued_points: &mut [Key]) {
    // Before it is spent, a serial could only show as the tag or the payout of another request.
    let shown = |(position, fate): (u64, &Fate)| {
        let account = fate.sent.payout.as_ref().map(|payout| key(&payout.account.0));
        [fate.sent.tag].into_iter().chain(account).map(move |key| (key, position))
    };
    let mut shown: Vec<_> = accepted(fates).flat_map_iter(shown).collect();
    let mut revealed: Vec<_> = accepted(fates)
        .flat_map_iter(|(at, fate)| fate.sent.notes.iter().map(move |note| (note.serial, at)))
        .collect();
    shown.par_sort_unstable();
    revealed.par_sort_unstable();
    in_both(
        &revealed,
        &shown,
        |(key, _)| *key,
        |(_, spent_at), (_, shown_at)| {
            if shown_at < spent_at {
                run.broken(
                    Promise::Unlinkable,
                    format!("a serial spent at {spent_at} showed at {shown_at}"),
                );
            }
        },
    );
    drop(revealed);

    let mut signatures: Vec<_> = accepted(fates)
        .flat_map_iter(|(_, fate)| fate.sent.notes.iter().map(|note| note.signature))
        .collect();
    signatures.par_sort_unstable();
    issued_points.par_sort_unstable();
    in_both(
        &signatures,
        issued_points,
        |key| *key,
        |_, _| {
            run.broken(
                Promise::Unlinkable,
                "a note was spent with the very signature issued".into(),
            );
        },
    );
}

/// Calls `found` for each item of `left` that has a match in `right`. Both are sorted.
fn in_both<T>(left: &[T], right: &[T], key_of: impl Fn(&T) -> Key, found: impl Fn(&T, &T)) {
    let mut right = right.iter().peekable();
    for item in left {
        while right.next_if(|other| key_of(other) < key_of(item)).is_some() {}
        if let Some(other) = right.peek().filter(|other| key_of(other) == key_of(item)) {
            found(item, other);
        }
    }
}
