//! A network namespace with one TUN device, and the ways into it.

use std::{
    env,
    fs::{self, File},
    net::Ipv4Addr,
    panic::resume_unwind,
    process::Command,
    thread,
};

use anyhow::{Context, Result, ensure};
use commonware_utils::sync::Mutex;
use nix::sched::{CloneFlags, setns, unshare};
use rustix::{
    process::{getegid, geteuid},
    thread::{CapabilitySet, capabilities},
};
use tun_tap::{Iface, Mode};

use crate::link::Link;

pub const MTU: usize = 1500;

pub const REQUIREMENTS: &str = "cannot make a network of real packets, which takes Linux with \
    /dev/net/tun, the program `ip` (Debian's iproute2), and either root or user namespaces";

const DEVICE: &str = "wan";

/// The range that RFC 2544 sets aside for benchmarks.
const PREFIX: [u8; 2] = [198, 18];

/// A host has this many addresses, so that it can stand for several callers.
const ADDRESSES: u8 = 8;

/// Packets that wait in the kernel while the forwarder is busy.
const UNREAD_PACKETS_MAX: usize = 20_000;

/// One machine of the network.
pub struct Host {
    namespace: File,
    pub(crate) device: Iface,
    pub(crate) uplink: Mutex<Link>,
    pub(crate) downlink: Mutex<Link>,
}

/// One of a host's eight addresses. It calls from number 0, unless a socket is bound to another.
pub fn address(host: usize, nth: u8) -> Ipv4Addr {
    assert!(nth < ADDRESSES, "a host has no address number {nth}");
    [PREFIX[0], PREFIX[1], u8::try_from(host).expect("there are few hosts"), 1 + nth].into()
}

/// The host that a packet is for, if it is IPv4 and within our range.
pub fn destination(packet: &[u8]) -> Option<usize> {
    let host = packet.get(16..20)?.strip_prefix(&PREFIX)?[0];
    (packet[0] >> 4 == 4).then_some(host.into())
}

/// Lets this process make hosts. Unless it may already, it becomes root of a new user namespace,
/// which gives it no right to anything outside.
///
/// Linux allows that only while the process has one thread.
pub fn claim_rights() -> Result<()> {
    let needed = CapabilitySet::SYS_ADMIN | CapabilitySet::NET_ADMIN;
    if capabilities(None)?.effective.contains(needed) {
        return Ok(());
    }
    let (user, group) = (geteuid().as_raw(), getegid().as_raw());
    let claim = || {
        unshare(CloneFlags::CLONE_NEWUSER)?;
        fs::write("/proc/self/setgroups", "deny")?;
        fs::write("/proc/self/uid_map", format!("0 {user} 1"))?;
        fs::write("/proc/self/gid_map", format!("0 {group} 1"))
    };
    claim().context("the system refuses a user namespace").context(REQUIREMENTS)
}

impl Host {
    /// Moves this thread to the host, with all sockets, threads and processes that it makes later.
    pub fn enter(&self) -> Result<()> {
        setns(&self.namespace, CloneFlags::CLONE_NEWNET).context("cannot enter a host")
    }

    /// Does `work` on the host. The sockets, threads and processes that it makes stay there.
    pub fn run<T: Send>(&self, work: impl FnOnce() -> Result<T> + Send) -> Result<T> {
        on_new_thread(|| self.enter().and_then(|()| work()))
    }

    pub(crate) fn new(number: usize, link: Link) -> Result<Self> {
        on_new_thread(|| {
            unshare(CloneFlags::CLONE_NEWNET).context("the system refuses a network namespace")?;
            let device = Iface::without_packet_info(DEVICE, Mode::Tun);
            let device = device.context("cannot open /dev/net/tun")?;
            device.set_non_blocking()?;
            ip("link set lo up")?;
            ip(&format!("link set {DEVICE} mtu {MTU} txqueuelen {UNREAD_PACKETS_MAX} up"))?;
            for nth in 0..ADDRESSES {
                ip(&format!("address add {}/32 dev {DEVICE}", address(number, nth)))?;
            }
            // A namespace inherits the machine's default congestion control, so the route names ours.
            set_route(number, "lock cubic")?;
            let namespace = File::open("/proc/thread-self/ns/net")?;
            Ok(Self { namespace, device, uplink: Mutex::new(link), downlink: Mutex::new(link) })
        })
    }

    /// Packets that the kernel dropped because the forwarder did not read them in time.
    pub(crate) fn unread_packets(&self) -> Result<u64> {
        const SENT_AND_DROPPED_COLUMN: usize = 12;
        let table = self.run(|| Ok(fs::read_to_string("/proc/thread-self/net/dev")?))?;
        let row = table.lines().find(|row| row.trim_start().starts_with(DEVICE));
        let count = row.and_then(|row| row.split_whitespace().nth(SENT_AND_DROPPED_COLUMN));
        Ok(count.context("the device has no statistics")?.parse()?)
    }
}

/// With `lock`, a socket that asks for another congestion control is refused, even for root.
pub(crate) fn set_route(host: usize, congestion_control: &str) -> Result<()> {
    let ([a, b], source) = (PREFIX, address(host, 0));
    let route = format!("{a}.{b}.0.0/16 dev {DEVICE} src {source}");
    ip(&format!("route replace {route} congctl {congestion_control}"))
}

pub fn is_udp(packet: &[u8]) -> bool {
    packet.get(9) == Some(&17)
}

/// A namespace belongs to a thread, and without root there is no way back from it.
fn on_new_thread<T: Send>(work: impl FnOnce() -> T + Send) -> T {
    thread::scope(|scope| scope.spawn(work).join().unwrap_or_else(|panic| resume_unwind(panic)))
}

fn ip(arguments: &str) -> Result<()> {
    let mut path = env::var_os("PATH").unwrap_or("/usr/bin".into());
    path.push(":/usr/sbin:/sbin");
    let output = Command::new("ip").env("PATH", path).args(arguments.split(' ')).output();
    let output = output.context("cannot run `ip`")?;
    let complaint = String::from_utf8_lossy(&output.stderr);
    ensure!(output.status.success(), "`ip {arguments}` failed: {}", complaint.trim());
    Ok(())
}
