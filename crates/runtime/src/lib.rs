//! The commonware runtime that the programs run on, with a [`monotonic`] clock and a [`Network`] of our own.
//! An [`Overlay`] replaces the clock, the disk or the network of any runtime.
//!
//! It knows nothing of the mint.

mod clock;
mod disk;
mod folder;
mod network;
mod overlay;
mod runner;
mod send_window;

pub use clock::{Monotonic, MonotonicClock, Uptime, monotonic};
pub use commonware_runtime::tokio::Config;
pub use disk::Disk;
pub use network::{Link, LinkReport, Listener, Network, Sink, Stream, Transport, Trust};
pub use overlay::Overlay;
pub use runner::{Context, Runner, without_disk};
pub use send_window::SendWindow;
