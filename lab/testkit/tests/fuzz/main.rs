//! Hostile bytes for every public decoder, and for the first checks behind it.
//!
//! Private decoders are tried in their own crates. `cargo xtask fuzz` runs them all for longer.

#![allow(clippy::unwrap_used, reason = "a test fails by panicking")]

mod samples;

/// The name by which `cargo xtask fuzz` finds the tests.
#[path = "."]
mod fuzz {
    mod amendments;
    mod clients;
    mod files;
    mod mirror;
    mod peers;
}
