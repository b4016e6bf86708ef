//! The freshness check that every start must pass before the guardian signs a vote or an answer.
//!
//! It opens in three ways, and for [a new mint](Observations::is_new_mint).
//!
//! | way | when | covers |
//! |---|---|---|
//! | the run file | the folder has the block and the votes that the file names | kills, upgrades, an operator's word |
//! | a fresh block | one has become final without this guardian, and twelve views more | any start while t others vote |
//! | a roll call | no block comes, and the folder has its anchor, holds the rows, and has all that f+1 open peers show, or all peers | reboots of more than f |
//!
//! No timeout opens it, and nothing in the data folder says that it was passed before.

use std::fmt;

use serde::{Deserialize, Serialize};

use crate::folder::Folder;

/// Who vouches that a data folder is current, or shows that it is not.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum FreshnessSource {
    /// A block that was made after this start, and became final without this guardian's vote.
    FreshBlock,
    /// The file in the machine's memory that names its last answer and its last votes.
    RunFile,
    /// The reserve, which has a row with a final block for each guardian.
    Reserve,
    /// The other guardians, which have shown their last blocks.
    RollCall,
    /// Its operator.
    Operator,
}

/// What keeps a guardian at the freshness check. A fresh block would end most of these.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(tag = "for", rename_all = "snake_case")]
pub enum Wait {
    /// The reserve has not answered.
    Reserve,
    /// The ledger has not reached a block that is final.
    Block {
        /// That block's.
        height: u64,
        /// Who knows of it.
        witness: FreshnessSource,
    },
    /// The ledger has another block in the place of one that is final.
    OtherHistory {
        /// That block's.
        height: u64,
        /// Who knows of it.
        witness: FreshnessSource,
    },
    /// The data folder lacks a vote that this guardian has cast.
    Vote {
        /// Who knows of it.
        witness: FreshnessSource,
    },
    /// A row's block is from before the ledger filed blocks, and cannot be compared.
    OldRow {
        /// That block's.
        height: u64,
    },
    /// Too few of the other guardians have shown that they have nothing which this ledger lacks.
    RollCall,
    /// The others are ordering, so a fresh block will come.
    FreshBlock,
    /// The data folder is a copy, and may lack blocks that the original has answered from.
    Copy,
    /// The reserve runs from a copy of its folder, whose rows may lack final blocks.
    ReserveCopy,
    /// The ledger is empty, and the reserve says that the mint has been open.
    Ledger,
    /// The reserve says that the ledger's era has been sealed, or is of another.
    Era,
    /// The run file is of an era that the data folder has not come to.
    LaterEra,
    /// The guardian has left its era. Only the operators' restart ends this.
    Restart,
    /// The guardian has halted. Only another folder or the operators' restart ends this.
    Halt,
    /// The ledger has seated a newcomer, and the next era has not begun.
    Handover,
}

/// How a block stands to the ledger.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Fit {
    /// The ledger was made of it.
    Contained,
    /// The ledger has not come to its height.
    Ahead,
    /// The ledger has another block there.
    Conflicting,
    /// It is older than the ledger's first block key, and than all that this run has applied.
    Unknown,
}

/// A block that somebody has named, held against the ledger.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Sighting {
    /// The block's.
    pub height: u64,
    /// How it stands to the ledger.
    pub fit: Fit,
}

/// What the run file says, held against the data folder.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum RunFile {
    /// Nothing, as after a reboot.
    Empty,
    /// That the operator vouches for the folder.
    Confirmed,
    /// That the guardian has been in a later era, or has seen this one sealed.
    LaterEra,
    /// That the guardian has been open in this era.
    Open {
        /// The last that it may have answered from.
        block: Sighting,
        /// Whether the journal has its last votes, or their views are final.
        has_votes: bool,
    },
}

/// The reserve's answer since this start, held against the data folder.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct RecordedTips {
    /// Whether they are of this guardian's era, and the reserve takes that for open.
    pub are_of_open_era: bool,
    /// Whether the mint may have a ledger.
    pub has_opened: bool,
    /// Whether the reserve runs from a copy that nobody has confirmed.
    pub is_copy: bool,
    /// The valid rows.
    pub rows: Vec<RecordedTip>,
    /// The height of the first block that has a key in the ledger.
    pub first_keyed_height: Option<u64>,
}

/// One guardian's row.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct RecordedTip {
    /// Whether it is this guardian's.
    pub is_own: bool,
    /// The block of its certificate.
    pub block: Sighting,
    /// Its vote for a later block, unless the ledger contains that block.
    pub vote: Option<LooseVote>,
}

/// A vote to finalize a block that the ledger does not contain.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum LooseVote {
    /// This guardian's journal has that very vote.
    Journaled,
    /// Its view is over here, and ended otherwise.
    Abandoned,
    /// Neither.
    Unknown,
}

/// A peer's latest answer to this start's roll call, if it is in the same open era.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Peer {
    /// Whether it says that it has passed the freshness check, and votes.
    pub is_open: bool,
    /// The highest final block that it has.
    pub fit: Fit,
}

/// All that a guardian has seen since its start.
#[derive(Clone, Debug)]
pub struct Observations {
    /// How many guardians there are.
    pub n: usize,
    /// Whether its era is sealed.
    pub is_sealed: bool,
    /// Whether it has proof that its ledger has lost history.
    pub is_halted: bool,
    /// What the anchor says of the data folder.
    pub folder: Folder,
    /// Whether the ledger has no block.
    pub is_empty: bool,
    /// Whether the folder is known to lack votes, so that only a fresh block makes it safe to vote.
    pub has_lost_votes: bool,
    /// Whether it has applied a fresh block, and all earlier votes are in views that are over.
    pub has_outlived_votes: bool,
    /// Whether no view has become final for a while.
    pub is_stalled: bool,
    /// The block at which the era began, unless it is the first.
    pub era_start: Option<Sighting>,
    /// What the run file says.
    pub run_file: RunFile,
    /// `None` until the reserve has answered.
    pub rows: Option<RecordedTips>,
    /// Whether the reserve had been answering for a while when it gave those. Any guardian that runs in a
    /// later era has then had the time to remind it of that era.
    pub has_awaited_reminders: bool,
    /// The peers that have answered the roll call.
    pub peers: Vec<Peer>,
}

fn faults_max(n: usize) -> usize {
    (n - 1) / 3
}

impl Observations {
    /// Who opens the freshness check, or else what it waits for.
    pub fn judge(&self) -> Result<FreshnessSource, Wait> {
        if self.is_sealed {
            return Err(Wait::Restart);
        } else if self.is_halted {
            return Err(Wait::Halt);
        } else if self.run_file == RunFile::LaterEra {
            return Err(Wait::LaterEra);
        } else if self.has_outlived_votes {
            // It could not replace its own row, and would only come back here.
            let rows = self.rows.as_ref().filter(|it| it.are_of_open_era);
            rows.map_or(Ok(()), |rows| rows.own_is_held(self.n, true))?;
            return Ok(FreshnessSource::FreshBlock);
        }
        self.heed_witnesses()?;
        let opener = match (self.run_file, self.folder) {
            (RunFile::Empty, _) if self.rows.is_none() => return Err(Wait::Reserve),
            _ if self.is_new_mint() => FreshnessSource::Reserve,
            // It may be left over from before the guardian ran on another machine.
            (RunFile::Open { .. }, folder) if folder != Folder::Copy => FreshnessSource::RunFile,
            (RunFile::Confirmed, Folder::Original) => FreshnessSource::Operator,
            (_, Folder::Original) => self.call_the_roll()?,
            // A first folder, whose guardian was too slow for the mint's first blocks.
            (_, Folder::Blank) if self.rows.as_ref().is_some_and(|it| it.own().is_none()) => {
                self.call_the_roll()?
            }
            _ => return Err(Wait::Copy),
        };
        if self.has_lost_votes { Err(Wait::FreshBlock) } else { Ok(opener) }
    }

    /// Whether the ledger is empty because there has never been one to lose.
    ///
    /// The reserve's word is not enough, since it may run from an old image. The folder must also be the
    /// very one that the ceremony made, or else the roll call must have found no ledger.
    pub fn is_new_mint(&self) -> bool {
        self.is_empty
            && matches!(self.run_file, RunFile::Empty | RunFile::Confirmed)
            && self.rows.as_ref().is_some_and(|it| !it.has_opened && it.rows.is_empty())
            && (self.folder == Folder::Original || self.is_roll_complete())
    }

    /// Whichever way the freshness check opens, the run file and the rows must agree if they are at hand.
    fn heed_witnesses(&self) -> Result<(), Wait> {
        let (answered, has_votes) = match self.run_file {
            RunFile::Open { block, has_votes } => (Some(block), has_votes),
            _ => (None, true),
        };
        match &self.rows {
            Some(rows) if !rows.are_of_open_era => return Err(Wait::Era),
            Some(rows) if rows.has_opened && self.is_empty && answered.is_none() => {
                return Err(Wait::Ledger);
            }
            None if self.run_file == RunFile::Empty => return Err(Wait::Reserve),
            _ => {}
        }
        let rows = self.rows.iter().flat_map(|it| &it.rows).map(|row| row.block);
        let secured = rows.chain(self.era_start).map(|block| (FreshnessSource::Reserve, block));
        reach(answered.map(|block| (FreshnessSource::RunFile, block)).into_iter().chain(secured))?;
        if !has_votes {
            return Err(Wait::Vote { witness: FreshnessSource::RunFile });
        }
        self.rows.as_ref().map_or(Ok(()), |rows| rows.own_is_held(self.n, false))
    }

    /// f+1 open peers include an honest one, which has passed this gate itself. Failing that, one true
    /// disk among all n is enough to show what the others have lost.
    fn is_roll_complete(&self) -> bool {
        let content = self.peers.iter().filter(|peer| peer.fit.is_held());
        self.has_open_witness() || content.count() + 1 >= self.n
    }

    fn has_open_witness(&self) -> bool {
        let open = self.peers.iter().filter(|peer| peer.is_open && peer.fit.is_held());
        open.count() > faults_max(self.n)
    }

    fn call_the_roll(&self) -> Result<FreshnessSource, Wait> {
        let (rows, f) = (self.rows.as_ref().ok_or(Wait::Reserve)?, faults_max(self.n));
        if rows.is_copy {
            return Err(Wait::ReserveCopy);
        } else if let Some(height) = rows.unchecked_height(self.n) {
            return Err(Wait::OldRow { height });
        } else if !self.is_roll_complete() {
            return Err(Wait::RollCall);
        } else if !self.has_open_witness() && !self.has_awaited_reminders {
            // The true disk may be a newcomer's, which is on no roll that these folders know.
            return Err(Wait::Reserve);
        }
        // A roll call cannot find a vote that nobody heard, and a fresh block outlives it.
        let closed = self.peers.iter().filter(|peer| !peer.is_open).count();
        if closed >= f || self.is_stalled {
            Ok(FreshnessSource::RollCall)
        } else {
            Err(Wait::FreshBlock)
        }
    }
}

/// Fails unless the ledger has each of `blocks`. A conflict counts first, and then the furthest.
fn reach(blocks: impl Iterator<Item = (FreshnessSource, Sighting)>) -> Result<(), Wait> {
    let (mut verdict, mut furthest) = (Ok(()), 0);
    for (witness, Sighting { height, fit }) in blocks {
        match fit {
            Fit::Conflicting => return Err(Wait::OtherHistory { height, witness }),
            Fit::Ahead if height > furthest => {
                (furthest, verdict) = (height, Err(Wait::Block { height, witness }));
            }
            Fit::Ahead | Fit::Contained | Fit::Unknown => {}
        }
    }
    verdict
}

impl Fit {
    /// How a block fits a ledger that ends at `last_height`, and has block keys from
    /// `first_keyed_height` on. `is_filed` says whether it has that block's key.
    pub fn by_key(
        height: u64,
        last_height: u64,
        first_keyed_height: Option<u64>,
        is_filed: bool,
    ) -> Self {
        match first_keyed_height {
            _ if height > last_height => Self::Ahead,
            _ if is_filed => Self::Contained,
            Some(first) if first <= height => Self::Conflicting,
            _ => Self::Unknown,
        }
    }

    /// Whether the ledger is past the block, with no sign of another history.
    pub fn is_held(self) -> bool {
        matches!(self, Self::Contained | Self::Unknown)
    }
}

impl RecordedTips {
    /// Whether the folder holds this guardian's row, so that its next row may name that one.
    ///
    /// A vote can be for a block that never became final. But a block with a receipt is in more than f
    /// honest rows, and they stay until their folders hold it. So if at most f rows have a vote that
    /// the ledger lacks, an abandoned one among them has had no receipt.
    ///
    /// `is_outlived` says that the row is from before a fresh block, which has settled every vote.
    pub fn own_is_held(&self, n: usize, is_outlived: bool) -> Result<(), Wait> {
        let Some(own) = self.own() else { return Ok(()) };
        reach([(FreshnessSource::Reserve, own.block)].into_iter())?;
        let loose = self.rows.iter().filter(|row| row.vote.is_some() || !row.block.fit.is_held());
        match own.vote.filter(|_| !is_outlived) {
            None | Some(LooseVote::Journaled) => Ok(()),
            Some(LooseVote::Abandoned) if loose.count() <= faults_max(n) => Ok(()),
            Some(_) => Err(Wait::Vote { witness: FreshnessSource::Reserve }),
        }
    }

    /// Whether the ledger contains the block of every row that has not lapsed.
    pub fn are_contained(&self, n: usize) -> bool {
        self.rows.iter().all(|row| row.block.fit.is_held()) && self.unchecked_height(n).is_none()
    }

    /// The height of a row from before the block keys. Such rows lapse once t rows are in this
    /// ledger's keyed part: an honest guardian has then been open in this history, with them in place.
    fn unchecked_height(&self, n: usize) -> Option<u64> {
        let blocks = || self.rows.iter().map(|row| row.block);
        let is_keyed = |block: &Sighting| {
            block.fit == Fit::Contained
                && self.first_keyed_height.is_some_and(|it| it <= block.height)
        };
        let have_lapsed = blocks().filter(is_keyed).count() >= n - faults_max(n);
        blocks().find(|it| it.fit == Fit::Unknown && !have_lapsed).map(|it| it.height)
    }

    fn own(&self) -> Option<&RecordedTip> {
        self.rows.iter().find(|row| row.is_own)
    }
}

impl fmt::Display for FreshnessSource {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.write_str(match self {
            Self::FreshBlock => "a new block",
            Self::RunFile => "its run file",
            Self::Reserve => "the reserve",
            Self::RollCall => "a roll call",
            Self::Operator => "its operator's word",
        })
    }
}

impl fmt::Display for Wait {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self {
            Self::Reserve => write!(
                f,
                "the reserve must confirm that its data folder is current, unless the other \
                 guardians order a block without it"
            ),
            Self::Block { height, witness } => {
                write!(f, "{witness} knows of block {height}, which its ledger has not reached")
            }
            Self::OtherHistory { height, witness } => {
                write!(f, "{witness} knows of another block {height} than its ledger has")
            }
            Self::Vote { witness } => {
                write!(f, "{witness} knows of a vote that its data folder lacks")
            }
            Self::OldRow { height } => write!(
                f,
                "the reserve knows of a block {height} from before the upgrade, which is too old to \
                 compare with its ledger"
            ),
            Self::RollCall => write!(
                f,
                "too few guardians are open, so every guardian must answer its roll call. Start \
                 those that are down"
            ),
            Self::FreshBlock => return write!(f, "the other guardians must order a new block"),
            Self::Copy => write!(
                f,
                "its data folder is a copy, which may lack the last receipts. It opens once the \
                 other guardians order a block without it, or its operator confirms the copy"
            ),
            Self::ReserveCopy => write!(
                f,
                "the reserve runs from a copy, and cannot confirm that its data folder is current. \
                 The keeper must start the reserve's newest folder, or confirm that this is it"
            ),
            Self::Ledger => write!(f, "its ledger is empty, and the mint has been open before"),
            Self::Restart => {
                return write!(
                    f,
                    "its era is sealed, until `harbormint recover` restarts the mint"
                );
            }
            Self::Handover => {
                return write!(
                    f,
                    "its ledger has seated a new guardian, and the reserve must countersign that. \
                     If this lasts, see \"A replacement is stuck\" in docs/recovering.md"
                );
            }
            Self::Halt => write!(f, "it has halted, since its ledger has lost history"),
            Self::LaterEra => write!(f, "its run file is of an era that its data folder lacks"),
            Self::Era => {
                write!(f, "the reserve says that the era of its data folder is not the open one")
            }
        }?;
        write!(
            f,
            ". If this lasts, run `harbormint recover`, and see \"A guardian waits\" in \
             docs/recovering.md"
        )
    }
}

#[cfg(test)]
mod tests;
