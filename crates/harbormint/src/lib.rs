//! How the program sets up its process: memory, logging and exits. The commands are in `main.rs`.
//!
//! It is a library so that a guardian that another program runs is set up in the same way.

pub mod allocator;
mod log;
pub mod process;
mod repeats;

/// The release, and a hash of the source that tells apart the builds between two releases.
pub const VERSION: &str =
    concat!(env!("CARGO_PKG_VERSION"), " (source ", env!("HARBORMINT_SOURCE"), ")");
