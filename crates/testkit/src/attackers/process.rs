//! A cheat as a process.
//!
//! Its orders are a file, so they can change while it is frozen or dead and hold when it is back.
//! Its deeds are among its metrics.

use std::{
    convert::Infallible,
    fs, io,
    net::{Ipv4Addr, TcpListener},
    path::{Path, PathBuf},
    thread,
    time::Duration,
};

use anyhow::Result;
use harbormint_guardian::Config;

use super::{Orders, Switches, run};

const POLL_INTERVAL: Duration = Duration::from_millis(20);

/// Runs a guardian on this thread that does as the file `orders` says. With no file, it is honest.
pub fn serve(config: Config, orders: PathBuf) -> Result<Infallible> {
    let switches = Switches::default();
    switches.obey(read_orders(&orders)?);
    let follower = switches.clone();
    thread::spawn(move || {
        loop {
            thread::sleep(POLL_INTERVAL);
            follower.obey(read_orders(&orders).expect("the orders stay readable"));
        }
    });
    Ok(config.serve_with(async |context, setup| {
        let free = TcpListener::bind((Ipv4Addr::LOCALHOST, 0)).and_then(|port| port.local_addr());
        run(context, setup, switches, free.expect("a port is free")).await
    })?)
}

/// Replaces the file of orders, in one step.
pub fn write_orders(path: &Path, orders: &Orders) -> Result<()> {
    let draft = path.with_extension("draft");
    fs::write(&draft, serde_json::to_vec(orders)?)?;
    Ok(fs::rename(draft, path)?)
}

fn read_orders(path: &Path) -> Result<Orders> {
    match fs::read(path) {
        Err(error) if error.kind() == io::ErrorKind::NotFound => Ok(Orders::new()),
        bytes => Ok(serde_json::from_slice(&bytes?)?),
    }
}
