//! Whole federations on the deterministic runtime. All times here are simulated.

mod chaos;
mod cheats;
mod crashes;
mod failover;
mod floods;
mod guardian;
mod machine;
mod network;
mod rollbacks;
mod rot;
mod steady;
mod stragglers;
mod vouching;
mod window;
mod world;
