//! Many machines inside commonware's deterministic runtime.
//!
//! That runtime has one clock and one disk, and can only crash as a whole. Here it supplies the
//! scheduler and the randomness, and each [`Machine`] has its own clock, disk and network card.

mod clock;
mod context;
mod disk;
mod file;
mod link;
mod machine;
mod network;

pub use context::{Bare, Context};
pub use disk::{Disk, DiskFault, Image};
pub use link::SlowLink;
pub use machine::{Machine, Stop, running_machine};
pub use network::{MachineId, Network, Weather};
