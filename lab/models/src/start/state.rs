//! What the model of a start keeps track of.

use std::fmt;

/// A set of the contested blocks, or one of them, with a bit for each.
pub type Blocks = u8;
pub const NONE: Blocks = 0;
pub const X: Blocks = 1;
pub const Y: Blocks = 2;

/// A set of honest guardians, with a bit for each.
pub type Guardians = u8;

#[derive(Clone, Copy, Default, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct Guardian {
    /// In its folder: its vote to finalize, with the block's data.
    pub vote: Blocks,
    /// In its folder: the block that it has applied, with its finalization.
    pub ledger: Blocks,
    /// Its folder is empty, or marked as recovering.
    pub marked: bool,
    /// Its anchor shows that its folder is a copy.
    pub copy: bool,
    /// Its folder says that it has left the era.
    pub sealed: bool,
    /// It may vote and answer.
    pub open: bool,
    /// What its file under `/run` names.
    pub run: Option<Blocks>,
    /// Only for the variant that reads no other row.
    pub own_row: Blocks,
    /// The operators hold its report of a ledger without X.
    pub reported: bool,
    /// The vote and the ledger of its true folder, while that is set aside.
    pub spare: Option<(Blocks, Blocks)>,
    /// All that its key has voted for.
    pub voted: Blocks,
    /// Its key has signed a milestone of height 1.
    pub milestone: bool,
    /// For the checks: it signed this receipt, and has not lost the block since.
    pub holds: Blocks,
    /// For the checks: it counts towards f.
    pub bad: bool,
}

#[derive(Clone, Copy, Default, PartialEq, Eq, Hash)]
pub struct State {
    /// The honest ones come first, and the rest are unused.
    pub guardians: [Guardian; 7],
    pub finals: Blocks,
    pub receipts: Blocks,
    /// What honest guardians' rows at the reserve hold.
    pub rows: Blocks,
    pub secured: Blocks,
    pub frozen: bool,
    /// The rows as the operators read them.
    pub read: Option<Blocks>,
    /// An era has been signed that begins without X.
    pub restarted: bool,
    /// The last step broke the property.
    pub broken: bool,
}

/// Who did what, with which block.
pub struct Label(pub Guardians, pub &'static str, pub Blocks);

impl Guardian {
    /// What its key has voted for, and its folder knows nothing of.
    pub fn forgotten(&self) -> Blocks {
        self.voted & !(self.vote | self.ledger)
    }

    pub fn has(&self, blocks: Blocks) -> bool {
        blocks & !self.ledger == NONE
    }
}

impl State {
    pub fn with(mut self, index: usize, guardian: Guardian) -> Self {
        self.guardians[index] = guardian;
        self
    }
}

pub fn members(set: Guardians) -> impl Iterator<Item = usize> {
    (0..7).filter(move |index| set >> index & 1 == 1)
}

impl fmt::Display for Label {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let Self(who, what, block) = *self;
        let who: Vec<_> = members(who).map(|index| &"ABCDEFG"[index..=index]).collect();
        let block = ["", "X", "Y"][usize::from(block)];
        f.write_str(format!("{} {what} {block}", who.join(",")).trim())
    }
}
