//! A guardian comes back from anything. Each test is a small federation of real processes.
//!
//! Whatever its story, every test ends with the checks in [`stage::Stage::close`].

#![allow(clippy::unwrap_used, reason = "a test fails by panicking")]

mod absence;
mod bad_sector;
mod bit_flips;
mod damage;
mod folder;
mod last_copy;
mod members;
mod open_files;
mod quarantine;
mod rollback;
mod room;
mod stage;
mod strays;
mod upgrade;
mod window;
mod witness;
