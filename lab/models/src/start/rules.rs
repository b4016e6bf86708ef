//! The rules of a start and of a restart, the ways to vary them, and the properties to check.

/// How the reserve's rows open the gate.
#[derive(Clone, Copy, PartialEq)]
pub enum Rows {
    Unused,
    Own,
    All,
    /// All, but they carry no certificate.
    Bare,
    HeightOnly,
    NoNonce,
}

/// How the peers open the gate.
#[derive(Clone, Copy, PartialEq)]
pub enum Peers {
    Unused,
    FPlus1Proven,
    TMinus1Proven,
    FreshBlock,
}

/// When the file under `/run` is written.
#[derive(Clone, Copy, PartialEq)]
pub enum Run {
    Unused,
    BeforeAnswers,
    WithMilestones,
    AlsoWhileWaiting,
}

/// What a guardian makes of a backup that is put back.
#[derive(Clone, Copy, PartialEq)]
pub enum Copies {
    /// Nothing: it is a disk image. That is the worst case for what is promised of any backup.
    Unnoticed,
    /// The rows do not open it, until another witness has.
    Noticed,
    /// The same, but only at its first start.
    NoticedOnce,
    /// The rows open it while no more than f folders are copies.
    UpToF,
}

#[derive(Clone, Copy, PartialEq, Debug)]
pub enum Check {
    /// No receipt is contradicted that an honest row held while f+1 honest signers still did.
    Secured,
    /// No receipt is contradicted while any honest folder, /run file or row holds it.
    AnyWitness,
    /// No receipt is contradicted at all.
    Never,
    /// No two blocks are final while cheats and disks that are bad and not yet live are at most f.
    WithinF,
    /// A folder that lacks a vote which f+1 honest peers hold does not open.
    Noticed,
    /// From every state within f, t guardians open, with cheats silent and the reserve up.
    Returns,
    /// The same with the reserve down, if a reboot counts towards f.
    ReturnsAfterKills,
    /// The same with the reserve down, if no more than one guardian is shut at a time.
    ReturnsAfterOneReboot,
    /// The same with the reserve down, whatever has rebooted.
    ReturnsCold,
    /// A folder that never went back, and was the last to be open, is never marked,
    /// and `Returns` holds once enough are back.
    TrueFolder,
    /// A restart keeps every secured receipt.
    KeepsSecured,
    /// A restart keeps every receipt if f+1 reporters are honest and have never gone back.
    KeepsIfCounted,
    /// A restart keeps every receipt whenever t unmarked folders report.
    KeepsAll,
}

#[derive(Clone, Copy)]
pub struct Rules {
    pub n: usize,
    pub cheats: usize,
    pub check: Check,
    // Rules.
    pub probe: bool,
    pub gate: bool,
    pub rows: Rows,
    pub peers: Peers,
    pub run: Run,
    pub copies: Copies,
    pub waiting_follows: bool,
    pub waiting_signs_milestones: bool,
    pub first_start_skips_gate: bool,
    pub row_before_answer: bool,
    pub seal_before_report: bool,
    pub restart_reads_rows: bool,
    pub freeze_rows: bool,
    /// The rows freeze before any guardian seals, and not once t have.
    pub freeze_first: bool,
    // Faults besides kills, reboots, power cuts, backups, empty folders and a restored reserve.
    pub stopped_snapshots: bool,
    pub live_snapshots: bool,
    pub unsynced_finality: bool,
    pub past_forks: bool,
}

pub const RULES: Rules = Rules {
    n: 4,
    cheats: 0,
    check: Check::Secured,
    probe: true,
    gate: true,
    rows: Rows::All,
    peers: Peers::FreshBlock,
    run: Run::BeforeAnswers,
    copies: Copies::Unnoticed,
    waiting_follows: true,
    waiting_signs_milestones: false,
    first_start_skips_gate: false,
    row_before_answer: false,
    seal_before_report: true,
    restart_reads_rows: true,
    freeze_rows: true,
    freeze_first: true,
    stopped_snapshots: false,
    live_snapshots: false,
    unsynced_finality: true,
    past_forks: false,
};
pub const NO_RUN: Rules = Rules { run: Run::Unused, ..RULES };
pub const NO_GATE: Rules =
    Rules { gate: false, rows: Rows::Unused, peers: Peers::Unused, ..NO_RUN };
pub const ONE_WITNESS: Rules = Rules {
    probe: false,
    rows: Rows::Own,
    peers: Peers::FPlus1Proven,
    run: Run::WithMilestones,
    unsynced_finality: false,
    ..RULES
};
