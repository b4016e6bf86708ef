//! What a process has used, by the kernel's account in `/proc` and by its own metrics.

use std::{
    collections::BTreeMap,
    fs::{self, File},
    io::{BufRead, BufReader},
    path::Path,
};

use procfs::{process::Process, ticks_per_second};

use crate::bench::{
    Part,
    results::{Bytes, Usage},
};

/// Adds up one part's usage over its restarts.
pub struct Meter {
    usage: Usage,
    /// The last reading of the process that runs now.
    cpu_s: f64,
    stage_cpu_s: BTreeMap<String, f64>,
    bytes: Bytes,
    page_reads: f64,
    disk_read_bytes: f64,
    verifications: f64,
    /// Whether a reading that counted found no metrics. The next one then counts in its place.
    is_reading_owed: bool,
    /// The last reading of its host's link, which outlasts a restart.
    link_bytes: Bytes,
}

impl Meter {
    pub fn new(part: Part) -> Self {
        let (cpu_s, stage_cpu_s, bytes, link_bytes, page_reads, disk_read_bytes) =
            Default::default();
        Self {
            usage: Usage::none(part),
            cpu_s,
            stage_cpu_s,
            bytes,
            page_reads,
            disk_read_bytes,
            verifications: 0.0,
            is_reading_owed: false,
            link_bytes,
        }
    }

    /// Takes a reading. What was used since the last one is kept only if it `counts`.
    pub fn read(&mut self, pid: u32, metrics: Option<&str>, counts: bool) {
        let advance = |last: &mut f64, now: f64| {
            let used = now - std::mem::replace(last, now);
            if counts { used } else { 0.0 }
        };
        if let Some(cpu_s) = cpu_s(pid) {
            self.usage.cpu_s += advance(&mut self.cpu_s, cpu_s);
        }
        for (stage, cpu_s) in metrics.unwrap_or_default().lines().filter_map(stage_cpu_s) {
            let used = advance(self.stage_cpu_s.entry(stage.into()).or_default(), cpu_s);
            *self.usage.stage_cpu_s.entry(stage.into()).or_default() += used;
        }
        if let Some(bytes) = metrics.and_then(bytes) {
            self.usage.bytes.advance(&mut self.bytes, bytes, counts);
        }
        if let Some(reads) = metrics.and_then(|it| value(it, "harbormint_page_reads_total ")) {
            self.usage.page_reads += advance(&mut self.page_reads, reads);
        }
        let counts = counts || self.is_reading_owed;
        self.is_reading_owed = counts && metrics.is_none();
        if let Some(now) = metrics.map(verifications) {
            let last = std::mem::replace(&mut self.verifications, now);
            self.usage.verifications += if counts { now - last } else { 0.0 };
        }
        let io = fs::read_to_string(format!("/proc/{pid}/io")).unwrap_or_default();
        if let Some(bytes) = value(&io, "read_bytes: ") {
            self.usage.disk_read_bytes += advance(&mut self.disk_read_bytes, bytes);
        }
        self.usage.rss_mb = self.usage.rss_mb.max(peak_rss_mb(pid).unwrap_or(0.0));
        let open_files = fs::read_dir(format!("/proc/{pid}/fd")).map_or(0, Iterator::count);
        self.usage.open_files = self.usage.open_files.max(open_files);
    }

    /// The same, of what has crossed its host's link.
    pub fn read_link(&mut self, bytes: Bytes, counts: bool) {
        self.usage.link_bytes.get_or_insert_default().advance(&mut self.link_bytes, bytes, counts);
    }

    /// The next reading is of a new process.
    pub fn restart(&mut self) {
        (self.cpu_s, self.stage_cpu_s, self.bytes) = Default::default();
        (self.page_reads, self.disk_read_bytes) = Default::default();
        (self.verifications, self.is_reading_owed) = Default::default();
    }

    pub fn usage(&self, log: &Path) -> Usage {
        Usage { curve: curve(log), ..self.usage.clone() }
    }
}

/// The CPU time that a process has used, user and system.
pub fn cpu_s(pid: u32) -> Option<f64> {
    let stat = Process::new(pid.cast_signed()).ok()?.stat().ok()?;
    Some((stat.utime + stat.stime) as f64 / ticks_per_second() as f64)
}

fn peak_rss_mb(pid: u32) -> Option<f64> {
    let kib = Process::new(pid.cast_signed()).ok()?.status().ok()?.vmhwm?;
    Some(kib as f64 * 1024.0 / 1e6)
}

/// What the process has written to and read from its connections with guardians and their clients.
fn bytes(metrics: &str) -> Option<Bytes> {
    Some(Bytes {
        sent: value(metrics, "runtime_outbound_bandwidth_total ")?,
        received: value(metrics, "runtime_inbound_bandwidth_total ")?,
    })
}

/// A guardian verifies what it admits to its own lane, and some of the other lanes.
fn verifications(metrics: &str) -> f64 {
    let count = |fate| value(metrics, &format!("harbormint_requests_total{{fate=\"{fate}\"}} "));
    ["admitted", "verified"].into_iter().filter_map::<f64, _>(count).sum()
}

fn value<T: std::str::FromStr>(lines: &str, name: &str) -> Option<T> {
    lines.lines().find_map(|line| line.strip_prefix(name)?.parse().ok())
}

/// The curve back end that a guardian named when it started.
fn curve(log: &Path) -> Option<String> {
    let mut lines = BufReader::new(File::open(log).ok()?).lines().map_while(Result::ok);
    lines.find_map(|line| Some(line.split_once(" curve=\"")?.1.split_once('"')?.0.into()))
}

/// Reads a line like `harbormint_stage_cpu_seconds_total{stage="sign"} 1.5`.
fn stage_cpu_s(line: &str) -> Option<(&str, f64)> {
    let (name, rest) = line.split_once("{stage=\"")?;
    let (stage, value) = rest.split_once("\"} ")?;
    name.contains("cpu_seconds").then_some((stage, value.parse().ok()?))
}

#[cfg(all(test, target_os = "linux"))]
mod tests {
    use super::*;

    #[test]
    fn only_what_is_used_while_it_counts_is_kept() {
        let (mut meter, pid) = (Meter::new(Part::Reserve), std::process::id());
        let metrics = |cpu_s| format!("stage_cpu_seconds_total{{stage=\"sign\"}} {cpu_s}\n");
        let spin = || {
            let before = cpu_s(pid).unwrap();
            while cpu_s(pid).unwrap() == before {}
        };
        spin();
        meter.read(pid, Some(&metrics(5)), false);
        assert_eq!(meter.usage.cpu_s, 0.0);
        spin();
        meter.read(pid, Some(&metrics(7)), true);
        assert!(meter.usage.cpu_s > 0.0 && meter.usage.rss_mb > 1.0);
        meter.restart();
        meter.read(pid, Some(&metrics(1)), true);
        assert_eq!(meter.usage.stage_cpu_s["sign"], 3.0);
    }

    #[test]
    fn verifications_are_not_lost_with_a_guardian_that_is_silent_when_the_measuring_ends() {
        let (mut meter, pid) = (Meter::new(Part::Reserve), std::process::id());
        let line = |fate, count| format!("harbormint_requests_total{{fate=\"{fate}\"}} {count}\n");
        let metrics = |n| line("admitted", n) + &line("verified", 4 * n) + &line("deferred", n);
        meter.read(pid, Some(&metrics(1)), false);
        meter.read(pid, None, true);
        meter.read(pid, Some(&metrics(3)), false);
        meter.read(pid, Some(&metrics(9)), false);
        assert_eq!(meter.usage.verifications, 10.0);
    }
}
