//! The protocol's checks, tried with honest input and with every kind of cheating we could think of.

#![allow(clippy::unwrap_used, reason = "a test fails by panicking")]

mod bulletins;
mod certificates;
mod edges;
mod facts;
mod federation;
mod fees;
mod mint;
mod proofs;
mod requests;
mod shown;
mod vectors;
