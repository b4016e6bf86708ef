//! Why ordering stopped, or would not start.

use commonware_runtime::Error as RuntimeError;
use harbormint_disk::{Error as FileError, Partition, Quarantine};

/// Ordering cannot go on. The guardian should stop and show this to its operator.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum Error {
    /// The configuration makes no sense.
    #[error("ordering is misconfigured: {0}")]
    Config(&'static str),
    /// A write or an fsync failed.
    #[error("ordering could not use its disk (is it full?): {0}")]
    Disk(String),
    /// Something that was fsynced no longer reads back.
    ///
    /// A start that finds this recovers as from a lost disk, so it stops only a running guardian.
    #[error("{0} is damaged: start the guardian again, and it will recover from the others")]
    Damaged(String),
    /// A file is of another version, cannot be read, or cannot be moved aside.
    #[error(transparent)]
    File(FileError),
    /// The consensus engine ended by itself.
    #[error("the consensus engine stopped")]
    Engine,
    /// A quorum finalized something that no honest quorum could have.
    #[error("block {0} conflicts with what was finalized before: too many guardians are faulty")]
    Conflict(u64),
    /// The network or the runtime is shutting down.
    #[error("ordering has stopped")]
    Stopped,
}

impl Error {
    pub(crate) fn disk(cause: impl std::fmt::Display) -> Self {
        Self::Disk(cause.to_string())
    }

    /// Tells bad contents, which cost this guardian its vote for a while, from a failing system.
    pub(crate) fn reading(partition: Partition, cause: RuntimeError) -> Self {
        if let RuntimeError::Io(error) = &cause
            && let Some(named) = error.get_ref().and_then(|it| it.downcast_ref::<FileError>())
        {
            return named.clone().into();
        }
        // Opening a journal writes too, so the disk may as well be full.
        partition.error(&[], cause).into()
    }

    /// Takes a bad sector for damage.
    pub(crate) fn judged(self, quarantine: &Quarantine) -> Self {
        match self {
            Self::File(error) => quarantine.judge(error).into(),
            _ => self,
        }
    }

    pub(crate) fn damaged(what: &str, cause: impl std::fmt::Display) -> Self {
        Self::Damaged(format!("{what} ({cause})"))
    }
}

impl From<FileError> for Error {
    fn from(error: FileError) -> Self {
        match error {
            FileError::Damaged { file, cause } => Self::damaged(&file, cause),
            _ => Self::File(error),
        }
    }
}

/// A payload was not put in the lane.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
pub enum AppendError {
    /// It is empty, or longer than [`PAYLOAD_BYTES_MAX`](crate::PAYLOAD_BYTES_MAX).
    #[error("a batch cannot have {0} bytes")]
    Size(usize),
    /// [`Events::recv`](crate::Events::recv) says why.
    #[error("ordering has stopped")]
    Stopped,
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_full_disk_is_blamed_for_a_failed_write_and_never_for_a_failed_read() {
        let words = |cause| Error::reading(Partition::VOTES, cause).to_string();
        let [write, read] = [RuntimeError::WriteFailed, RuntimeError::ReadFailed].map(words);
        assert!(write.contains("full?") && !write.contains("empty one"), "{write}");
        assert!(
            read.starts_with("cannot read ordering-votes/") && !read.contains("full?"),
            "{read}"
        );
    }
}
