//! The reserve's starts. Movement A pays out some money, and a rival B would pay it again.
//!
//! The reserve may go back to any earlier image, any number of times, and cannot tell. Guardians lag
//! as they like, but lose nothing. Cheats confirm whatever they are asked. The product's own
//! [`ReserveCursor`] and [`Approvals`] decide, and each variant misuses them in one way.

use harbormint_recovery::{
    approvals::{Approvals, first_number},
    reserve_cursor::{Comparison, EraOrder, ReserveCursor, Standing},
};

use crate::{
    cases::{Case, Size, Verdict},
    search::Model,
};

pub fn cases() -> Vec<Case> {
    use Variant::*;
    let case = |variant, n, cheats, size| {
        let expected = if variant == Rules { Verdict::Holds } else { Verdict::Fails };
        let name = format!("reserve {variant:?}, {n} guardians, {cheats} cheats");
        Case::new(name, Reserve { n, cheats, variant }, expected, size)
    };
    let sizes =
        [(4, 1, Size::Small), (4, 0, Size::Small), (7, 2, Size::Large), (7, 0, Size::Large)];
    let weakened = [
        TellsBeforeThePin,
        OnePinShort,
        OneConfirmationShort,
        GivesUpOnSilence,
        WordInTheFolder,
        IgnoresEras,
        BoardInTheFolder,
        SameRunAtEveryStart,
        LoneVerdictsCount,
    ];
    let sound = sizes.map(|(n, cheats, size)| case(Rules, n, cheats, size));
    sound.into_iter().chain(weakened.map(|it| case(it, 4, 1, Size::Small))).collect()
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
enum Variant {
    Rules,
    /// Bug 221.
    TellsBeforeThePin,
    OnePinShort,
    OneConfirmationShort,
    /// Bugs 521 and 784.
    GivesUpOnSilence,
    /// Bug 521.
    WordInTheFolder,
    /// Bug 680.
    IgnoresEras,
    /// Bug 222.
    BoardInTheFolder,
    SameRunAtEveryStart,
    /// A limit of the rules: an image can lose, unnoticed, what was told on the keeper's word.
    LoneVerdictsCount,
}

struct Reserve {
    n: usize,
    /// They are the last guardians.
    cheats: usize,
    variant: Variant,
}

#[derive(Clone, Copy, Default, PartialEq, Eq, PartialOrd, Ord, Hash)]
enum Journal {
    #[default]
    Empty,
    A,
    B,
}

#[derive(Clone, Copy, Default, PartialEq, Eq, PartialOrd, Ord, Hash)]
enum Era {
    #[default]
    First,
    Sealed,
    /// It began with `--accept-loss`, which wrote off a receipt.
    Next,
}

#[derive(Clone, Copy, Default, PartialEq, Eq, PartialOrd, Ord, Hash)]
struct Guardian {
    pin: Journal,
    era: Era,
}

#[derive(Clone, Copy, Default, PartialEq, Eq, Hash)]
struct Disk {
    journal: Journal,
    has_next_era: bool,
}

#[derive(Clone, PartialEq, Eq, Hash)]
struct State {
    honest: Vec<Guardian>,
    disk: Disk,
    cursor: ReserveCursor,
    /// Whether the one operator is in favour of a seal.
    board: Approvals<bool>,
    /// What the ledger has pinned.
    pin: Journal,
    /// The run for which the operator has approved. Anybody may have kept that approval.
    approved_in: Option<u32>,
    /// The rest is for the checks.
    told: Journal,
    has_restarted: bool,
    had_word: bool,
    has_withdrawn: bool,
    wrong: Option<&'static str>,
}

/// The present run always has this number, and all earlier ones have the other.
const THIS_RUN: u32 = 1;
const EARLIER_RUN: u32 = 0;

type Out<'a> = &'a mut dyn FnMut(&'static str, State);

impl Journal {
    fn length(self) -> u64 {
        u64::from(self != Self::Empty)
    }

    fn extends(self, pin: Self) -> bool {
        pin == Self::Empty || pin == self
    }
}

impl State {
    fn with(&self, change: impl FnOnce(&mut Self)) -> Self {
        let mut next = self.clone();
        change(&mut next);
        next
    }

    fn post_approval(&mut self) {
        if let Some(run) = self.approved_in {
            _ = self.board.post(0, first_number(run), true);
        }
    }
}

impl Reserve {
    fn quorum(&self) -> usize {
        self.n - (self.n - 1) / 3
    }

    fn count(&self, state: &State, holds: impl Fn(&Guardian) -> bool) -> usize {
        self.cheats + state.honest.iter().filter(|it| holds(it)).count()
    }

    fn new_cursor(&self) -> ReserveCursor {
        let short = usize::from(self.variant == Variant::OneConfirmationShort);
        let mut cursor = ReserveCursor::new(self.n, self.quorum() - short);
        for cheat in self.n - self.cheats..self.n {
            cursor.hear(cheat, Comparison { era: EraOrder::Same, pinned: Some(1) });
        }
        cursor
    }

    fn restarts(&self, state: &State, out: Out) {
        let start = |disk| {
            state.with(|it| {
                (it.disk, it.cursor) = (disk, self.new_cursor());
                if !matches!(self.variant, Variant::SameRunAtEveryStart | Variant::BoardInTheFolder)
                {
                    it.approved_in = it.approved_in.and(Some(EARLIER_RUN));
                }
                it.board = Approvals::new(THIS_RUN);
            })
        };
        let disk = state.disk;
        out("the reserve is restarted", start(disk));
        out("it goes back to before the movement", start(Disk { journal: Journal::Empty, ..disk }));
        out("it goes back to before the restart", start(Disk { has_next_era: false, ..disk }));
        if state.had_word {
            let image = start(Disk::default()).with(|it| it.cursor.go_alone(0));
            out("it goes back to just after the word", image);
        }
        if self.variant == Variant::BoardInTheFolder {
            out("it goes back to before the withdrawal", start(disk).with(State::post_approval));
        }
    }

    fn guardians(&self, state: &State, out: Out) {
        let disk = state.disk;
        for (index, me) in state.honest.iter().copied().enumerate() {
            let mut step = |what, me| out(what, state.with(|it| it.honest[index] = me));
            step("a guardian applies the pin", Guardian { pin: state.pin, ..me });
            if me.era == Era::First {
                step("a guardian seals its era", Guardian { era: Era::Sealed, ..me });
            }
            if state.has_restarted {
                step("a guardian enters the next era", Guardian { era: Era::Next, ..me });
            }
            let era = match (me.era, disk.has_next_era) {
                (Era::Sealed, _) => continue,
                _ if self.variant == Variant::IgnoresEras => EraOrder::Same,
                (Era::First, true) => EraOrder::Earlier,
                (Era::Next, false) => EraOrder::Unknown,
                _ => EraOrder::Same,
            };
            let pinned = disk.journal.extends(me.pin).then_some(me.pin.length());
            let heard = state.with(|it| it.cursor.hear(index, Comparison { era, pinned }));
            out("a guardian's report arrives", heard);
        }
        if state.pin == Journal::Empty {
            out("the ledger pins the journal", state.with(|it| it.pin = disk.journal));
        }
    }

    fn people(&self, state: &State, out: Out) {
        let disk = state.disk;
        if !state.has_restarted && self.count(state, |it| it.era == Era::Sealed) >= self.quorum() {
            let next = state.with(|it| (it.disk.has_next_era, it.has_restarted) = (true, true));
            out("operators restart, and write off a receipt", next);
        }
        if !state.has_withdrawn {
            let approved = state.with(|it| it.approved_in = Some(THIS_RUN));
            out("an operator approves a seal", approved.with(State::post_approval));
        }
        if state.approved_in.is_some() && !state.has_withdrawn {
            let withdrawn = state.with(|it| {
                it.has_withdrawn = it.board.post(0, first_number(THIS_RUN) + 1, false) == Ok(true);
            });
            out("the operator withdraws", withdrawn);
        }
        out("a stranger posts the approval again", state.with(State::post_approval));

        let alone = state.with(|it| it.cursor.go_alone(disk.journal.length()));
        if self.variant == Variant::GivesUpOnSilence {
            out("the guardians are silent, and the reserve goes on", alone);
        } else if disk.journal.extends(state.told) && disk.has_next_era == state.has_restarted {
            let is_kept = self.variant == Variant::WordInTheFolder && state.told == Journal::Empty;
            out("the keeper gives a true word", alone.with(|it| it.had_word |= is_kept));
        }
    }

    fn answers(&self, state: &State, out: Out) {
        let (disk, wrong) = (state.disk, |what| state.with(|it| it.wrong = Some(what)));
        if state.has_restarted && !disk.has_next_era {
            out("it is handed the old receipt", wrong("it pays what was written off"));
        }
        if disk.journal == Journal::Empty {
            let is_rival = [state.told, state.pin].contains(&Journal::A);
            let journal = if is_rival { Journal::B } else { Journal::A };
            out("it makes a movement", state.with(|it| it.disk.journal = journal));
            if state.told != Journal::Empty {
                out("it shows a balance", wrong("the balance lacks a confirmed movement"));
            }
            return;
        }
        let pins = self.count(state, |it| it.pin == disk.journal);
        let may_tell = match self.variant {
            Variant::TellsBeforeThePin => true,
            Variant::OnePinShort => pins + 1 >= self.quorum(),
            Variant::OneConfirmationShort => pins >= self.quorum(),
            _ => state.cursor.may_tell(1),
        };
        let is_alone = state.cursor.standing() == Standing::Alone;
        if may_tell && !disk.journal.extends(state.told) {
            out("it confirms the movement", wrong("the money is paid twice"));
        } else if may_tell && (!is_alone || self.variant == Variant::LoneVerdictsCount) {
            out("it confirms the movement", state.with(|it| it.told = disk.journal));
        }
    }
}

impl Model for Reserve {
    type State = State;
    type Label = &'static str;

    fn starts(&self) -> Vec<(&'static str, State)> {
        let state = State {
            honest: vec![Guardian::default(); self.n - self.cheats],
            disk: Disk::default(),
            cursor: self.new_cursor(),
            board: Approvals::new(THIS_RUN),
            pin: Journal::Empty,
            approved_in: None,
            told: Journal::Empty,
            has_restarted: false,
            had_word: false,
            has_withdrawn: false,
            wrong: None,
        };
        vec![("the reserve starts", state)]
    }

    fn steps(&self, state: &State, out: &mut dyn FnMut(&'static str, State)) {
        self.restarts(state, out);
        self.guardians(state, out);
        self.people(state, out);
        if state.cursor.may_answer() {
            self.answers(state, out);
        }
    }

    fn violation(&self, state: &State) -> Option<&'static str> {
        let is_back = state.has_withdrawn && state.board.iter().any(|is_in_favour| *is_in_favour);
        state.wrong.or(is_back.then_some("a withdrawn approval counts"))
    }

    fn canonical(&self, mut state: State) -> State {
        let reported = state.cursor.reported_mut();
        let mut pairs = Vec::from_iter(state.honest.iter().copied().zip(reported.iter().copied()));
        pairs.sort_unstable();
        for (index, pair) in pairs.into_iter().enumerate() {
            (state.honest[index], reported[index]) = pair;
        }
        state
    }
}

#[cfg(test)]
mod tests {
    use crate::cases::{Verdict, check_small};

    #[test]
    fn the_rules_hold() {
        check_small(super::cases(), Verdict::Holds);
    }

    #[test]
    fn each_variant_fails() {
        check_small(super::cases(), Verdict::Fails);
    }
}
