//! What the network carries when every host sends to every other over TCP, and what that costs.
//!
//! `cargo run --release -p harbormint-wan --example calibrate -- --help`

use std::{
    fs,
    io::{Read, Write},
    net::{TcpListener, TcpStream, UdpSocket},
    sync::atomic::{AtomicUsize, Ordering::Relaxed},
    thread,
    time::{Duration, Instant},
};

use anyhow::Result;
use clap::Parser;
use harbormint_wan::{Conditions, Wan, address, claim_rights};

#[derive(Clone, Copy, Debug, Parser)]
struct Options {
    #[arg(long, default_value_t = 7)]
    hosts: usize,
    #[arg(long, default_value_t = 80.0)]
    round_trip_ms: f64,
    #[arg(long, default_value_t = 0.0)]
    loss_percent: f64,
    #[arg(long)]
    link_mbit_s: Option<f64>,
    /// What each connection offers.
    #[arg(long, default_value_t = f64::INFINITY)]
    flow_mbit_s: f64,
    /// How long to warm up, and then to measure.
    #[arg(long, default_value_t = 5.0)]
    seconds: f64,
}

const PORT: u16 = 7000;
const CHUNK_BYTES: usize = 16 << 10;

static RECEIVED_BYTES: AtomicUsize = AtomicUsize::new(0);

fn main() -> Result<()> {
    let options = Options::parse();
    claim_rights()?;
    let wan = Wan::new(vec![options.link_mbit_s; options.hosts])?;
    let delay = Duration::from_secs_f64(options.round_trip_ms / 2000.0);
    let conditions = Conditions { delay, loss: options.loss_percent / 100.0, ..Default::default() };
    let pairs = (0..options.hosts).flat_map(|from| (0..options.hosts).map(move |to| (from, to)));
    let pairs: Vec<_> = pairs.filter(|(from, to)| from != to).collect();
    pairs.iter().for_each(|&(from, to)| wan.set(from, to, conditions.clone()));
    for &(from, to) in &pairs {
        start_flow(&wan, from, to, options.flow_mbit_s)?;
    }

    thread::sleep(Duration::from_secs_f64(options.seconds));
    let (start, before, cpu_before_s) = (Instant::now(), wan.counts()?, forwarders_cpu_s()?);
    RECEIVED_BYTES.store(0, Relaxed);
    let pings_ms = ping(&wan, options.seconds)?;
    let (seconds, after) = (start.elapsed().as_secs_f64(), wan.counts()?);

    let mbit_s = RECEIVED_BYTES.load(Relaxed) as f64 * 8e-6 / seconds;
    let sent = (after.sent - before.sent) as f64;
    let percent = |after: u64, before: u64| (after - before) as f64 * 100.0 / sent;
    let ping_ms = |fraction| pings_ms[(pings_ms.len() as f64 * fraction) as usize];
    println!("{mbit_s:.0} Mbit/s in all, {:.1} a connection", mbit_s / pairs.len() as f64);
    println!("round trip over UDP: p50 {:.1} ms, p99 {:.1} ms", ping_ms(0.5), ping_ms(0.99));
    println!(
        "{:.0} packets a second: {:.3}% lost, {:.3}% overflowed, {:.3}% late, {:.3}% missed",
        sent / seconds,
        percent(after.lost, before.lost),
        percent(after.overflowed, before.overflowed),
        percent(after.late, before.late),
        percent(after.missed, before.missed),
    );
    println!("forwarding takes {:.2} cores", (forwarders_cpu_s()? - cpu_before_s) / seconds);
    Ok(())
}

fn start_flow(wan: &Wan, from: usize, to: usize, mbit_s: f64) -> Result<()> {
    let target = (address(to, 0), PORT + from as u16);
    let listener = wan.host(to).run(|| Ok(TcpListener::bind(target)?))?;
    thread::spawn(move || -> Result<()> {
        let ((mut stream, _), mut chunk) = (listener.accept()?, [0; CHUNK_BYTES]);
        loop {
            stream.read_exact(&mut chunk)?;
            RECEIVED_BYTES.fetch_add(CHUNK_BYTES, Relaxed);
        }
    });
    let send = move || -> Result<()> {
        let (mut stream, mut due) = (TcpStream::connect(target)?, Instant::now());
        loop {
            stream.write_all(&[0; CHUNK_BYTES])?;
            due += Duration::from_secs_f64(CHUNK_BYTES as f64 * 8e-6 / mbit_s);
            thread::sleep(due.saturating_duration_since(Instant::now()));
        }
    };
    wan.host(from).run(|| Ok(thread::spawn(send))).map(drop)
}

/// The round trips between hosts 0 and 1, in order of length.
fn ping(wan: &Wan, seconds: f64) -> Result<Vec<f64>> {
    let bind = |host| wan.host(host).run(|| Ok(UdpSocket::bind((address(host, 0), PORT))?));
    let (near, far) = (bind(0)?, bind(1)?);
    thread::spawn(move || -> Result<()> {
        let mut stamp = [0; 8];
        loop {
            let (_, caller) = far.recv_from(&mut stamp)?;
            far.send_to(&stamp, caller)?;
        }
    });
    near.set_read_timeout(Some(Duration::from_millis(500)))?;
    let (start, mut pings_ms) = (Instant::now(), Vec::new());
    let now_ms = || start.elapsed().as_secs_f64() * 1000.0;
    while now_ms() < seconds * 1000.0 {
        let mut stamp = now_ms().to_le_bytes();
        near.send_to(&stamp, (address(1, 0), PORT))?;
        if near.recv(&mut stamp).is_ok() {
            pings_ms.push(now_ms() - f64::from_le_bytes(stamp));
        }
    }
    anyhow::ensure!(!pings_ms.is_empty(), "no ping came back");
    pings_ms.sort_by(f64::total_cmp);
    Ok(pings_ms)
}

fn forwarders_cpu_s() -> Result<f64> {
    let mut cpu_ns = 0.0;
    for thread in fs::read_dir("/proc/self/task")? {
        let thread = thread?.path();
        if fs::read_to_string(thread.join("comm")).is_ok_and(|name| name == "wan\n") {
            let times = fs::read_to_string(thread.join("schedstat"))?;
            cpu_ns += times.split(' ').next().unwrap_or_default().parse::<f64>()?;
        }
    }
    Ok(cpu_ns / 1e9)
}
