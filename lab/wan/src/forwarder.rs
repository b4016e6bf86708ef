//! Carries the packets that one host sends.

use std::{
    collections::VecDeque,
    sync::{
        Arc,
        atomic::{AtomicBool, Ordering::Relaxed},
    },
    thread,
    time::{Duration, Instant},
};

use commonware_utils::sync::Mutex;
use rand::{RngExt, SeedableRng, rngs::SmallRng};
use rustix::{process::setpriority_process, thread::gettid};

use crate::{
    Conditions, Counts, Host,
    host::{MTU, destination, is_udp},
};

/// The pause between two rounds. Waking for each packet would cost more than carrying it.
const TICK: Duration = Duration::from_micros(400);

/// A round takes at most this many packets from each queue, so that none waits long for another.
const ROUND_PACKETS_MAX: usize = 64;

/// What one path holds: 150 MB, or a second of 1.2 Gbit/s.
const PATH_PACKETS_MAX: usize = 100_000;

/// See [`Counts::late`].
const LATE: Duration = Duration::from_millis(10);

const NICENESS: i32 = -10;

pub struct Forwarder {
    hosts: Arc<[Host]>,
    sender: usize,
    /// One to each host.
    paths: Vec<Path>,
    rng: SmallRng,
    pub counts: Counts,
    pub udp_loss: f64,
    pub udp_bytes_max: usize,
}

#[derive(Default)]
struct Path {
    conditions: Conditions,
    /// Each is due when it reaches the receiver's link,
    under_way: VecDeque<Packet>,
    /// and here when it has crossed that.
    arriving: VecDeque<Packet>,
}

struct Packet {
    due: Instant,
    bytes: Box<[u8]>,
    is_late: bool,
}

pub fn run(forwarder: &Mutex<Forwarder>, is_over: &AtomicBool) {
    // Busy servers should not add delay. Only root may outrank them: `late` shows if it mattered.
    _ = setpriority_process(Some(gettid()), NICENESS);
    while !is_over.load(Relaxed) {
        let has_more = forwarder.lock().round(Instant::now());
        if !has_more {
            thread::sleep(TICK);
        }
    }
}

impl Forwarder {
    pub fn new(hosts: Arc<[Host]>, sender: usize) -> Self {
        let paths = hosts.iter().map(|_| Path::default()).collect();
        let rng = SmallRng::seed_from_u64(harbormint_seeds::shifted(sender as u64));
        Self {
            hosts,
            sender,
            paths,
            rng,
            counts: Counts::default(),
            udp_loss: 0.0,
            udp_bytes_max: MTU,
        }
    }

    pub fn set(&mut self, to: usize, conditions: Conditions) {
        self.paths[to].conditions = conditions;
    }

    /// Returns whether work was left over.
    fn round(&mut self, now: Instant) -> bool {
        let mut most = self.collect(now);
        for receiver in 0..self.paths.len() {
            self.arrive(receiver, now);
            most = most.max(self.deliver(receiver, now));
        }
        most == ROUND_PACKETS_MAX
    }

    fn collect(&mut self, now: Instant) -> usize {
        let mut buffer = [0; MTU];
        for count in 0..ROUND_PACKETS_MAX {
            let Ok(len) = self.hosts[self.sender].device.recv(&mut buffer) else { return count };
            self.depart(&buffer[..len], now);
        }
        ROUND_PACKETS_MAX
    }

    fn depart(&mut self, bytes: &[u8], now: Instant) {
        if is_udp(bytes)
            && (bytes.len() > self.udp_bytes_max || self.rng.random_bool(self.udp_loss))
        {
            return;
        }
        let Some(path) = destination(bytes).and_then(|host| self.paths.get_mut(host)) else {
            return;
        };
        let Conditions { delay, jitter, loss, is_out_of_band, ref exposure } = path.conditions;
        let mut left_at = now;
        if !is_out_of_band {
            self.counts.sent += 1;
            match self.hosts[self.sender].uplink.lock().cross(bytes.len(), now) {
                Some(crossed_at) => left_at = crossed_at,
                None => return self.counts.overflowed += 1,
            }
        }
        let is_lost = self.rng.random_bool(loss);
        if let Some(exposure) = exposure {
            if is_lost { &exposure.lost } else { &exposure.passed }.fetch_add(1, Relaxed);
        }
        if is_lost {
            self.counts.lost += 1;
        } else if path.under_way.len() + path.arriving.len() >= PATH_PACKETS_MAX {
            self.counts.missed += 1;
        } else {
            let due = left_at + delay + jitter.mul_f64(self.rng.random());
            path.under_way.push_back(Packet { due, bytes: bytes.into(), is_late: false });
        }
    }

    fn arrive(&mut self, receiver: usize, now: Instant) {
        let Path { conditions, under_way, arriving } = &mut self.paths[receiver];
        while let Some(mut packet) = pop_due(under_way, now) {
            let crossed_at = match conditions.is_out_of_band {
                true => Some(now),
                false => self.hosts[receiver].downlink.lock().cross(packet.bytes.len(), now),
            };
            if let Some(crossed_at) = crossed_at {
                packet.due = crossed_at;
                arriving.push_back(packet);
            } else {
                self.counts.overflowed += 1;
            }
        }
    }

    fn deliver(&mut self, receiver: usize, now: Instant) -> usize {
        for count in 0..ROUND_PACKETS_MAX {
            let Some(packet) = pop_due(&mut self.paths[receiver].arriving, now) else {
                return count;
            };
            match self.hosts[receiver].device.send(&packet.bytes) {
                Ok(_) => self.counts.late += u64::from(packet.is_late),
                Err(_) => self.counts.missed += 1,
            }
        }
        ROUND_PACKETS_MAX
    }
}

fn pop_due(queue: &mut VecDeque<Packet>, now: Instant) -> Option<Packet> {
    let mut packet = queue.pop_front_if(|packet| packet.due <= now)?;
    packet.is_late |= now > packet.due + LATE;
    // Nothing overtakes, so a packet with a shorter delay is not due before the one ahead of it.
    if let Some(next) = queue.front_mut() {
        next.due = next.due.max(packet.due);
    }
    Some(packet)
}
