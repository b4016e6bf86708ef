//! Promise 1: a note has at most one spender, and whoever is refused has lost to that one.
//!
//! Together these say that a race has exactly one winner.

use harbormint_protocol::Conflict;
use rayon::prelude::*;

use super::{Fate, Key, Promise, Run, accepted, key, matching, sent::Sent};

/// Who took each note, deposit and tag. Each list is sorted.
pub struct Spends<'a> {
    pub inputs: Vec<Taken<'a>>,
    pub tags: Vec<Taken<'a>>,
}

/// A note, deposit or tag, and the accepted request that took it. `None` was before the run.
pub type Taken<'a> = (Key, Option<&'a Fate>);

impl<'a> Spends<'a> {
    pub fn check(run: &Run, fates: &'a [Fate], spent_before: &[Key]) -> Self {
        let taken =
            |(_, fate): (u64, &'a Fate)| inputs(&fate.sent).map(move |key| (key, Some(fate)));
        let mut inputs: Vec<_> = accepted(fates).flat_map_iter(taken).collect();
        inputs.extend(spent_before.iter().map(|&serial| (serial, None)));
        let tags = accepted(fates).map(|(_, fate)| (fate.sent.tag, Some(fate))).collect();
        let spends = Self { inputs: once(run, inputs, "input"), tags: once(run, tags, "tag") };
        fates.par_iter().for_each(|fate| spends.justify(run, fate));
        spends
    }

    pub fn spender(&self, serial: Key) -> Option<Option<&'a Fate>> {
        find(&self.inputs, serial)
    }

    pub fn tag_user(&self, tag: Key) -> Option<&'a Fate> {
        find(&self.tags, tag).flatten()
    }

    fn justify(&self, run: &Run, fate: &Fate) {
        let id = fate.sent.id;
        for &(conflict, refused_at) in &fate.refusals {
            let is_winner = |other: Option<&Fate>| {
                other.is_none_or(|other| {
                    let came_later = other.has_one_sender && refused_at.is_before(other.sent.at);
                    other.sent.id != id && !came_later
                })
            };
            let has_lost = match conflict {
                Conflict::InputSpent => {
                    inputs(&fate.sent).filter_map(|i| self.spender(i)).any(is_winner)
                }
                Conflict::TagUsed => find(&self.tags, fate.sent.tag).is_some_and(is_winner),
                Conflict::KeysetRetired => continue,
                // Only an overdraft closes a keyset, and with at most f cheats there is none.
                Conflict::KeysetClosed | Conflict::Overdraft => {
                    let what = format!("{id} met a closed keyset ({conflict:?})");
                    run.broken(Promise::NoInflation, what);
                    continue;
                }
            };
            if !has_lost {
                run.broken(Promise::JustRefusals, format!("{id} lost to nobody ({conflict:?})"));
            }
        }
    }
}

fn inputs(sent: &Sent) -> impl Iterator<Item = Key> {
    // Hashed twice, so that a transfer is never taken for a serial with the same bytes.
    let deposit = sent.deposit.iter().map(|deposit| key(&key(&deposit.transfer.0)));
    sent.notes.iter().map(|note| note.serial).chain(deposit)
}

/// Sorts `taken`, and reports whatever is in it twice.
fn once<'a>(run: &Run, mut taken: Vec<Taken<'a>>, what: &str) -> Vec<Taken<'a>> {
    taken.par_sort_unstable_by_key(|(key, by)| (*key, by.map(|fate| fate.position)));
    taken.par_windows(2).for_each(|pair| {
        if let [(a, first), (b, Some(second))] = pair
            && a == b
        {
            let is_deposit = what == "input" && second.sent.deposit.is_some();
            let promise = if is_deposit { Promise::ReserveOnce } else { Promise::SpentOnce };
            let first = first.map_or("the opening state".into(), |fate| fate.sent.id.to_string());
            run.broken(promise, format!("{first} and {} took the same {what}", second.sent.id));
        }
    });
    taken
}

fn find<'a>(sorted: &[Taken<'a>], wanted: Key) -> Option<Option<&'a Fate>> {
    matching(sorted, wanted, |(key, _)| *key).first().map(|(_, by)| *by)
}
