//! The protocol's checks, tried with honest input and with every kind of cheating we could think of.

#![allow(clippy::unwrap_used, reason = "a test fails by panicking")]

mod amendments;
mod bulletins;
mod certificates;
mod collisions;
mod edges;
mod eras;
mod facts;
mod federation;
mod fees;
mod heads;
mod listings;
mod mint;
mod payments;
mod pin;
mod prices;
mod proofs;
mod requests;
mod rotations;
mod shown;
mod vectors;
