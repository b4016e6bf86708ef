//! Who may have been cheating when something was signed.
//!
//! A record shows when a statement was seen, not when it was signed. A guardian is excused if its
//! cheating overlaps the time in which it could have signed.

use std::{collections::BTreeSet, ops::RangeInclusive};

use harbormint_protocol::GuardianId;

use super::{Guardians, Moment, bit};

/// Every spell of cheating in a record.
pub struct Cheats {
    spells: Vec<Spell>,
    ever: Guardians,
}

/// One guardian's cheating, on one part's clock.
pub struct Spell {
    pub guardian: GuardianId,
    pub part: u16,
    pub times_us: RangeInclusive<u64>,
}

/// For orders to reach a cheat, and for machines' clocks to differ.
const MARGIN_US: u64 = 5_000_000;

/// The longest that a statement is on its way. Calls and silent sessions time out sooner.
const AGE_US_MAX: u64 = 60_000_000;

impl Cheats {
    /// A part that does not say when a cheat cheated never relies on it.
    pub fn new(mut spells: Vec<Spell>, parts: impl Iterator<Item = u16>) -> Self {
        let all: BTreeSet<_> = spells.iter().map(|spell| spell.guardian).collect();
        for part in parts {
            for &guardian in &all {
                if !spells.iter().any(|spell| (spell.guardian, spell.part) == (guardian, part)) {
                    spells.push(Spell { guardian, part, times_us: 0..=u64::MAX });
                }
            }
        }
        Self { spells, ever: all.into_iter().fold(0, |ever, guardian| ever | bit(guardian)) }
    }

    /// Those that cheated at any time.
    pub fn ever(&self) -> Guardians {
        self.ever
    }

    /// Those that are excused for a statement that was `seen` then.
    pub fn excused(&self, seen: Moment) -> Guardians {
        self.excused_since(None, seen)
    }

    /// The same, where the statement cannot be older than the question that was `asked`.
    pub fn excused_since(&self, asked: Option<Moment>, seen: Moment) -> Guardians {
        let asked = asked.filter(|asked| asked.part == seen.part);
        let earliest_us = asked.map_or(seen.time_us.saturating_sub(AGE_US_MAX), |at| at.time_us);
        let overlaps = |spell: &&Spell| {
            spell.part == seen.part
                && spell.times_us.start().saturating_sub(MARGIN_US) <= seen.time_us
                && earliest_us <= spell.times_us.end().saturating_add(MARGIN_US)
        };
        self.spells.iter().filter(overlaps).fold(0, |all, spell| all | bit(spell.guardian))
    }
}
