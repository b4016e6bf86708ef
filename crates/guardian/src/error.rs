//! Why a guardian stopped.

use std::{io, path::PathBuf};

/// Something that a guardian cannot work around. It stops rather than give a wrong answer.
#[derive(Debug, thiserror::Error)]
#[allow(missing_docs, reason = "the messages say it")]
pub enum Error {
    #[error("cannot read {0}: {1}")]
    File(PathBuf, io::Error),
    #[error("cannot use {0}: {1}")]
    Secret(PathBuf, &'static str),
    #[error("{0}")]
    Config(String),
    #[error("the key file does not match any guardian in the federation file")]
    ForeignKeys,
    #[error(
        "the operators have replaced or removed this guardian. Destroy its key file, and every copy \
         of that, unless they are going back to an earlier era. In that case start it again after \
         `harbormint recover revert`, while the reserve runs"
    )]
    Replaced,
    #[error("the data folder belongs to another federation")]
    ForeignFolder,
    #[error(
        "{0} says that this data folder is another guardian's. It has not been changed: give it \
         back, and start this guardian with an empty one"
    )]
    AnothersFolder(String),
    #[error(
        "another process is using the data folder {0}, and has locked `.hold` in it: stop that one \
         first, and never run two guardians with one key file"
    )]
    FolderInUse(PathBuf),
    #[error("cannot use the run file (is its tmpfs full?): {0}")]
    RunFile(io::Error),
    #[error("cannot listen on {0}: {1}")]
    Listen(std::net::SocketAddr, String),
    #[error(transparent)]
    Disk(#[from] harbormint_disk::Error),
    #[error(
        "{0} is undamaged, but this program cannot use it: it was written by another program, or \
         for another federation"
    )]
    ForeignFile(String),
    #[error(transparent)]
    Store(#[from] harbormint_store::Error),
    #[error(transparent)]
    Ordering(#[from] harbormint_ordering::Error),
    #[error(transparent)]
    Transport(#[from] harbormint_transport::Error),
    #[error(transparent)]
    Imbalance(#[from] harbormint_ledger::Imbalance),
    #[error(
        "this guardian's state at the end of epoch {0} differs from the certified one: keep the \
         data folder as evidence, and start with an empty one"
    )]
    Diverged(u64),
    #[error(
        "the checkpoint that the others have certified for epoch {0} lacks part of this guardian's \
         ledger. This data folder may be the last copy of that part: keep it, do not start with an \
         empty one, and call the other operators about lost history"
    )]
    LostByOthers(u64),
    #[error("its era or its row has changed, and the guardian must be started again")]
    Handover,
    #[error("the staged program is to run in this one's place")]
    Switch,
    #[error("the disk is nearly full")]
    NoSpace,
    #[error("a part of the guardian has stopped")]
    Stopped,
}
