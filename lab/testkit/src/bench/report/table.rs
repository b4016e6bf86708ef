//! The report as text.

use std::fmt;

use harbormint_protocol::GuardianId;
use harbormint_wan::Counts;

use super::{Cost, Count, Flood, NEVER, Report, honest, ratio};

impl fmt::Display for Report {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        writeln!(f, "{}, seed {}\n{}\n", self.name, self.seed, self.members.members)?;
        let mut row = |name: &str, value: Option<f64>, decimals, unit: &str| match value {
            Some(_) => writeln!(f, "  {name:<26}{:>12} {unit}", figure(value, decimals)),
            None => Ok(()),
        };
        row("requests sent", self.requests_per_s, 1, "a second")?;
        row("reissues completed", self.reissues_per_s, 1, "a second")?;
        row("notes in", self.notes_in_per_s, 1, "a second")?;
        row("notes out", self.notes_out_per_s, 1, "a second")?;
        row("latency, p50", self.p50_ms, 1, "ms")?;
        row("latency, p99", self.p99_ms, 1, "ms")?;
        row("  in the worst minute", self.minute_p99_ms, 1, "ms")?;
        row("latency, worst", self.max_ms, 1, "ms")?;
        row("other kinds, worst p99", self.other_p99_ms, 1, "ms")?;
        row("longest stall", self.longest_stall_ms, 0, "ms")?;
        let Count { sent, answered, excused } = honest(&self.kinds);
        row("honest requests", Some(sent as f64), 0, "in measured phases")?;
        for (ending, count) in [
            ("  got a final answer", answered),
            ("  only told to try later", excused),
            ("  neither", sent.saturating_sub(answered + excused)),
        ] {
            let percent = figure(ratio(count as f64 * 100.0, sent as f64), 4);
            row(ending, (sent > 0).then_some(count as f64), 0, &format!("({percent}%)"))?;
        }
        row("from lie to proof", self.blame_s, 2, "s")?;
        row("from restart to service", self.rejoin_s, 2, "s")?;
        row("slowdown meanwhile", self.rejoin_slowdown, 2, "times")?;
        row("  in the worst second", self.rejoin_worst_second, 2, "times")?;
        let burst = &self.burst;
        row("in the burst: completed", burst.burst_reissues_per_s, 1, "a second")?;
        row("  of those due", burst.burst_served.map(|part| part * 100.0), 1, "%")?;
        row("  to an answer, p99", burst.burst_answer_p99_ms, 1, "ms")?;
        row("  to \"try later\", p99", burst.burst_refusal_p99_ms, 1, "ms")?;
        row("p99 is back after", burst.recovery_s, 0, "s")?;
        row("busiest guardian's CPU", self.guardian_cpu_us_per_request, 0, "µs a request")?;
        for (stage, us) in &self.stage_cpu_us_per_request {
            row(&format!("  {stage}"), Some(*us), 0, "µs a request")?;
        }
        row("  in all, for each served", self.cost.guardian_cpu_us_per_served, 0, "µs")?;
        row("guardians' verifications", self.cost.verifications_per_request, 2, "for each served")?;
        row("largest guardian's memory", self.guardian_rss_mb, 0, "MB")?;
        for usage in self.processes.iter().filter(|usage| usage.part.guardian().is_some()) {
            row(&format!("  {}", usage.part), Some(usage.rss_mb), 0, "MB")?;
        }
        row("a guardian's page reads", self.guardian_page_reads_per_request, 3, "a request")?;
        row("  from the disk", self.guardian_disk_read_bytes_per_request, 0, "bytes a request")?;
        row("gateways' CPU", self.gateway_cpu_us_per_request, 0, "µs a request")?;
        row("  for each served", self.cost.gateway_cpu_us_per_served, 0, "µs")?;
        row("each gateway's open files", self.gateway_open_files, 0, "at least")?;
        row("generators' CPU", self.cost.generator_cpu_us_per_request, 0, "µs a request")?;
        row("generator's lag, p99", self.generator_lag_p99_ms, 1, "ms")?;
        if let Some(Counts { sent, lost, overflowed, late, missed }) = self.packets {
            row("packets", Some(sent as f64), 0, "in the whole run")?;
            for (fate, count) in [
                ("  lost", lost),
                ("  found a link full", overflowed),
                ("  carried too late", late),
                ("  missed by this machine", missed),
            ] {
                row(fate, ratio(count as f64 * 100.0, sent as f64), 3, "%")?;
            }
        }
        row("spent after the run", Some(self.notes_respent as f64), 0, "new notes")?;
        writeln!(f, "  {:<26}{:>12}", "wrong answers", self.wrong_answers)?;
        writeln!(f, "  {:<26}{:>12}", "liars", list(&self.liars))?;
        write!(f, "{}{}", self.cost, self.members)?;
        write!(f, "{}", self.breakdown)?;
        self.ramp.iter().try_for_each(|ramp| write!(f, "{ramp}"))?;

        writeln!(f, "\n  {:<14}{:>12}{:>12}{:>12}", "", "sent", "answered", "try later")?;
        for (kind, count) in &self.kinds {
            let kind = kind.to_string();
            writeln!(
                f,
                "  {kind:<14}{:>12}{:>12}{:>12}",
                count.sent, count.answered, count.excused
            )?;
        }
        for (index, fault) in self.faults.iter().enumerate() {
            let gap = if index == 0 { "\n" } else { "" };
            let (start_s, end_s, guardians) = (fault.start_s, fault.end_s, list(&fault.guardians));
            writeln!(f, "{gap}  {start_s:6.1} s to {end_s:6.1} s  {} {guardians}", fault.kind)?;
        }
        self.floods.iter().try_for_each(|flood| write!(f, "\n{flood}"))?;
        for (cheat, paid) in &self.flood_payouts {
            writeln!(f, "\n  The reserve paid {paid} of guardian {cheat}'s own redemptions")?;
        }
        for (guardian, deeds) in &self.deeds {
            writeln!(f, "\n  What guardian {guardian} did")?;
            for (attack, deeds) in deeds {
                for (deed, times) in deeds {
                    writeln!(f, "    {:<42}{times:>10}", format!("{attack}: {deed}"))?;
                }
            }
        }
        if let Some(checked) = &self.history {
            writeln!(f)?;
            checked.lines().try_for_each(|line| writeln!(f, "  {line}"))?;
        }

        writeln!(f, "\n{}", if self.passed { "PASSED" } else { "FAILED" })?;
        self.failures.iter().try_for_each(|failure| writeln!(f, "  {failure}"))
    }
}

impl fmt::Display for Cost {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        if let Some(curve) = &self.curve_backend {
            writeln!(f, "  {:<26}{curve:>12}", "curve back end")?;
        }
        for (title, table) in [
            ("bytes for each served", &self.bytes_per_served),
            ("the same, on the link", &self.link_bytes_per_served),
        ] {
            if !table.is_empty() {
                writeln!(f, "\n  {title:<26}{:>12}{:>12}", "sent", "received")?;
            }
            for (part, bytes) in table {
                let [sent, received] = [bytes.sent, bytes.received].map(|it| figure(Some(it), 0));
                writeln!(f, "    {:<24}{sent:>12}{received:>12}", part.to_string())?;
            }
        }
        Ok(())
    }
}

impl fmt::Display for Flood {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let Self { fault, traffic } = self;
        let (sent, seconds) = (traffic.sent, fault.end_s - fault.start_s);
        let per_s = sent as f64 / seconds;
        writeln!(
            f,
            "  {} from {:.1} s sent {sent}, {per_s:.0} a second",
            fault.kind, fault.start_s
        )?;
        if fault.kind.is_by_strangers() {
            let mbit_s = |bytes: u64| bytes as f64 * 8e-6 / seconds;
            let (out, back) = (mbit_s(traffic.sent_bytes), mbit_s(traffic.reply_bytes));
            writeln!(
                f,
                "    {out:.1} Mbit/s, and got {} replies, {back:.1} Mbit/s",
                traffic.replies
            )?;
            writeln!(f, "    {} sessions, {} served", traffic.sessions, traffic.sessions_served)?;
        }
        Ok(())
    }
}

pub fn figure(value: Option<f64>, decimals: usize) -> String {
    match value {
        None => "-".into(),
        Some(NEVER) => "infinite".into(),
        Some(value) => format!("{value:.decimals$}"),
    }
}

pub fn list(guardians: &[GuardianId]) -> String {
    format!("{:?}", guardians.iter().map(|guardian| guardian.0).collect::<Vec<_>>())
}
