//! Sessions and peer networks under faults, in simulated time.

#![allow(clippy::unwrap_used)]

mod black_hole;
mod link;
mod peers;
mod policer;
mod session;

use std::net::{Ipv4Addr, SocketAddr};
use std::time::Duration;

use commonware_runtime::Runner as _;
use commonware_runtime::deterministic::{Context, Runner};

fn simulate<F: Future<Output = ()>>(test: impl FnOnce(Context) -> F) {
    Runner::timed(Duration::from_secs(600)).start(test);
}

fn local(port: u16) -> SocketAddr {
    (Ipv4Addr::LOCALHOST, port).into()
}
