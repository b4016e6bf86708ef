//! Each attacker against a federation of production guardians and clients, in simulated time.
//!
//! Every test checks that the attacker really did its deeds, that members were served with valid
//! notes all the while, and that exactly the guardians who signed something false are convicted.

#![allow(clippy::unwrap_used, reason = "these are tests")]

mod alone;
mod checkpoints;
mod closed;
mod disks;
mod floods;
mod handover;
mod hoard;
mod last_copy;
mod leaders;
mod leaver;
mod leaving;
mod member;
mod notices;
mod pairs;
mod payouts;
mod readiness;
mod returning;
mod rows;
mod seats;
mod slow_network;
mod strangers;
mod thaw;
mod window;
mod work;
mod workers;
mod world;
