//! Judges a record.
//!
//! Chunks are boiled down to [`Facts`] side by side, and every guardian's signature is verified on
//! the way. What honest guardians signed then gives each request its fate. The other files each
//! hold those fates against one kind of promise.

mod books;
mod cheats;
mod facts;
mod fates;
mod order;
mod privacy;
mod reads;
mod retired;
mod rosters;
mod sample;
mod sent;
mod spends;

use std::{
    mem,
    sync::{Mutex, PoisonError},
};

use harbormint_protocol::{Federation, GuardianId};
use rayon::prelude::*;

use self::{
    cheats::Cheats,
    facts::Facts,
    fates::Fate,
    rosters::{Roster, Size},
    sent::Sample,
    spends::Spends,
};
use super::{History, Opening, Promise, RecordError, Verdict};

/// For how many requests to do the curve arithmetic, which takes milliseconds for each.
///
/// All other checks are always made in full.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Effort {
    /// For all.
    Full,
    /// For every suspect request, and for about this many of the others.
    Sample(u64),
}

impl Default for Effort {
    fn default() -> Self {
        Self::Sample(20_000)
    }
}

impl History {
    /// Checks the record against every promise that it can show.
    pub fn check(&self, effort: Effort) -> Result<Verdict, RecordError> {
        let sample = Sample::new(effort, self.size_bytes());
        let chunks: Vec<_> = (self.parts.iter())
            .flat_map(|part| part.chunks.iter().map(|chunk| (part.opening.part, chunk)))
            .collect();
        let rosters = &Roster::all(&self.federation);
        let read = |&(part, chunk)| Facts::read(rosters, part, sample, chunk);
        let mut facts = Facts::join(chunks.par_iter().map(read).collect::<Result<_, _>>()?);

        let opening = self.parts[0].opening;
        let parts = self.parts.iter().map(|part| part.opening.part);
        let run = Run {
            federation: &self.federation,
            rosters,
            opening,
            is_whole: self.parts.len() == usize::from(opening.parts),
            cheats: Cheats::new(mem::take(&mut facts.spells), parts),
            verdict: Mutex::default(),
        };
        run.judge_evidence(&facts);
        let fates = fates::decide(&run, &mut facts);
        let spends = Spends::check(&run, &fates, &facts.spent_before);
        retired::check(&run, &fates);
        rosters::check(&run, &fates, &mut facts);
        let order = order::check(&run, &fates, &facts);
        reads::check(&run, &fates, &spends, &facts);
        books::check(&run, &fates, &spends, &order, &facts);
        privacy::check(&run, &fates, &mut facts.issued_points);
        sample::check(&run, &fates, &facts);

        let sums = books::sums(&run, self.parts.len() as u16, &order, &facts);
        let verdict = run.verdict.into_inner().unwrap_or_else(PoisonError::into_inner);
        Ok(Verdict { is_whole: run.is_whole, sums, ..verdict })
    }
}

/// What every check needs to know, and where it reports.
struct Run<'a> {
    federation: &'a Federation,
    /// Newest first.
    rosters: &'a [Roster],
    opening: Opening,
    is_whole: bool,
    cheats: Cheats,
    verdict: Mutex<Verdict>,
}

/// A set of guardians, one bit each.
type Guardians = u32;

/// Stands for a serial, tag or point. At 128 bits, chance makes no two of them equal.
type Key = [u8; 16];

/// When something happened. Times of different parts cannot be compared.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
struct Moment {
    part: u16,
    time_us: u64,
}

impl Run<'_> {
    /// Whether it never cheated.
    fn is_honest(&self, guardian: GuardianId) -> bool {
        self.cheats.ever() & bit(guardian) == 0
    }

    /// Whether it is held to a statement that was `seen` then.
    fn was_honest(&self, guardian: GuardianId, seen: Moment) -> bool {
        self.cheats.excused(seen) & bit(guardian) == 0
    }

    /// Whether the mint is held to what these guardians signed together.
    ///
    /// Guardians may take turns to cheat, so `excused` can hold more than f. Clients believe any
    /// f + 1 all the same.
    fn is_binding(&self, signers: Guardians, size: Size, excused: Guardians) -> bool {
        signers & !excused != 0 || signers.count_ones() as usize > size.faults()
    }

    fn note(&self, change: impl FnOnce(&mut Verdict)) {
        change(&mut self.verdict.lock().unwrap_or_else(PoisonError::into_inner));
    }

    fn broken(&self, promise: Promise, how: String) {
        self.note(|verdict| verdict.broken(promise, how));
    }

    fn judge_evidence(&self, facts: &Facts) {
        for (from, what) in &facts.unsigned {
            if from.is_none_or(|(guardian, seen)| self.was_honest(guardian, seen)) {
                self.broken(Promise::Evidence, what.clone());
            }
        }
        for &(guardian, offence) in &facts.convictions {
            self.note(|verdict| _ = verdict.liars.insert(guardian));
            if self.is_honest(guardian) {
                self.broken(Promise::NoFraming, format!("guardian {guardian}: {offence}"));
            }
        }
    }
}

impl Moment {
    fn is_before(self, other: Self) -> bool {
        self.part == other.part && self.time_us < other.time_us
    }
}

fn bit(guardian: GuardianId) -> Guardians {
    Guardians::checked_shl(1, guardian.0.into()).unwrap_or(0)
}

fn key(bytes: &[u8]) -> Key {
    let hash = blake3::hash(bytes);
    std::array::from_fn(|i| hash.as_bytes()[i])
}

/// The items of `sorted` that `key_of` maps to `wanted`.
fn matching<T, K: Ord>(sorted: &[T], wanted: K, key_of: impl Fn(&T) -> K) -> &[T] {
    let rest = &sorted[sorted.partition_point(|item| key_of(item) < wanted)..];
    &rest[..rest.iter().take_while(|item| key_of(item) == wanted).count()]
}

/// The accepted ones among `fates`, each with its position.
fn accepted(fates: &[Fate]) -> impl ParallelIterator<Item = (u64, &Fate)> {
    fates.par_iter().filter_map(|fate| Some((fate.position?, fate)))
}
