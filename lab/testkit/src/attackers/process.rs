//! A cheat as a process.
//!
//! Its orders are a file, so they can change while it is frozen or dead and hold when it is back.
//! It counts its deeds in a file beside that one, and notes its first lie in another.

use std::{
    convert::Infallible,
    fs, io,
    net::Ipv4Addr,
    path::{Path, PathBuf},
    thread,
    time::{Duration, SystemTime},
};

use anyhow::{Context, Result};
use harbormint_devnet::hold;
use harbormint_guardian_server::Config;
use serde::{Serialize, de::DeserializeOwned};

use super::{Attack, Deeds, Orders, Switches, flood_redemptions::SENT, run};

const POLL_INTERVAL: Duration = Duration::from_millis(20);
const DEEDS_EXTENSION: &str = "deeds";
const FIRST_LIE_EXTENSION: &str = "lied";
const REDEMPTIONS_EXTENSION: &str = "redemptions";

/// Runs a guardian on this thread that does as the file `orders` says. With no file, it is honest.
pub fn serve(config: Config, orders: PathBuf) -> Result<Infallible> {
    let switches = Switches::with_past(read_deeds(&orders)?);
    open_redemptions(&switches, &orders)?;
    switches.obey(read(&orders)?);
    let follower = switches.clone();
    thread::spawn(move || follow(&follower, &orders).expect("the cheat's files stay usable"));
    let held = hold((Ipv4Addr::LOCALHOST, 0).into())?;
    let private = held.local_addr()?.as_socket().context("the socket has no port")?;
    Ok(config.serve_with(async |_, context, setup| {
        run(context, setup, switches.clone(), private).await
    })?)
}

/// Replaces the file of orders.
pub fn write_orders(path: &Path, orders: &Orders) -> Result<()> {
    write(path, orders)
}

/// What the cheat with this file of orders has done, in all its runs, until a moment ago.
pub fn read_deeds(orders: &Path) -> Result<Deeds> {
    read(&orders.with_extension(DEEDS_EXTENSION))
}

/// When the cheat with this file of orders first lied to a client.
pub fn read_first_lie(orders: &Path) -> Result<Option<SystemTime>> {
    read(&orders.with_extension(FIRST_LIE_EXTENSION))
}

/// Where the cheat with this file of orders looks for encoded redemptions to flood with.
pub fn redemptions_file(orders: &Path) -> PathBuf {
    orders.with_extension(REDEMPTIONS_EXTENSION)
}

/// Skips those that the cheat sent before a restart.
fn open_redemptions(switches: &Switches, orders: &Path) -> Result<()> {
    let path = redemptions_file(orders);
    if path.exists() {
        *switches.redemptions.lock() = Some(io::BufReader::new(fs::File::open(path)?));
    }
    let deeds = switches.deeds().remove(&Attack::FloodRedemptions).unwrap_or_default();
    (0..deeds.get(SENT).copied().unwrap_or(0)).for_each(|_| drop(switches.next_redemption()));
    Ok(())
}

fn follow(switches: &Switches, orders: &Path) -> Result<Infallible> {
    let mut written = switches.deeds();
    loop {
        thread::sleep(POLL_INTERVAL);
        switches.obey(read(orders)?);
        let deeds = switches.deeds();
        if deeds != written {
            if let (Some(time), None) = (switches.first_lie.get(), read_first_lie(orders)?) {
                write(&orders.with_extension(FIRST_LIE_EXTENSION), time)?;
            }
            write(&orders.with_extension(DEEDS_EXTENSION), &deeds)?;
            written = deeds;
        }
    }
}

/// In one step, so that no reader sees half of it.
fn write(path: &Path, value: &impl Serialize) -> Result<()> {
    let draft = path.with_added_extension("draft");
    fs::write(&draft, serde_json::to_vec(value)?)?;
    Ok(fs::rename(draft, path)?)
}

fn read<T: Default + DeserializeOwned>(path: &Path) -> Result<T> {
    match fs::read(path) {
        Err(error) if error.kind() == io::ErrorKind::NotFound => Ok(T::default()),
        // A power cut leaves it so. Syncing it could also save what the guardian has failed to sync.
        Ok(bytes) if bytes.is_empty() => Ok(T::default()),
        bytes => Ok(serde_json::from_slice(&bytes?)?),
    }
}
