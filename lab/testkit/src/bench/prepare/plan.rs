//! What each request of a run is, worked out from its number without any cryptography.
//!
//! That makes it cheap for a guardian's machine to learn what the prepared notes are worth, which
//! its opening books must show, while the notes themselves are made somewhere else.

use borsh::BorshSerialize;
use harbormint_protocol::{Amount, GuardianId};
use rand::{Rng, RngExt, distr::weighted::WeightedIndex};
use rand_distr::Zipf;
use rayon::prelude::*;

use super::{
    arrivals::arrivals,
    pattern::{Pattern, worth},
    redemptions,
};
use crate::bench::{
    Setup,
    limits::{DRAWN_DENOMINATIONS, HOT_NOTES, SAMPLED_REQUESTS, SEARCH_REQUESTS_MAX},
    workload::Kind,
};

/// One generator's part of a run.
pub struct Plan<'a> {
    pub setup: &'a Setup,
    pub generator: u8,
    kinds: Vec<Kind>,
    kind_weights: WeightedIndex<f64>,
    shape_weights: WeightedIndex<f64>,
    members: Ranks,
    denominations: Ranks,
    guardians: Ranks,
    hot_notes: Ranks,
}

/// One request in outline.
pub struct Draft {
    pub kind: Kind,
    pub member: u64,
    /// The guardian that is handed it first.
    pub entry: GuardianId,
    /// The request that a retry repeats, or whose first note a replay or a check is about. For
    /// every other kind, this request itself.
    pub origin: Origin,
    /// The denominations of the origin.
    pub pattern: Pattern,
}

/// Names a request that spends notes for the first time.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize)]
pub enum Origin {
    /// It was accepted before the run. Only this sample of the preloaded notes is real.
    Preloaded { sample: u64 },
    /// It is part of the run.
    Run { generator: u8, number: u64 },
}

/// What all the valid, unspent notes of the generators and the cheats are worth.
pub fn outstanding(setup: &Setup) -> Amount {
    Amount(members_worth(setup, |_| true) + redemptions::worth(&setup.workload))
}

/// The part of that which is in the retired keyset with this number.
pub fn retired_worth(setup: &Setup, keyset: usize) -> Amount {
    Amount(members_worth(setup, |it| it == Some(keyset)))
}

fn members_worth(setup: &Setup, counts: impl Fn(Option<usize>) -> bool + Sync) -> u64 {
    let of_generator = |generator| {
        let plan = Plan::new(setup, generator);
        let drafts =
            (0..plan.arrivals().count() as u64).into_par_iter().map(|number| plan.draft(number));
        let drafts = drafts.filter(|draft| counts(plan.retired_keyset(draft.origin)));
        drafts.map(|draft| plan.unspent_worth(draft)).sum::<u64>()
    };
    (0..setup.generators).into_par_iter().map(of_generator).sum()
}

/// How many of the preloaded notes are real.
pub fn preloaded_samples(setup: &Setup) -> u64 {
    setup.workload.preloaded_spent.min(HOT_NOTES / 2)
}

impl<'a> Plan<'a> {
    pub fn new(setup: &'a Setup, generator: u8) -> Self {
        let workload = &setup.workload;
        let weights = |all: Vec<f64>| WeightedIndex::new(all).expect("the workload was checked");
        Self {
            setup,
            generator,
            kinds: workload.mix.keys().copied().collect(),
            kind_weights: weights(workload.mix.values().copied().collect()),
            shape_weights: weights(workload.shapes.iter().map(|shape| shape.weight).collect()),
            members: Ranks::new(workload.members, workload.skew.members),
            denominations: Ranks::new(DRAWN_DENOMINATIONS, workload.skew.denominations),
            guardians: Ranks::new(workload.guardians as u64, workload.skew.guardians),
            hot_notes: Ranks::new(HOT_NOTES, workload.skew.hot_notes),
        }
    }

    /// The second at which each request is due, in the order of their numbers.
    pub fn arrivals(&self) -> impl Iterator<Item = f64> + use<'a> {
        let rng = self.setup.seed.rng("arrivals", self.generator);
        arrivals(&self.setup.workload, self.setup.generators, rng)
    }

    pub fn draft(&self, number: u64) -> Draft {
        let kind = self.kind(number);
        let rng = &mut self.setup.seed.rng("draft", self.origin(number));
        let origin = match kind {
            // From a moment ago to the whole run ago, every order of magnitude as often.
            Kind::Retry => {
                let back = ((number + 1) as f64).powf(rng.random()) as u64;
                self.reissue_up_to(number.saturating_sub(back))
            }
            Kind::Replay | Kind::Check => self.hot_note(number, rng),
            _ => self.origin(number),
        };
        Draft {
            kind,
            member: self.members.draw(rng),
            entry: GuardianId(self.guardians.draw(rng) as u8),
            origin,
            pattern: self.pattern(origin),
        }
    }

    pub fn origin(&self, number: u64) -> Origin {
        Origin::Run { generator: self.generator, number }
    }

    /// The number of the retired keyset that the notes of `origin` are of, unless they are of the active one.
    pub fn retired_keyset(&self, origin: Origin) -> Option<usize> {
        let workload = Some(&self.setup.workload).filter(|it| it.old_notes > 0.0)?;
        let rng = &mut self.setup.seed.rng("age", origin);
        rng.random_bool(workload.old_notes)
            .then(|| rng.random_range(..workload.preloaded_keysets - 1))
    }

    /// Whether this request's new notes are real, to be unblinded and spent after the run.
    pub fn is_sampled(&self, number: u64) -> bool {
        let requests = self.setup.workload.requests() as u64 / u64::from(self.setup.generators);
        number.is_multiple_of((requests / SAMPLED_REQUESTS).max(1))
    }

    fn kind(&self, number: u64) -> Kind {
        let drawn = self.setup.seed.rng("kind", self.origin(number)).sample(&self.kind_weights);
        let looks_back = |kind| self.setup.workload.mix.get(&kind).is_some_and(|w| *w > 0.0);
        // So that there always is an earlier reissue.
        if number == 0 && [Kind::Retry, Kind::Replay, Kind::Check].into_iter().any(looks_back) {
            return Kind::Reissue;
        }
        self.kinds[drawn]
    }

    fn pattern(&self, origin: Origin) -> Pattern {
        let rng = &mut self.setup.seed.rng("pattern", origin);
        let shape = self.setup.workload.shapes[rng.sample(&self.shape_weights)];
        Pattern::draw(shape, rng, |rng| self.denominations.draw(rng) as u8)
    }

    /// Ranks alternate between preloaded notes and the first that were spent in this run.
    fn hot_note(&self, number: u64, rng: &mut impl Rng) -> Origin {
        let rank = self.hot_notes.draw(rng);
        match (rank / 2).checked_rem(preloaded_samples(self.setup)) {
            Some(sample) if rank.is_multiple_of(2) => Origin::Preloaded { sample },
            _ => self.reissue_up_to(rank / 2 % number),
        }
    }

    fn reissue_up_to(&self, number: u64) -> Origin {
        let mut earlier = (0..=number).rev().take(SEARCH_REQUESTS_MAX);
        self.origin(earlier.find(|number| self.kind(*number) == Kind::Reissue).unwrap_or(0))
    }

    /// What the valid notes are worth that appear first in this request.
    fn unspent_worth(&self, Draft { kind, pattern, .. }: Draft) -> u64 {
        let (first, others) = pattern.inputs.split_at(1);
        let (first, others) = (worth(first), worth(others));
        match kind {
            Kind::Deposit | Kind::Check | Kind::Retry => 0,
            Kind::Replay | Kind::Forged => others,
            Kind::Race => first + others * u64::from(self.setup.workload.race.contenders),
            Kind::Reissue | Kind::LostAnswer | Kind::Redeem => first + others,
            Kind::Unbalanced | Kind::Malformed => first + others,
        }
    }
}

/// A Zipf distribution over `0..count`.
struct Ranks {
    zipf: Zipf<f64>,
    count: u64,
}

impl Ranks {
    fn new(count: u64, exponent: f64) -> Self {
        Self { zipf: Zipf::new(count as f64, exponent).expect("the workload was checked"), count }
    }

    fn draw(&self, rng: &mut impl Rng) -> u64 {
        (rng.sample(self.zipf) as u64).clamp(1, self.count) - 1
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::bench::{seed::Seed, workload::tests::minimal};

    #[test]
    fn draws_follow_the_weights_and_skews() {
        let more =
            "redeem = 3\n[skew]\nguardians = 1\n[[shape]]\ninputs = 9\noutputs = 9\nweight = 4";
        let setup = Setup { workload: minimal(more).unwrap(), seed: Seed(1), generators: 1 };
        let plan = Plan::new(&setup, 0);
        let drafts: Vec<_> = (0..10_000).map(|number| plan.draft(number)).collect();
        let is_about = |expected: f64, holds: fn(&&Draft) -> bool| {
            (drafts.iter().filter(holds).count() as f64 / 10_000.0 - expected).abs() < 0.02
        };
        assert!(is_about(0.75, |draft| draft.kind == Kind::Redeem));
        assert!(is_about(0.8, |draft| draft.pattern.inputs.len() == 9));
        assert!(is_about(0.48, |draft| draft.entry == GuardianId(0)));
        assert!(is_about(0.12, |draft| draft.entry == GuardianId(3)));
        assert!(is_about(0.5, |draft| draft.member < 500_000));
    }
}
