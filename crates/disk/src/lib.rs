//! The rules for every file in a guardian's data folder. It knows nothing of what the files mean.
//!
//! Any file may be the last copy of something, so a file that cannot be used is one of four things,
//! and only the last is ever deleted:
//!
//! | it is | how that shows | what follows |
//! |---|---|---|
//! | of another version | a sound header names one | [`Error::Version`] stops the guardian |
//! | unreadable for now | the system gives an error | [`Error::Unreadable`] stops the guardian |
//! | damaged | bytes fail a checksum, or this file alone stays unreadable | it goes to the [`Quarantine`], and is replaced |
//! | unfinished | it was never fsynced, so nothing relied on it | it is dropped |

mod anchoring;
mod error;
pub mod flipped_bit;
mod folder;
mod partition;
mod quarantine;
mod register;
pub mod whole;

pub use anchoring::Anchoring;
pub use error::{Error, Size};
pub use folder::{Folder, SECTOR_BYTES};
pub use partition::Partition;
pub use quarantine::{Entry, Quarantine};
pub use register::Register;
