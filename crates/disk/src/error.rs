//! Why a file could not be used.

use std::fmt::Display;

use commonware_runtime::Error as RuntimeError;

/// Why a file could not be used. Each `file` is a path inside the data folder.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
#[allow(missing_docs, reason = "the messages say it")]
pub enum Error {
    #[error(
        "{file} is of version {found}, and this program knows only version {known}: run the \
         program that wrote this data folder, which has not been changed{}",
        if *found == 0 { ", or see `harbormint recover convert`" } else { "" }
    )]
    Version { file: String, found: u16, known: u16 },
    #[error(
        "{file} has a header of a later kind than this program knows: run the program that wrote \
         this data folder, which has not been changed"
    )]
    Layout { file: String },
    #[error("{file} is damaged: {cause}")]
    Damaged { file: String, cause: String },
    #[error(
        "cannot read {file} ({cause}): nothing has been deleted, so start the guardian again. If \
         the file stays unreadable while the mint is serving, the disk is failing: keep this data \
         folder, and start with an empty one on a sound disk"
    )]
    Unreadable { file: String, cause: String },
    #[error("cannot use {file} (is the disk failing, or full?): {cause}")]
    Failed { file: String, cause: String },
    #[error(
        "{file} must be moved aside, but the data folder's damaged-* folders hold {held} already: \
         move those to another disk, and find out what keeps damaging files"
    )]
    QuarantineFull { file: String, held: Size },
}

impl Error {
    /// Whether the runtime read bytes that are wrong. Any other error says nothing about the file.
    ///
    /// The version in a header is under the header's checksum, so a flipped bit there is damage.
    pub fn is_damage(cause: &RuntimeError) -> bool {
        matches!(cause, RuntimeError::BlobCorrupt(..) | RuntimeError::InvalidChecksum)
    }

    pub(crate) fn unreadable(file: impl Into<String>, cause: impl Display) -> Self {
        Self::Unreadable { file: file.into(), cause: cause.to_string() }
    }

    pub(crate) fn failed(file: impl Into<String>, cause: impl Display) -> Self {
        Self::Failed { file: file.into(), cause: cause.to_string() }
    }
}

/// An amount of files.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Size {
    /// How many there are.
    pub files: u64,
    /// Their lengths together.
    pub bytes: u64,
}
