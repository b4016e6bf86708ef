//! Judges a record.
//!
//! Chunks are boiled down to [`Facts`] side by side, and every guardian's signature is verified on
//! the way. What honest guardians signed then gives each request its fate. The other files each
//! hold those fates against one kind of promise.

mod books;
mod facts;
mod fates;
mod order;
mod privacy;
mod reads;
mod sample;
mod sent;
mod spends;

use std::sync::{Mutex, PoisonError};

use harbormint_protocol::{Federation, GuardianId};
use rayon::prelude::*;

use self::{facts::Facts, fates::Fate, sent::Sample, spends::Spends};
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
        let read = |&(part, chunk)| Facts::read(&self.federation, part, sample, chunk);
        let mut facts = Facts::join(chunks.par_iter().map(read).collect::<Result<_, _>>()?);

        let opening = self.parts[0].opening;
        let run = Run {
            federation: &self.federation,
            opening,
            is_whole: self.parts.len() == usize::from(opening.parts),
            cheats: facts.cheats.iter().fold(0, |cheats, &guardian| cheats | bit(guardian)),
            verdict: Mutex::default(),
        };
        run.judge_evidence(&facts);
        let fates = fates::decide(&run, &mut facts);
        let spends = Spends::check(&run, &fates, &facts.spent_before);
        let order = order::check(&run, &fates, &facts);
        reads::check(&run, &fates, &spends, &facts);
        books::check(&run, &fates, &spends, &order, &facts);
        privacy::check(&run, &fates, &mut facts.issued_points);
        sample::check(&run, &fates, &facts);

        let verdict = run.verdict.into_inner().unwrap_or_else(PoisonError::into_inner);
        Ok(Verdict { is_whole: run.is_whole, ..verdict })
    }
}

/// What every check needs to know, and where it reports.
struct Run<'a> {
    federation: &'a Federation,
    opening: Opening,
    is_whole: bool,
    cheats: Guardians,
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

const EXAMPLES_MAX: usize = 5;

impl Run<'_> {
    fn is_honest(&self, guardian: GuardianId) -> bool {
        self.cheats & bit(guardian) == 0
    }

    /// Whether the mint is held to what these guardians signed together.
    ///
    /// Guardians may take turns to cheat, so `cheats` can hold more than f. Clients believe any
    /// f + 1 all the same.
    fn is_binding(&self, signers: Guardians) -> bool {
        signers & !self.cheats != 0 || signers.count_ones() as usize > self.federation.f()
    }

    fn note(&self, change: impl FnOnce(&mut Verdict)) {
        change(&mut self.verdict.lock().unwrap_or_else(PoisonError::into_inner));
    }

    fn broken(&self, promise: Promise, how: String) {
        self.note(|verdict| {
            let breach = verdict.breaches.entry(promise).or_default();
            breach.count += 1;
            if breach.examples.len() < EXAMPLES_MAX {
                breach.examples.push(how);
            }
        });
    }

    fn judge_evidence(&self, facts: &Facts) {
        for (from, what) in &facts.unsigned {
            if from.is_none_or(|guardian| self.is_honest(guardian)) {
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
