//! The gate that every start must pass before the guardian signs a vote or an answer.
//!
//! No timeout opens it, and nothing in the data folder says that it was passed before.

use std::fmt;

use harbormint_disk::Origin;
use harbormint_ordering::FinalBlock;
use harbormint_protocol::{Era, Eras, GuardianId};
use harbormint_reserve::Rows;
use serde::{Deserialize, Serialize};

use super::{
    lineage::{BlockId, Fit, Lineage},
    securing::{Anchored, OwnRow, provenance},
};
use crate::{Error, era::Provenance};

/// Who vouches that a data folder is current, or shows that it is not.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Witness {
    /// A block that was made after this start, and became final without this guardian's vote.
    FreshBlock,
    /// The file in the machine's memory that names the last block which it answered from.
    RunFile,
    /// The reserve, which has a row with a final block for each guardian.
    Reserve,
}

/// What keeps a guardian at the gate. A fresh block would end any but the last two.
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
        witness: Witness,
    },
    /// The ledger has another block in the place of one that is final.
    OtherHistory {
        /// That block's.
        height: u64,
        /// Who knows of it.
        witness: Witness,
    },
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
}

/// What the witnesses have said since the start.
pub(crate) struct Testimony<'a> {
    pub me: GuardianId,
    pub eras: &'a Eras,
    pub has_applied_fresh_block: bool,
    pub run_file: Option<(Era, BlockId)>,
    pub origin: Origin<Anchored>,
    /// Only the valid ones, once the reserve has answered.
    pub rows: Option<&'a Rows>,
}

impl Testimony<'_> {
    /// Whether the gate opens for the ledger whose blocks are `lineage`.
    pub async fn judge(
        &self,
        lineage: &Lineage<impl commonware_runtime::Storage>,
    ) -> Result<Result<Witness, Wait>, Error> {
        let opener = match (self.run_file, self.rows) {
            _ if self.eras.is_sealed() => return Ok(Err(Wait::Restart)),
            (Some((era, _)), _) if era != self.eras.current() => return Ok(Err(Wait::LaterEra)),
            _ if self.has_applied_fresh_block => return Ok(Ok(Witness::FreshBlock)),
            (None, None) => return Ok(Err(Wait::Reserve)),
            (_, Some(rows)) if rows.era != self.eras.current() || rows.is_frozen => {
                return Ok(Err(Wait::Era));
            }
            (None, Some(rows)) if rows.has_opened && lineage.height() == 0 => {
                return Ok(Err(Wait::Ledger));
            }
            (None, Some(_)) => Witness::Reserve,
            (Some(_), _) => Witness::RunFile,
        };
        // One witness is enough, but each that has spoken must agree. The rows trail the answers, and
        // a run file may be left over from before the guardian ran on another machine.
        let rows = self.secured().into_iter().map(|it| (Witness::Reserve, it));
        let mut verdict = Ok(opener);
        let mut furthest = 0;
        for (witness, block) in
            self.run_file.map(|(_, it)| (Witness::RunFile, it)).into_iter().chain(rows)
        {
            let height = block.height;
            match lineage.fit(block).await? {
                Fit::Conflicting => return Ok(Err(Wait::OtherHistory { height, witness })),
                Fit::Ahead if height > furthest => {
                    (furthest, verdict) = (height, Err(Wait::Block { height, witness }));
                }
                Fit::Ahead | Fit::Contained | Fit::Unknown => {}
            }
        }
        // Both may be stale, since a guardian that cannot reach the reserve goes on.
        // A row may be ahead of what a kill left in the log, and a run file never is.
        let own_row = self.own_row().filter(|it| opener == Witness::Reserve || it.is_anchored);
        let folder = provenance(self.origin, (self.eras.current(), lineage.height()), own_row);
        let has_row = own_row.is_some_and(|it| it.height > 0);
        Ok(match verdict {
            Ok(_) if folder == Provenance::Copy => Err(Wait::Copy),
            // The guardian has answered from another folder, maybe beyond its row.
            Ok(Witness::Reserve) if folder == Provenance::Blank && has_row => Err(Wait::Copy),
            Ok(Witness::Reserve) if self.rows.is_some_and(|it| it.is_copy) => {
                Err(Wait::ReserveCopy)
            }
            verdict => verdict,
        })
    }

    /// Whether the reserve has shown its frozen rows, and the ledger has passed each with no conflict.
    pub async fn holds_frozen_rows(
        &self,
        lineage: &Lineage<impl commonware_runtime::Storage>,
    ) -> Result<bool, Error> {
        let mut holds = self.rows.is_some_and(|it| it.is_frozen && it.era == self.eras.current());
        for block in self.secured() {
            holds = holds && matches!(lineage.fit(block).await?, Fit::Contained | Fit::Unknown);
        }
        Ok(holds)
    }

    /// The heights of the frozen rows that the ledger has passed, and cannot compare with its own blocks.
    pub async fn unchecked_rows(
        &self,
        lineage: &Lineage<impl commonware_runtime::Storage>,
    ) -> Result<Vec<u64>, Error> {
        let mut heights = Vec::new();
        for block in self.blocks().filter(|_| self.rows.is_some_and(|it| it.is_frozen)) {
            if lineage.fit(BlockId::of(&block.anchor())).await? == Fit::Unknown {
                heights.push(block.height());
            }
        }
        Ok(heights)
    }

    /// The highest block in the rows. After a power cut, nobody else may know that it is final.
    pub fn highest_row(&self) -> Option<&FinalBlock> {
        self.blocks().max_by_key(|block| block.height())
    }

    /// Whether an empty data folder is a first one, since there has never been a ledger to lose.
    pub fn mint_never_opened(&self) -> bool {
        self.run_file.is_none() && self.rows.is_some_and(|it| !it.has_opened && it.rows.is_empty())
    }

    fn own_row(&self) -> Option<OwnRow> {
        self.rows.map(|rows| OwnRow::among(rows, self.me))
    }

    /// The blocks of the rows, and the one at which the era began.
    fn secured(&self) -> Vec<BlockId> {
        let first =
            self.eras.restarts().last().map(|it| BlockId { height: it.height, digest: it.block.0 });
        self.blocks().map(|it| BlockId::of(&it.anchor())).chain(first).collect()
    }

    fn blocks(&self) -> impl Iterator<Item = &FinalBlock> {
        self.rows.map_or(&[][..], |it| &it.rows).iter().map(|row| &row.block)
    }
}

impl fmt::Display for Witness {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.write_str(match self {
            Self::FreshBlock => "a new block",
            Self::RunFile => "its run file",
            Self::Reserve => "the reserve",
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
            Self::LaterEra => write!(f, "its run file is of an era that its data folder lacks"),
            Self::Era => {
                write!(f, "the reserve says that the era of its data folder is not the open one")
            }
        }?;
        write!(
            f,
            ". If this lasts, run `harbormint recover`, and see \"A guardian waits\" in the guide \
             for operators"
        )
    }
}

#[cfg(test)]
mod tests;
