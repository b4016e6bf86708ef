//! Going back to an earlier era, when only backups of that era are left.
//!
//! No step is ever taken out of the eras, so no era's number or position is used twice. A reversion
//! only says that the restarts and handovers since then no longer *stand*.

use borsh::{BorshDeserialize, BorshSerialize};

use super::{Era, Eras, Resolution, Restart, signers_after};
use crate::{Federation, Motion, Seating, hash};

/// Gives up all eras after an earlier one. The mint is then sealed, with that era's roster and ledger.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Reversion {
    /// The era whose operators sign it.
    pub ended: Era,
    /// The number of the earlier era.
    pub resumed: u32,
}

/// A restart or a handover that stands.
#[derive(Clone, Copy, PartialEq)]
pub(crate) struct Beginning<'a> {
    /// Its place among the steps.
    pub place: usize,
    /// The number of the era that it begins.
    pub number: u32,
    pub restart: &'a Restart,
    /// `None` unless it is a handover.
    pub seating: Option<&'a Seating>,
}

impl Reversion {
    /// What the sealed era is called from now on. Under its old name, its first end could be replayed.
    pub(super) fn era(&self) -> Era {
        Era(hash("harbormint/1/reversion", self).0)
    }
}

impl Eras {
    /// Whether operators have gone back to an earlier era, and have not restarted the mint yet.
    pub fn is_reverted(&self) -> bool {
        let last = self.motions().filter(|it| it.next_era().is_some()).last();
        matches!(last, Some(Motion::Revert(_)))
    }

    /// Where the ledger's newest era began, unless it is the first.
    pub fn beginning(&self) -> Option<&Restart> {
        self.standing().last().map(|it| it.restart)
    }

    /// The height at which the era with this number ended, if it stands and is not the ledger's newest.
    pub fn end_of(&self, number: u32) -> Option<u64> {
        let standing = self.standing();
        let numbers = [0].into_iter().chain(standing.iter().map(|it| it.number));
        numbers.zip(&standing).find(|it| it.0 == number).map(|(_, next)| next.restart.height)
    }

    /// The last block that a folder may keep on its way from the eras `known` to these, if it changes its era.
    pub fn kept_height(&self, known: &Self) -> Option<u64> {
        let (before, now) = (known.standing(), self.standing());
        let shared = before.iter().zip(&now).take_while(|(a, b)| a == b).count();
        [before.get(shared), now.get(shared)]
            .into_iter()
            .flatten()
            .map(|it| it.restart.height)
            .min()
    }

    /// The handover at the block at `height`, if one stands.
    pub fn handover_at(&self, height: u64) -> Option<&Restart> {
        let handovers = self.standing().into_iter().filter(|it| it.seating.is_some());
        handovers.map(|it| it.restart).find(|it| it.height == height)
    }

    /// The last restart that operators have signed at `height` or above, if it stands.
    pub fn last_restart_since(&self, height: u64) -> Option<&Restart> {
        let last = self.standing().into_iter().rfind(|it| it.seating.is_none())?;
        Some(last.restart).filter(|it| it.height >= height)
    }

    /// The mint with the roster that has signed each reversion. The eras must be verified.
    pub fn reverted_rosters(&self, federation: &Federation) -> Vec<Federation> {
        let reversions = self.motions().enumerate().filter(|it| matches!(it.1, Motion::Revert(_)));
        reversions.map(|(place, _)| signers_after(&self.0[..place], federation)).collect()
    }

    /// Oldest first. Their heights never fall.
    pub(crate) fn standing(&self) -> Vec<Beginning<'_>> {
        standing(&self.0)
    }
}

pub(super) fn standing(steps: &[Resolution]) -> Vec<Beginning<'_>> {
    let (mut standing, mut number) = (Vec::<Beginning>::new(), 0);
    for (place, motion) in steps.iter().map(|it| &it.carried.motion).enumerate() {
        if let Motion::Revert(reversion) = motion {
            standing.retain(|it| it.number <= reversion.resumed);
        } else if let Some(restart) = motion.restart() {
            number += 1;
            standing.push(Beginning { place, number, restart, seating: motion.seating() });
        }
    }
    standing
}
