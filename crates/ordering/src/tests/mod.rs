//! Whole federations on the deterministic runtime. All times here are simulated.

mod chaos;
mod cheats;
mod crashes;
mod crowding;
mod delays;
mod failover;
mod floods;
mod guardian;
mod halts;
mod lures;
pub(crate) mod machine;
mod marks;
mod narrows;
mod network;
mod overload;
mod quiet;
mod repairs;
mod rollbacks;
mod rot;
mod salvage;
mod steady;
mod storms;
mod stragglers;
mod vouching;
mod waiting;
mod window;
mod world;
