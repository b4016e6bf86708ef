//! The mint's promises, tried on real processes whose keys come from the real ceremony.
//!
//! No test depends on speed: each waits for what must happen, and fails only if it never does.
//! One that fails leaves its folder, with every process's log, under `target/tmp`.

#![allow(clippy::unwrap_used, reason = "a test fails by panicking")]

mod amended;
mod audit;
mod backups;
mod bad_input;
mod bank;
mod bank_files;
mod bursts;
mod cash_outs;
mod certificates;
mod copies;
mod crashes;
mod crowds;
mod dashboard;
mod deployment;
mod doctor;
mod false_era;
mod forgers;
mod gate;
mod harness;
mod images;
mod keeper;
mod line;
mod link;
mod lost_block;
mod lost_rotation;
mod moved;
mod muting;
mod newcomers;
mod notes;
mod notices;
mod operators;
mod outages;
mod pin;
#[path = "../wallet/preload.rs"]
mod preload;
mod proxies;
mod races;
mod rates;
mod readiness;
mod relay;
mod reserve_confirmed;
mod reserve_copies;
mod reserve_drawn;
mod reserve_files;
mod reserve_links;
mod reserve_lost;
mod reserve_restored;
mod restart;
mod sealing;
mod servers;
mod setup;
mod shell;
mod shortfall;
mod silent;
mod spent_fees;
mod staged;
mod strangers;
mod theft;
mod versions;
mod waiting;
