//! The two notes that no backup carries back: the one beside the anchor, and the run file.
//!
//! Their encodings are stored formats.

use borsh::{BorshDeserialize, BorshSerialize};
use harbormint_checkpoint::Provenance;
use harbormint_protocol::{Era, Eras, Restart, trailing};
use harbormint_refs::{block::BlockRef, vote::LastVotes};

use crate::approvals;

/// What a guardian noted when it last gave its data folder an anchor.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct AnchorNote {
    /// The era that it was in.
    pub era: Era,
    /// A height that its log had durably reached.
    pub height: u64,
    /// Why it made the anchor.
    pub occasion: Occasion,
}

/// Why a data folder was given an anchor.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub enum Occasion {
    /// The ceremony made it, its guardian had passed the freshness check, or its operator confirmed it.
    Opened,
    /// It was a copy when its era was sealed. It is the original of any later era.
    SealedAsCopy,
    /// The same for a folder that had come empty.
    SealedAsBlank,
    /// It came empty.
    CameEmpty,
    /// It came from a release that made no anchors, so it may be a backup.
    Inherited,
}

/// What a data folder is, by its anchor.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Folder {
    /// The very files that its guardian last ran on, or an image of their disk.
    Original,
    /// Other files, of any age.
    Copy,
    /// It came empty, and has not passed the freshness check since.
    Blank,
    /// See [`Occasion::Inherited`].
    Inherited,
}

impl Folder {
    /// What a folder is whose ledger has come to `height` in `era`. `note` is `None` if its anchor is gone.
    pub fn of(note: Option<AnchorNote>, era: Era, height: u64) -> Self {
        let Some(note) = note else { return Self::Copy };
        match note.occasion {
            Occasion::CameEmpty => Self::Blank,
            Occasion::Inherited => Self::Inherited,
            _ if note.era != era => Self::Original,
            // Part of the folder may have been put back, without the anchor.
            Occasion::Opened if note.height > height => Self::Copy,
            Occasion::Opened => Self::Original,
            Occasion::SealedAsCopy => Self::Copy,
            Occasion::SealedAsBlank => Self::Blank,
        }
    }

    /// What operators who restart the mint are told.
    pub fn provenance(self) -> Provenance {
        match self {
            Self::Original => Provenance::Original,
            Self::Copy | Self::Inherited => Provenance::Copy,
            Self::Blank => Provenance::Blank,
        }
    }
}

impl AnchorNote {
    /// Of a folder that the ceremony has made, or its operator has confirmed.
    pub const VOUCHED: Self = Self { era: Era::FIRST, height: 0, occasion: Occasion::Opened };

    /// The note that makes a folder the original of the era after `sealed`, unless it is that already.
    ///
    /// A sealed era takes no more answers, and the operators choose what the next begins with. So no
    /// folder is more current than the one that they have started.
    pub fn for_next_era(note: Option<Self>, sealed: Era) -> Option<Self> {
        let occasion = match note.map(|it| it.occasion) {
            None | Some(Occasion::Inherited) => Occasion::SealedAsCopy,
            Some(Occasion::CameEmpty) => Occasion::SealedAsBlank,
            Some(Occasion::Opened | Occasion::SealedAsCopy | Occasion::SealedAsBlank) => {
                return None;
            }
        };
        Some(Self { era: sealed, height: 0, occasion })
    }
}

/// What the run file says. It is in the machine's memory, so it outlasts a kill but not a reboot.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct RunNote {
    /// The era in which it was written.
    pub era: Era,
    /// The last block that the guardian may have answered from.
    pub block: BlockRef,
    /// What else it says. Earlier releases wrote none of this.
    #[borsh(serialize_with = "trailing::serialize", deserialize_with = "trailing::deserialize")]
    pub run: Run,
}

/// How a guardian has run on this machine since its reboot.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub enum Run {
    /// It has passed the freshness check, and cast these votes.
    Open(LastVotes),
    /// It has heard from the reserve that the era is sealed, and not yet restarted.
    Sealed {
        /// The run of the reserve that said so.
        reserve_run: u32,
    },
    /// Its operator has said that the data folder has not gone back.
    Confirmed,
    /// It was open, and has then been shown a handover that its data folder lacks.
    Outdated,
}

impl Default for Run {
    fn default() -> Self {
        Self::Open(LastVotes::default())
    }
}

impl RunNote {
    /// An operator's word.
    pub const CONFIRMED: Self = Self {
        era: Era::FIRST,
        block: BlockRef { height: 0, digest: [0; 32] },
        run: Run::Confirmed,
    };

    /// What the note becomes at a start in the last of `eras`.
    ///
    /// One of an era that has ended would let a backup open in that era. One of a later era stays: it
    /// shows that the folder is itself a backup. A guardian that sat through a seal on this machine has
    /// signed nothing in the era that follows, so the restart needs no roll call. That holds only for a
    /// restart that was approved in the run of the reserve that it heard. An image of the reserve can
    /// call an era sealed long after the next has begun.
    ///
    /// A handover voids no answer. So a guardian that was open before it on this machine has signed
    /// nothing after it, just as the note would show within one era.
    pub fn at_start(self, eras: &Eras) -> Option<Self> {
        let restart = eras.restarts().last().filter(|it| it.previous == self.era);
        let approved_in = eras.last_approval_number().map(approvals::run_of);
        match (self.run, restart) {
            (Run::Confirmed, _) => Some(self).filter(|_| !eras.is_sealed()),
            (Run::Sealed { .. } | Run::Outdated, _) if self.era == eras.current() => Some(self),
            (Run::Sealed { reserve_run }, Some(restart))
                if !eras.is_sealed() && approved_in == Some(reserve_run) =>
            {
                Some(Self::first_after(restart))
            }
            (Run::Open(_) | Run::Outdated, Some(restart))
                if !eras.is_sealed() && eras.is_handed_over(self.era) =>
            {
                Some(Self::first_after(restart))
            }
            _ => Some(self).filter(|_| !eras.has_ended(self.era)),
        }
    }

    fn first_after(restart: &Restart) -> Self {
        let block = BlockRef { height: restart.height, digest: restart.block.0 };
        Self { era: restart.era(), block, run: Run::default() }
    }

    /// The height of the last block that the guardian may have answered from, if the note says.
    pub fn answered_height(&self) -> Option<u64> {
        self.has_been_open().then_some(self.block.height)
    }

    /// Whether the guardian has passed the freshness check in the note's era.
    pub fn has_been_open(&self) -> bool {
        matches!(self.run, Run::Open(_) | Run::Outdated)
    }
}

#[cfg(test)]
mod tests {
    use harbormint_protocol::{decode, encode};

    use super::*;

    const LATER: Era = Era([1; 32]);

    #[test]
    fn only_a_folder_that_has_opened_or_was_sealed_in_an_earlier_era_is_an_original() {
        use {Folder::*, Occasion::*};
        for (occasion, height, now, later) in [
            (Opened, 10, Original, Original),
            (Opened, 11, Copy, Original),
            (SealedAsCopy, 0, Copy, Original),
            (SealedAsBlank, 0, Blank, Original),
            (CameEmpty, 0, Blank, Blank),
            (Occasion::Inherited, 0, Folder::Inherited, Folder::Inherited),
        ] {
            let note = Some(AnchorNote { era: Era::FIRST, height, occasion });
            assert_eq!([Era::FIRST, LATER].map(|era| Folder::of(note, era, 10)), [now, later]);
            let sealed = AnchorNote::for_next_era(note, Era::FIRST).or(note);
            assert_eq!(Folder::of(sealed, Era::FIRST, 10).provenance(), now.provenance());
            assert_eq!(Folder::of(sealed, LATER, 10), Original);
        }
        assert_eq!(Folder::of(None, LATER, 10), Copy);
    }

    #[test]
    fn the_notes_of_the_last_release_are_read() {
        let block = BlockRef { height: 7, digest: [2; 32] };
        let note = RunNote { era: LATER, block, run: Run::default() };
        assert_eq!(decode(&encode(&(LATER, block))).ok(), Some(note));
        for provenance in [Provenance::Original, Provenance::Copy, Provenance::Blank] {
            let note = decode(&encode(&(LATER, 7u64, provenance))).ok();
            assert_eq!(Folder::of(note, LATER, 7).provenance(), provenance);
        }
    }
}
