//! Holds a process to so many cores, by stopping it whenever it has used more than its share.
//!
//! A control group would do the same, but takes root, and the two versions differ.

use std::{
    os::fd::OwnedFd,
    sync::{
        Arc,
        atomic::{AtomicU64, Ordering::Relaxed},
        mpsc::{self, Receiver, RecvTimeoutError, Sender},
    },
    thread::{self, JoinHandle},
    time::Instant,
};

use anyhow::{Context, Result};
use rustix::process::{Pid, PidfdFlags, Signal, pidfd_open, pidfd_send_signal};

use super::meter::cpu_s;
use crate::bench::limits::{THROTTLE_BURST_S, THROTTLE_TICK};

/// Dropping it lets the process run freely.
#[derive(Default)]
pub struct Throttle {
    limit: Option<(Pid, f64)>,
    /// The thread ends when the sender is dropped.
    thread: Option<(Sender<()>, JoinHandle<()>)>,
    stops: Arc<AtomicU64>,
}

/// The CPU time that a process may still use.
struct Allowance {
    cores: f64,
    left_s: f64,
}

impl Throttle {
    /// Takes a process and its cores in place of the last, which gets no signal once this returns.
    pub fn set(&mut self, limit: Option<(Pid, f64)>) -> Result<()> {
        if limit == self.limit {
            return Ok(());
        }
        self.release();
        if let Some((pid, cores)) = limit {
            // Unlike its id, this cannot come to stand for another process.
            let process = pidfd_open(pid, PidfdFlags::empty()).context("cannot limit its cores")?;
            let ((sender, end), stops) = (mpsc::channel(), self.stops.clone());
            let hold = move || hold(pid, &process, cores, &end, &stops);
            self.thread =
                Some((sender, thread::Builder::new().name("throttle".into()).spawn(hold)?));
        }
        self.limit = limit;
        Ok(())
    }

    /// How often it has stopped a process.
    pub fn stops(&self) -> u64 {
        self.stops.load(Relaxed)
    }

    fn release(&mut self) {
        if let Some((sender, thread)) = self.thread.take() {
            drop(sender);
            _ = thread.join();
        }
    }
}

impl Drop for Throttle {
    fn drop(&mut self) {
        self.release();
    }
}

impl Allowance {
    /// Returns whether the process has used too much.
    fn spend(&mut self, used_s: f64, elapsed_s: f64) -> bool {
        let most_s = THROTTLE_BURST_S * self.cores.max(1.0);
        self.left_s = (self.left_s + self.cores * elapsed_s - used_s).min(most_s);
        self.left_s < 0.0
    }
}

/// Signals fail only if the process has ended, which its owner notices.
fn hold(pid: Pid, process: &OwnedFd, cores: f64, end: &Receiver<()>, stops: &AtomicU64) {
    let read = || Some((cpu_s(pid.as_raw_pid().cast_unsigned())?, Instant::now()));
    let (mut allowance, mut is_stopped) = (Allowance { cores, left_s: 0.0 }, false);
    let Some(mut last) = read() else { return };
    while end.recv_timeout(THROTTLE_TICK) == Err(RecvTimeoutError::Timeout) {
        let Some(now) = read() else { continue };
        let is_over = allowance.spend(now.0 - last.0, (now.1 - last.1).as_secs_f64());
        if is_over != is_stopped {
            _ = pidfd_send_signal(process, if is_over { Signal::STOP } else { Signal::CONT });
            stops.fetch_add(is_over.into(), Relaxed);
        }
        (last, is_stopped) = (now, is_over);
    }
    if is_stopped {
        _ = pidfd_send_signal(process, Signal::CONT);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// The cores that a process gets over 100 s, if it is idle for as long before and then wants so many.
    fn cores_used(cores: f64, wanted: f64) -> f64 {
        let mut allowance = Allowance { cores, left_s: 0.0 };
        let (mut is_stopped, mut all_s) = (allowance.spend(0.0, 100.0), 0.0);
        for _ in 0..50_000 {
            let used_s = if is_stopped { 0.0 } else { wanted * 0.002 };
            is_stopped = allowance.spend(used_s, 0.002);
            all_s += used_s;
        }
        all_s / 100.0
    }

    #[test]
    fn a_process_gets_what_it_wants_up_to_its_cores_and_saves_up_next_to_nothing() {
        for (cores, wanted, gets) in [(0.1, 8.0, 0.1), (2.5, 8.0, 2.5), (1.0, 0.7, 0.7)] {
            assert!((cores_used(cores, wanted) - gets).abs() < 0.001, "{cores} of {wanted}");
        }
    }
}
