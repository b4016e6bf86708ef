//! The reserve's mirror, with images, restores, the keeper's word and a second mint.
//!
//! A log is a list of up to two changes, and each change is a line of the journal. The reserve's disk
//! may go back to any log that it has had, or be restored from any such backup, any number of times.
//! Guardians lag as they like. One of the four cheats: it agrees with everything, and shows any log.

use crate::{
    cases::{Case, Size, Verdict},
    search::Model,
};

pub fn cases() -> Vec<Case> {
    use Variant::*;
    let case = |variant| {
        let expected = if variant == Rules { Verdict::Holds } else { Verdict::Fails };
        Case::new(format!("mirror {variant:?}"), variant, expected, Size::Small)
    };
    let weakened =
        [MirrorConfirms, SecondMintPinsTheMirror, AloneIsPinned, AloneReplaces, ClockChooses];
    [Rules].into_iter().chain(weakened).map(case).collect()
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
enum Variant {
    Rules,
    /// Bug 1030.
    MirrorConfirms,
    /// Bug 1031.
    SecondMintPinsTheMirror,
    /// Bug 1033.
    AloneIsPinned,
    AloneReplaces,
    /// Bug 1032. A clock may put any branch last.
    ClockChooses,
}

/// A node of the binary tree of all logs: 1 is the empty one, and 2n and 2n + 1 go on from n.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Hash)]
struct Log(u8);

const EMPTY: Log = Log(1);
/// One change and two rivals, each of which has a sequel, are enough for two restores.
const LOGS: [Log; 5] = [EMPTY, Log(2), Log(3), Log(4), Log(6)];

/// Of the three honest guardians, this many make a quorum with the cheat.
const HONEST_QUORUM: usize = 2;

#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Hash)]
struct Guardian {
    copy: Log,
    pin: Log,
}

#[derive(Clone, Copy, PartialEq, Eq, Hash)]
struct State {
    honest: [Guardian; 3],
    disk: Log,
    is_confirmed: bool,
    is_alone: bool,
    /// What the witness's ledger has pinned.
    pin: Log,
    /// The last that a member, the keeper or the second mint has been given as confirmed.
    told: Log,
    wrong: Option<&'static str>,
}

impl Log {
    fn extends(self, other: Self) -> bool {
        self == other || self.0 > other.0 && Self(self.0 / 2).extends(other)
    }
}

impl State {
    fn with(mut self, change: impl FnOnce(&mut Self)) -> Self {
        change(&mut self);
        self
    }

    fn quorum(&self, holds: impl Fn(&Guardian) -> bool) -> bool {
        self.honest.iter().filter(|it| holds(it)).count() >= HONEST_QUORUM
    }

    fn start(self, disk: Log) -> Self {
        Self { disk, is_confirmed: false, is_alone: false, ..self }
    }

    fn fail_unless(self, holds: bool, why: &'static str) -> Self {
        Self { wrong: (!holds).then_some(why), ..self }
    }
}

type Out<'a> = &'a mut dyn FnMut(&'static str, State);

impl Variant {
    fn reserve(self, state: State, out: Out) {
        let State { disk, told, .. } = state;
        for log in LOGS {
            out("it starts from an image", state.start(log));
            if (state.is_confirmed || state.is_alone) && log.0 / 2 == disk.0 {
                out("it makes a change", State { disk: log, ..state });
            }
        }
        out("the keeper gives a word, true or false", State { is_alone: true, ..state });
        out("the word lapses", State { is_alone: false, ..state });
        if state.quorum(|it| disk.extends(it.pin)) {
            let confirmed = State { is_confirmed: true, ..state };
            out(
                "guardians confirm it",
                confirmed.fail_unless(disk.extends(told), "it lacks a confirmed change"),
            );
        }
        let is_stored = state.is_confirmed && state.quorum(|it| it.copy.extends(disk));
        if disk.extends(told) {
            let told = State { told: disk, ..state };
            if state.quorum(|it| it.pin == disk) || is_stored && self == Self::MirrorConfirms {
                out("it confirms the change", told);
            } else if is_stored && self == Self::SecondMintPinsTheMirror {
                out("the second mint settles a payout", told);
            }
        }
        // An excerpt takes effect at once here. One that is late has confirmed nothing, and pauses the mint.
        let is_pinnable = state.quorum(|it| it.copy.extends(disk))
            || state.is_alone && self == Self::AloneIsPinned;
        if is_pinnable && disk.extends(state.pin) {
            out("the ledger pins the journal", State { pin: disk, ..state });
        }
    }

    fn guardians(self, state: State, out: Out) {
        // This takes it that more than f report a pin which the ledger has, before a folder that lacks
        // it has started and made a change. See "What stays" in journal/one-meaning-of-confirmed.md.
        let may_replace = state.is_confirmed && state.disk.extends(state.pin)
            || state.is_alone && self == Self::AloneReplaces;
        for (at, Guardian { copy, .. }) in state.honest.into_iter().enumerate() {
            out("a guardian applies the pin", state.with(|it| it.honest[at].pin = state.pin));
            let may_add = (state.is_alone || state.is_confirmed) && state.disk.extends(copy);
            if may_add || may_replace && !copy.extends(state.disk) {
                out("a guardian stores the log", state.with(|it| it.honest[at].copy = state.disk));
            }
        }
    }

    /// Any log may be on offer, from the backup or from the cheat.
    fn restores(self, state: State, out: Out) {
        for log in LOGS {
            let is_whole = state.quorum(|it| log.extends(it.pin))
                || state.quorum(|it| log.extends(it.copy))
                || self == Self::ClockChooses && state.honest.iter().any(|it| it.copy == log);
            if is_whole {
                let why = "a whole restore lacks a confirmed change";
                out("it is restored", state.start(log).fail_unless(log.extends(state.told), why));
            }
        }
    }
}

impl Model for Variant {
    type State = State;
    type Label = &'static str;

    fn starts(&self) -> Vec<(&'static str, State)> {
        let state = State {
            honest: [Guardian { copy: EMPTY, pin: EMPTY }; 3],
            disk: EMPTY,
            is_confirmed: false,
            is_alone: false,
            pin: EMPTY,
            told: EMPTY,
            wrong: None,
        };
        vec![("the reserve starts", state)]
    }

    fn steps(&self, state: &State, out: &mut dyn FnMut(&'static str, State)) {
        self.reserve(*state, out);
        self.guardians(*state, out);
        self.restores(*state, out);
    }

    fn violation(&self, state: &State) -> Option<&'static str> {
        let is_kept = state.quorum(|it| it.copy.extends(state.told));
        state.wrong.or((!is_kept).then_some("too few guardians have a confirmed change"))
    }

    fn canonical(&self, state: State) -> State {
        state.with(|it| it.honest.sort_unstable())
    }
}

#[test]
fn the_rules_hold_and_each_wrong_variant_has_a_story() {
    for verdict in [Verdict::Holds, Verdict::Fails] {
        crate::cases::check_small(cases(), verdict);
    }
}
