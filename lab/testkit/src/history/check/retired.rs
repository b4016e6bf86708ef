//! A request is refused for a retired keyset only if an amendment says so, and that is for ever.

use std::collections::BTreeMap;

use harbormint_protocol::{Change, Conflict};
use rayon::prelude::*;

use super::{Fate, Promise, Run, accepted};

pub fn check(run: &Run, fates: &[Fate]) {
    let chain = run.federation.amendments();
    let kept = chain
        .changes()
        .rev()
        .find_map(|it| if let Change::RetireBefore(id) = it { Some(*id) } else { None });
    let all = run.federation.keysets().map(|it| it.id());
    let retired = Vec::from_iter(all.take_while(|id| kept.is_some_and(|kept| kept != *id)));

    let mut first_refusals = BTreeMap::new();
    for Fate { sent, refusals, .. } in fates {
        for (_, at) in refusals.iter().filter(|(conflict, _)| *conflict == Conflict::KeysetRetired)
        {
            if sent.outputs == 0 || !retired.contains(&sent.keyset) {
                run.broken(Promise::JustRefusals, format!("{} asks for no retired notes", sent.id));
            }
            let first = first_refusals.entry((sent.keyset, at.part)).or_insert(*at);
            *first = (*first).min(*at);
        }
    }
    accepted(fates).filter(|(_, it)| it.has_one_sender && it.sent.outputs > 0).for_each(
        |(_, Fate { sent, .. })| {
            if first_refusals
                .get(&(sent.keyset, sent.at.part))
                .is_some_and(|at| at.is_before(sent.at))
            {
                run.broken(
                    Promise::JustRefusals,
                    format!("{} got notes of a retired keyset", sent.id),
                );
            }
        },
    );
}
