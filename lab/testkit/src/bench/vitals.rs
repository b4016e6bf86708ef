//! What a machine does with its cores, disk and link in each second, by the kernel's account.

use std::{
    collections::{BTreeMap, BTreeSet},
    fs::File,
    io,
    os::unix::fs::FileExt,
    path::Path,
    process, thread,
    time::Instant,
};

use procfs::{CpuTime, CurrentSI, KernelStats, ProcResult, net, process::all_processes};
use serde::{Deserialize, Serialize};

use super::{Part, clock::Clock};

/// One machine, through the phases of a run.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Vitals {
    pub parts: BTreeSet<Part>,
    pub cores: usize,
    /// A second is missing if the machine stood still, or had not joined yet.
    pub seconds: BTreeMap<usize, Load>,
}

/// The first six are percent of all cores, and add up to 100.
///
/// *Ours* are the benchmark, which generates the load, and the servers that it has started.
#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Load {
    /// Ours, outside the kernel.
    pub computing: f64,
    /// Ours in the kernel, and all interrupts. Most of it is sending and receiving.
    pub kernel: f64,
    /// Other processes, such as a virtual network's tunnel.
    pub others: f64,
    /// Idle while something waits for a disk.
    pub disk_wait: f64,
    /// Taken by the host of a virtual machine.
    pub stolen: f64,
    pub idle: f64,
    /// How many of our threads were ready to run and had no core, on average.
    pub waiting_threads: f64,
    /// On the busiest interface, since a tunnel's bytes cross two.
    pub sent_mbit_s: f64,
    /// Percent of the time in which the busiest disk had work.
    pub disk_busy: f64,
    /// Of one page, written beside the data. The kernel does not time the servers' own fsyncs.
    pub fsync_ms: f64,
}

/// Counters that only grow, by process, thread or device, since those come and go.
#[derive(Default)]
struct Reading {
    at_s: f64,
    cores: usize,
    /// Busy, of that in interrupts, waiting for a disk, stolen, idle.
    ticks: [u64; 5],
    user_ticks: BTreeMap<i32, u64>,
    system_ticks: BTreeMap<i32, u64>,
    waited_ns: BTreeMap<i32, u64>,
    sent_bytes: BTreeMap<String, u64>,
    disk_busy_ms: BTreeMap<String, u64>,
}

impl Vitals {
    /// Returns when so many `seconds` of the run are over. It writes to the file `fsync_probe`.
    pub fn watch(parts: &BTreeSet<Part>, clock: Clock, seconds: usize, fsync_probe: &Path) -> Self {
        let mut vitals = Self { parts: parts.clone(), cores: 0, seconds: BTreeMap::new() };
        let read_at = |second: usize| {
            thread::sleep(clock.until(second as f64));
            Reading::take(clock).ok()
        };
        let mut last = read_at(0);
        while clock.now_s() < seconds as f64 {
            // A slow fsync may outlast its second, which then shares its figures with the next.
            let first = clock.now_s() as usize;
            let fsync_ms = time_fsync(fsync_probe).unwrap_or_default();
            let end = clock.now_s() as usize + 1;
            let now = read_at(end);
            if let Some((last, now)) = last.as_ref().zip(now.as_ref()) {
                let load = Load { fsync_ms, ..now.since(last) };
                vitals.seconds.extend((first..end.min(seconds)).map(|second| (second, load)));
                vitals.cores = now.cores;
            }
            last = now;
        }
        vitals
    }

    /// The mean of the seconds that `count`.
    pub fn mean(&self, count: impl Fn(usize) -> bool) -> Option<Load> {
        let loads: Vec<_> = self.seconds.iter().filter(|it| count(*it.0)).map(|it| it.1).collect();
        let mean = |figure: fn(&Load) -> f64| {
            loads.iter().copied().map(figure).sum::<f64>() / loads.len() as f64
        };
        (!loads.is_empty()).then(|| Load {
            computing: mean(|it| it.computing),
            kernel: mean(|it| it.kernel),
            others: mean(|it| it.others),
            disk_wait: mean(|it| it.disk_wait),
            stolen: mean(|it| it.stolen),
            idle: mean(|it| it.idle),
            waiting_threads: mean(|it| it.waiting_threads),
            sent_mbit_s: mean(|it| it.sent_mbit_s),
            disk_busy: mean(|it| it.disk_busy),
            fsync_ms: mean(|it| it.fsync_ms),
        })
    }
}

impl Load {
    /// Percent of all cores that ran anything.
    pub fn busy(&self) -> f64 {
        self.computing + self.kernel + self.others
    }
}

impl Reading {
    fn take(clock: Clock) -> ProcResult<Self> {
        let KernelStats { total, cpu_time, .. } = KernelStats::current()?;
        let CpuTime { user, nice, system, idle, iowait, irq, softirq, steal, .. } = total;
        let [iowait, irq, softirq, steal] = [iowait, irq, softirq, steal].map(|it| it.unwrap_or(0));
        let disks = procfs::diskstats().unwrap_or_default().into_iter();
        let interfaces = net::dev_status().unwrap_or_default().into_iter();
        let mut reading = Self {
            at_s: clock.now_s(),
            cores: cpu_time.len(),
            ticks: [user + nice + system + irq + softirq, irq + softirq, iowait, steal, idle],
            sent_bytes: interfaces.map(|(name, it)| (name, it.sent_bytes)).collect(),
            disk_busy_ms: disks.map(|it| (it.name, it.time_in_progress)).collect(),
            ..Self::default()
        };
        let benchmark = process::id().cast_signed();
        // Any process or thread may end while it is being read.
        for process in all_processes()?.flatten() {
            let Ok(stat) = process.stat() else { continue };
            if stat.pid == benchmark || stat.ppid == benchmark {
                reading.user_ticks.insert(stat.pid, stat.utime);
                reading.system_ticks.insert(stat.pid, stat.stime);
                let threads = process.tasks().into_iter().flatten().flatten();
                let waits = threads.filter_map(|it| Some((it.tid, it.schedstat().ok()?.run_delay)));
                reading.waited_ns.extend(waits);
            }
        }
        Ok(reading)
    }

    fn since(&self, last: &Self) -> Load {
        let elapsed_s = self.at_s - last.at_s;
        let [busy, interrupts, disk_wait, stolen, idle] =
            std::array::from_fn(|index| self.ticks[index].saturating_sub(last.ticks[index]) as f64);
        let percent = |ticks: f64| ticks * 100.0 / (busy + disk_wait + stolen + idle).max(1.0);
        // Processes are timed exactly and the machine by samples, so ours can exceed the whole.
        let computing = growth(&self.user_ticks, &last.user_ticks).sum::<f64>().min(busy);
        let system: f64 = growth(&self.system_ticks, &last.system_ticks).sum();
        let kernel = (system + interrupts).min(busy - computing);
        let busiest = |now, last| growth::<String>(now, last).fold(0.0, f64::max) / elapsed_s;
        Load {
            computing: percent(computing),
            kernel: percent(kernel),
            others: percent(busy - computing - kernel),
            disk_wait: percent(disk_wait),
            stolen: percent(stolen),
            idle: percent(idle),
            waiting_threads: growth(&self.waited_ns, &last.waited_ns).sum::<f64>()
                / 1e9
                / elapsed_s,
            sent_mbit_s: busiest(&self.sent_bytes, &last.sent_bytes) * 8e-6,
            disk_busy: busiest(&self.disk_busy_ms, &last.disk_busy_ms) / 10.0,
            fsync_ms: 0.0,
        }
    }
}

/// By how much each counter has grown. One that is new began at 0.
fn growth<K: Ord>(now: &BTreeMap<K, u64>, last: &BTreeMap<K, u64>) -> impl Iterator<Item = f64> {
    now.iter().map(|(key, now)| now.saturating_sub(last.get(key).copied().unwrap_or(0)) as f64)
}

fn time_fsync(path: &Path) -> io::Result<f64> {
    let file = File::options().create(true).write(true).truncate(false).open(path)?;
    let began = Instant::now();
    file.write_all_at(&[1; 4096], 0)?;
    file.sync_data()?;
    Ok(began.elapsed().as_secs_f64() * 1e3)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_second_is_shared_out_whole_while_processes_come_and_go() {
        let last = Reading {
            ticks: [1000; 5],
            user_ticks: [(1, 500), (2, 900)].into(),
            waited_ns: [(1, 7_000_000_000)].into(),
            sent_bytes: [("tunnel".into(), 10), ("wire".into(), 10)].into(),
            ..Reading::default()
        };
        let mut now = Reading {
            at_s: 2.0,
            cores: 2,
            ticks: [1240, 1020, 1004, 1036, 1120],
            user_ticks: [(1, 600), (3, 60)].into(),
            system_ticks: [(1, 40)].into(),
            waited_ns: [(1, 9_000_000_000), (3, 1_000_000_000)].into(),
            sent_bytes: [("tunnel".into(), 900_010), ("wire".into(), 1_000_010)].into(),
            disk_busy_ms: [("a".into(), 500), ("b".into(), 20)].into(),
        };
        let expected = Load {
            computing: 40.0,
            kernel: 15.0,
            others: 5.0,
            disk_wait: 1.0,
            stolen: 9.0,
            idle: 30.0,
            waiting_threads: 1.5,
            sent_mbit_s: 4.0,
            disk_busy: 25.0,
            fsync_ms: 0.0,
        };
        assert_eq!(now.since(&last), expected);

        now.user_ticks.insert(4, 70);
        assert_eq!(
            now.since(&last),
            Load { computing: 57.5, kernel: 2.5, others: 0.0, ..expected }
        );
    }
}
