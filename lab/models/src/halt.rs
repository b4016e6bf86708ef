//! What a halt leads to, among four guardians that images have taken back with nobody to tell.
//!
//! The true history has a payout and then a spend. Only the payout's receipt is ever shown. Its
//! request still waits in a lane, so images can order it again, and then hold it as if nothing were
//! lost. The spend stays lost. Every folder that is not halted passes the gate.

use harbormint_protocol::{Nonce, Position};
use harbormint_recovery::{
    freshness::{FreshnessSource, Wait},
    inquiry::Inquiry,
    permissions::{Comparison, Permissions},
};

use crate::{
    cases::{Case, Size, Verdict},
    search::Model,
};

const N: usize = 4;
const T: usize = 3;
const RECEIPT: Position = Position(1);

#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Hash)]
enum Ledger {
    /// It lacks both requests.
    Old,
    /// It has the payout again, and lacks the spend.
    Replayed,
    True,
}

#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct Guardian {
    ledger: Ledger,
    is_halted: bool,
    /// Whether it has come to answer since its start.
    is_caught_up: bool,
    /// For the check: it has halted since it was given this folder.
    has_halted: bool,
}

#[derive(Clone, Copy)]
struct Rules {
    /// How many guardians images may take back.
    images_max: usize,
    halted_votes: bool,
    ledger_ends_halt: bool,
    /// So many must say that they are short of a receipt.
    short_min: usize,
}

impl Guardian {
    fn starting_on(ledger: Ledger) -> Self {
        Self { ledger, is_halted: false, is_caught_up: false, has_halted: false }
    }

    fn permissions(self) -> Permissions {
        let is_held = self.is_halted && !self.is_caught_up;
        Permissions {
            is_handing_over: false,
            freshness: if is_held { Err(Wait::Halt) } else { Ok(FreshnessSource::RollCall) },
            is_caught_up: self.is_caught_up,
            payouts: Comparison::Done,
            was_answering: false,
            halt: self.is_halted.then_some(RECEIPT),
        }
    }
}

impl Rules {
    fn votes(&self, it: &Guardian) -> bool {
        it.permissions().may_vote() || self.halted_votes
    }

    fn proves_loss(&self, all: &[Guardian; N]) -> bool {
        let mut inquiry = Inquiry::new(RECEIPT, Nonce([0; 32]));
        for (index, it) in all.iter().enumerate().filter(|(_, it)| it.permissions().may_testify()) {
            inquiry.hear(index, inquiry.nonce, Position(it.ledger as u64));
        }
        inquiry.proves_loss(self.short_min)
    }
}

impl Model for Rules {
    type State = [Guardian; N];
    type Label = String;

    fn starts(&self) -> Vec<(&'static str, Self::State)> {
        // Up to f may simply have missed both requests.
        let mut all = [Guardian::starting_on(Ledger::True); N];
        all[0] = Guardian { is_caught_up: true, ..Guardian::starting_on(Ledger::Old) };
        all[1..=self.images_max].fill(Guardian::starting_on(Ledger::Old));
        vec![("one guardian is behind, and some have gone back to images", all)]
    }

    fn steps(&self, all: &Self::State, out: &mut dyn FnMut(String, Self::State)) {
        let can_order =
            |ledger| all.iter().filter(|it| it.ledger == ledger && self.votes(it)).count() >= T;
        if can_order(Ledger::Old) {
            let replay = |it: Guardian| match it.ledger {
                Ledger::Old if self.votes(&it) => Guardian { ledger: Ledger::Replayed, ..it },
                _ => it,
            };
            out("the images order the payout again".into(), all.map(replay));
        }
        for (index, me) in all.iter().copied().enumerate() {
            let mut out = |what: &str, me| {
                let mut next = *all;
                next[index] = me;
                out(format!("{} {what}", &"ABCD"[index..=index]), next);
            };
            out("starts again", Guardian { is_caught_up: false, ..me });
            out("gets its true folder back", Guardian::starting_on(Ledger::True));
            let is_short_alone = all.iter().filter(|it| it.ledger == Ledger::Old).count() < T;
            let can_follow = can_order(me.ledger)
                || me.ledger == Ledger::Old && is_short_alone && self.short_min < T;
            if can_follow && self.votes(&me) {
                out("applies a fresh block", Guardian { is_caught_up: true, ..me });
            }
            if me.ledger == Ledger::Old && self.proves_loss(all) {
                out(
                    "halts for the payout's receipt",
                    Guardian { is_halted: true, has_halted: true, ..me },
                );
            }
            if me.ledger == Ledger::Replayed && self.ledger_ends_halt {
                out("finds the payout, and ends its halt", Guardian { is_halted: false, ..me });
            }
        }
    }

    fn violation(&self, all: &Self::State) -> Option<&'static str> {
        let halted = all.iter().filter(|it| it.has_halted).count();
        let answering =
            all.iter().filter(|it| it.ledger != Ledger::True && it.permissions().may_answer());
        if self.images_max <= N - T {
            (halted > 0).then_some("a guardian halts, though at most f have gone back")
        } else {
            (halted > N - T && answering.count() >= T)
                .then_some("more than f have halted, and yet the note is spent twice")
        }
    }
}

pub fn cases() -> Vec<Case> {
    let rules = Rules { images_max: 3, halted_votes: false, ledger_ends_halt: false, short_min: T };
    let within_f = Rules { images_max: 1, ..rules };
    [
        ("F1 a halt is final", rules, Verdict::Holds),
        ("F2 nobody halts within f", within_f, Verdict::Holds),
        (
            "F3 halted guardians vote on, until their ledger has the request",
            Rules { halted_votes: true, ledger_ends_halt: true, ..rules },
            Verdict::Fails,
        ),
        ("F4 t-1 guardians prove a loss", Rules { short_min: T - 1, ..within_f }, Verdict::Fails),
    ]
    .map(|(name, rules, verdict)| Case::new(name.into(), rules, verdict, Size::Small))
    .into()
}

#[test]
fn the_rules_hold_and_each_wrong_variant_has_a_story() {
    crate::cases::check_small(cases(), Verdict::Holds);
    crate::cases::check_small(cases(), Verdict::Fails);
}
