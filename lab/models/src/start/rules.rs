//! What a case checks, under which faults, and where it departs from the product.

use super::state::Step;

#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Check {
    /// No two blocks are final while cheats and folders that went back are at most f.
    WithinF,
    /// X's receipt is never contradicted.
    Receipt,
    /// The same, unless at some moment no folder held X.
    OneTrueDisk,
    /// No guardian is open whose folder lacks a vote that its key has signed.
    Votes,
    /// From every state within f, t guardians open. Cheats answer the roll call, and do no more.
    Returns,
    /// The same with cheats silent, if f+1 honest guardians are open.
    ReturnsWarm,
    /// The same with cheats silent, whoever is open.
    ReturnsCold,
    /// Any number go back and run. Once all but f have their true folders again, t guardians open.
    TrueFolders {
        /// Else a true folder returns only in place of one that has been waiting all along.
        after_opening: bool,
        run_files_are_deleted: bool,
    },
    /// Operators who accept no risk never restart the mint without a receipt's block.
    Restart,
}

#[derive(Clone, Copy, PartialEq)]
pub enum RollCall {
    /// f+1 open peers, or all n.
    Rule,
    /// f+1 open peers, or else operators.
    NeverCold,
    Never,
    /// Any t−1 peers.
    AnyQuorum,
    AllButOne,
    FOpen,
    FPlus1Any,
}

#[derive(Clone, Copy)]
pub struct Rules {
    pub n: usize,
    pub cheats: usize,
    pub check: Check,
    pub design: Design,
    pub faults: Faults,
}

/// A wrong variant shows the product's code less than there is to see, or more.
#[derive(Clone, Copy)]
pub struct Design {
    pub roll_call: RollCall,
    /// The step at which a guardian's row is enough for it to answer from X.
    pub row_at: Step,
    pub stores_rows: bool,
    pub cold_start_reads_row: bool,
    /// The reserve replaces a row only for a process that names it.
    pub names_last_row: bool,
    /// A process names only a row that its folder holds, however it has passed the gate.
    pub checks_last_row: bool,
    pub run_file: bool,
    pub run_file_names_votes: bool,
    /// An operator can say that a folder has not gone back. That writes the run file.
    pub word: bool,
    pub word_is_in_the_folder: bool,
    pub backups_have_anchors: bool,
    /// A true folder that is put back is still taken for the original.
    pub true_folders_keep_anchors: bool,
    pub restart_reads_votes: bool,
}

#[derive(Clone, Copy)]
pub struct Faults {
    pub backups: bool,
    pub images: bool,
    /// Snapshots with memory, and an operator's false word.
    pub snapshots: bool,
    /// X is answered while the reserve is away, or the reserve loses its rows.
    pub reserve_misses_x: bool,
    /// Y is answered while the reserve is away.
    pub reserve_misses_y: bool,
    /// Votes come one by one, and not as a quorum.
    pub single_votes: bool,
    /// So do the signatures of a receipt, so that a rollback can come between them.
    pub single_signatures: bool,
}
