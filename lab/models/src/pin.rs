//! The ledger's pin on the reserve's journal, and the adoption of a journal that does not extend it.
//!
//! Ada and Bo have one coin each at the reserve, and the guardians are one correct ledger. Whatever
//! has been checked or signed may be ordered at any later time, as a cheat or a slow network can
//! arrange. The reserve goes back up to twice, to any earlier journal or to the one that it left.
//! A deposit, the note that it buys and that note's payout share one name. One note may be redeemed.

use std::collections::BTreeSet;

use crate::{
    cases::{Case, Size, Verdict},
    search::Model,
};
use {Movement::*, Name::*, Variant::*};

pub fn cases() -> Vec<Case> {
    let case = |name: &str, variant, restores_max, verdict, size| {
        Case::new(name.into(), Pinning { variant, restores_max }, verdict, size)
    };
    let wrong = [
        ("J2 there is no pin", NoPin),
        ("J3 attest while the reserve extends the pin and is not short", PinLater),
        ("J4 the credit moves the pin", PinWithCredit),
        ("J5 lengths in place of hashes", Lengths),
        ("J6 a move outlives its generation", NoTerm),
        ("J7 a payout is settled on the reserve's word alone", SettleUnpinned),
        ("J8 adoption without a top-up", NoTopUp),
        ("J9 adoption leaves old deposit certificates good", NoVoiding),
        ("JA adoption does not pay lost payouts again", NoRepayment),
        ("JB adoption overlooks a credit that overtakes it", NoCreditCount),
    ];
    let right = [
        case("J1 the rules, with one restore", Rules, 1, Verdict::Holds, Size::Small),
        case("J1 the rules, with two restores", Rules, 2, Verdict::Holds, Size::Large),
    ];
    let wrong = wrong.map(|(name, variant)| case(name, variant, 1, Verdict::Fails, Size::Small));
    right.into_iter().chain(wrong).collect()
}

struct Pinning {
    variant: Variant,
    restores_max: u8,
}

#[derive(Clone, Copy, PartialEq)]
enum Variant {
    Rules,
    NoPin,
    PinLater,
    PinWithCredit,
    Lengths,
    NoTerm,
    SettleUnpinned,
    NoTopUp,
    NoVoiding,
    NoRepayment,
    NoCreditCount,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
enum Name {
    Ada1,
    Ada2,
    Bo1,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
enum Movement {
    Deposit(Name),
    /// Of `Ada1`.
    Payout,
    TopUp,
}

type Journal = Vec<Movement>;

#[derive(Clone, Default, PartialEq, Eq, Hash)]
struct State {
    journal: Journal,
    /// The journal that the first restore replaced.
    left: Option<Journal>,
    restores: u8,
    /// How many of them came before the operators looked, for the last adoption that took effect.
    restores_adopted: u8,
    pin: Journal,
    generation: u8,
    /// The heads of moves that are signed for this generation, and would still count.
    moves: BTreeSet<Journal>,
    /// A signed adoption: its head, how many deposits were credited, and `restores` at that time.
    adoption: Option<(Journal, usize, u8)>,
    certificates: BTreeSet<(Name, Journal)>,
    credited: BTreeSet<Name>,
    is_redeemed: bool,
    is_acknowledged: bool,
    /// Whether the guardians have stopped delivering the payout.
    is_settled: bool,
}

impl Model for Pinning {
    type State = State;
    type Label = String;

    fn starts(&self) -> Vec<(&'static str, State)> {
        vec![("Ada and Bo have a coin each", State::default())]
    }

    fn steps(&self, s: &State, out: &mut dyn FnMut(String, State)) {
        let mut step = |label: String, change: &dyn Fn(&mut State)| {
            let mut next = s.clone();
            change(&mut next);
            out(label, next);
        };
        self.trade(s, &mut step);
        self.pin(s, &mut step);
        if s.restores < self.restores_max {
            let earlier = (0..s.journal.len()).map(|length| &s.journal[..length]);
            for old in earlier.chain(s.left.as_deref()) {
                step(format!("the reserve goes back to {old:?}"), &|it| {
                    it.left = (s.restores + 1 < self.restores_max).then(|| s.journal.clone());
                    (it.journal, it.restores) = (old.to_vec(), s.restores + 1);
                });
            }
        }
    }

    fn violation(&self, s: &State) -> Option<&'static str> {
        if s.credited.is_superset(&[Ada1, Ada2].into()) && !s.is_redeemed && s.generation == 0 {
            Some("one coin has been credited twice")
        } else if self.is_paused(s) {
            (s.restores == s.restores_adopted)
                .then_some("paused, though the reserve has not gone back")
        } else if s.shortfall() > 0 {
            Some("not paused, and the mint's account holds less than it owes")
        } else {
            (s.is_settled && !s.journal.contains(&Payout))
                .then_some("not paused, and a settled payout is lost")
        }
    }
}

type Step<'a> = dyn FnMut(String, &dyn Fn(&mut State)) + 'a;

impl Pinning {
    fn trade(&self, s: &State, step: &mut Step) {
        let (variant, runs) = (self.variant, !self.is_paused(s));
        let covered = if self.pins_first() {
            &s.journal[..s.pin.len().min(s.journal.len())]
        } else {
            &s.journal
        };
        for name in [Ada1, Ada2, Bo1] {
            if !s.journal.contains(&Deposit(name)) && s.has_coin(name) {
                step(format!("transfer {name:?}"), &|it| it.journal.push(Deposit(name)));
            }
            if runs && covered.contains(&Deposit(name)) && !s.credited.contains(&name) {
                let head = if variant == PinWithCredit { &s.journal[..] } else { &[] };
                step(format!("attest {name:?}"), &|it| {
                    _ = it.certificates.insert((name, head.to_vec()))
                });
            }
        }
        for (name, head) in &s.certificates {
            step(format!("credit {name:?}"), &|it| {
                it.credited.insert(*name);
                it.certificates.retain(|(other, _)| other != name);
                if head.len() > s.pin.len() {
                    it.pin.clone_from(head);
                }
            });
        }
        // A cheat's lane takes a redemption even during a pause.
        if s.credited.contains(&Ada1) {
            step("redeem Ada1".into(), &|it| it.is_redeemed = true);
        }
        if s.is_redeemed && !s.journal.contains(&Payout) && !s.journal.is_empty() {
            step("the reserve pays".into(), &|it| {
                it.journal.push(Payout);
                it.is_acknowledged = matches!(variant, NoPin | SettleUnpinned);
            });
        }
        if s.pin.contains(&Payout) || s.is_acknowledged {
            step("settle".into(), &|it| it.is_settled = true);
        }
    }

    fn pin(&self, s: &State, step: &mut Step) {
        let (variant, journal, runs) = (self.variant, &s.journal, !self.is_paused(s));
        let has_moves = !matches!(variant, NoPin | PinWithCredit);
        if has_moves && runs && journal.len() > s.pin.len() && s.moves.len() < 2 {
            step(format!("the reserve signs {journal:?}"), &|it| {
                _ = it.moves.insert(journal.clone())
            });
        }
        for head in &s.moves {
            step(format!("pin {head:?}"), &|it| {
                it.pin.clone_from(head);
                it.moves.retain(|other| other != head && other.starts_with(head));
            });
        }
        if !runs && s.adoption.is_none() && s.restores_adopted == 0 {
            step("t operators approve an adoption".into(), &|it| {
                it.journal.extend(vec![TopUp; if variant == NoTopUp { 0 } else { s.shortfall() }]);
                it.adoption = Some((it.journal.clone(), s.credited.len(), s.restores));
            });
        }
        if let Some((head, credits, restores)) = &s.adoption {
            step(format!("the adoption of {head:?} is ordered"), &|it| {
                (it.generation, it.adoption) = (s.generation + 1, None);
                if *credits == s.credited.len() || variant == NoCreditCount {
                    (it.pin, it.restores_adopted) = (head.clone(), *restores);
                }
                it.moves.retain(|other| variant == NoTerm && other.starts_with(&it.pin));
                // To claim behind an excerpt of the new generation is to be attested anew.
                it.certificates.retain(|_| variant == NoVoiding);
                it.is_settled &= variant == NoRepayment;
            });
        }
    }

    fn pins_first(&self) -> bool {
        !matches!(self.variant, NoPin | PinLater | PinWithCredit)
    }

    fn is_paused(&self, s: &State) -> bool {
        match self.variant {
            Lengths => s.journal.len() < s.pin.len(),
            PinLater | PinWithCredit if s.shortfall() > 0 => true,
            _ => !s.journal.starts_with(&s.pin),
        }
    }
}

impl State {
    fn count(&self, movement: Movement) -> usize {
        self.journal.iter().filter(|it| **it == movement).count()
    }

    fn has_coin(&self, name: Name) -> bool {
        name == Bo1 || self.count(Deposit(Ada1)) + self.count(Deposit(Ada2)) <= self.count(Payout)
    }

    fn shortfall(&self) -> usize {
        let lost = self.credited.iter().filter(|name| !self.journal.contains(&Deposit(**name)));
        lost.count().saturating_sub(self.count(TopUp))
    }
}

#[cfg(test)]
mod tests {
    use crate::cases::{Verdict, check_small};

    #[test]
    fn an_unpaused_mint_is_never_short() {
        check_small(super::cases(), Verdict::Holds);
    }

    #[test]
    fn each_variant_fails() {
        check_small(super::cases(), Verdict::Fails);
    }
}
