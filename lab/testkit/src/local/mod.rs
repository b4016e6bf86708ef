//! What tests and benchmarks add to a federation of real processes: dealt keys, guardians that
//! cheat, false clocks and slow disks.

mod cheats;
mod dealer;
mod faketime;
mod programs;
mod slow_disk;

pub use harbormint_devnet::{GATEWAYS_MAX, Layout, Local, Node, Ports};

pub use self::{
    cheats::Cheats,
    dealer::{confirm_folders, dealt, enlist_worker, seeded, write_keys},
    faketime::find_libfaketime,
    programs::{companion, version},
    slow_disk::SlowDisk,
};
pub(crate) use self::{cheats::orders_file, faketime::FakeClocks, slow_disk::find_compiler};
