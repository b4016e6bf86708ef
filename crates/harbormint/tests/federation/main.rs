//! The mint's promises, tried on real processes whose keys come from the real ceremony.
//!
//! No test depends on speed: each waits for what must happen, and fails only if it never does.
//! One that fails leaves its folder, with every process's log, under `target/tmp`.

#![allow(clippy::unwrap_used, reason = "a test fails by panicking")]

mod audit;
mod backups;
mod bad_input;
mod bursts;
mod crashes;
mod crowds;
mod dashboard;
mod forgers;
mod gate;
mod harness;
mod keeper;
mod line;
mod link;
mod muting;
mod notes;
mod notices;
mod operators;
mod outages;
mod pin;
mod proxies;
mod races;
mod rates;
mod readiness;
mod relay;
mod reserve_files;
mod restart;
mod servers;
mod setup;
mod shell;
mod shortfall;
mod strangers;
mod theft;
mod versions;
mod waiting;
