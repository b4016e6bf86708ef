//! The ordering crate.
