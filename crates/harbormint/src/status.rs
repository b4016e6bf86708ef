//! `harbormint status`: the dashboard, in a terminal.

use std::{
    io::{self, Write},
    net::ToSocketAddrs,
    path::PathBuf,
    process::ExitCode,
};

use anyhow::{Context, Result, bail};
use clap::Args;
use harbormint_guardian::Totals;
use harbormint_guardian_server::dashboard::{
    Backing, Charge, Headroom, Health, OVERVIEW_PATH, Overview, Peer, PeerState, Sample, Verdict,
    Worker, in_unit, local_passwords,
};
use harbormint_protocol::GuardianId;
use harbormint_runtime::{LinkReport, Transport};
use percent_encoding::{AsciiSet, CONTROLS, percent_encode};
use reqwest::Url;

use crate::{
    files,
    operator::harmless,
    pages::{self, Refused},
    setup::roster::NAME_CHARS_MAX,
};

/// Show how a guardian and its peers are doing. It exits with 1 if it or the mint does not serve.
#[derive(Args)]
pub struct Command {
    /// The guardian's HTTP address.
    #[arg(default_value = "http://localhost:7402", value_parser = pages::UrlParser)]
    url: Url,

    /// A file with the dashboard's password, if its operator has set one.
    // Off, like the guardian's `--dashboard-password-file`, which says what it gains. Give it if
    // the guardian has one. See journal/dashboard.md.
    #[arg(long, env = "HARBORMINT_DASHBOARD_PASSWORD_FILE", value_name = "FILE")]
    password_file: Option<PathBuf>,

    /// Print only a link that opens the dashboard in a browser. It holds the password.
    #[arg(long, conflicts_with = "json")]
    link: bool,

    /// Print JSON.
    #[arg(long)]
    json: bool,
}

/// `Url` escapes all else, but takes a `%` for the start of an escape.
const ESCAPED: &AsciiSet = &CONTROLS.add(b'%');
const CHART_SAMPLES: usize = 40;

impl Command {
    pub fn run(self) -> Result<ExitCode> {
        let (overview, password) = self
            .fetch()
            .with_context(|| format!("cannot ask {}", pages::without_login(&self.url)))?;
        let mut out = io::stdout().lock();
        if self.link {
            let mut link = self.url;
            if let Some(password) = password.map(|it| percent_encode(&it, ESCAPED).to_string()) {
                _ = (link.set_username("operator"), link.set_password(Some(&password)));
            }
            writeln!(out, "{link}")?;
            return Ok(ExitCode::SUCCESS);
        }
        if self.json {
            writeln!(out, "{}", serde_json::to_string(&overview)?)?;
        } else {
            let lines = [describe(&overview), unresolved(&overview)].concat();
            lines.iter().try_for_each(|line| writeln!(out, "{}", harmless(line)))?;
        }
        Ok(if overview.health == Health::Failing { ExitCode::FAILURE } else { ExitCode::SUCCESS })
    }

    /// Also returns the password that it took, unless that is the URL's own.
    fn fetch(&self) -> Result<(Overview, Option<Vec<u8>>)> {
        let ask = |password: Option<Vec<u8>>| match pages::get(
            self.url.as_str(),
            OVERVIEW_PATH,
            password.as_deref(),
        ) {
            Err(error) if matches!(error.downcast_ref(), Some(Refused(401, _))) => None,
            answer => Some(answer.map(|overview| (overview, password))),
        };
        let given = self.password_file.as_deref().map(files::read).transpose()?;
        let given = given.map(|it| it.trim_ascii_end().to_vec());
        // The first call has the guardian make its secret, if that is missing.
        let local = || self.local_passwords().into_iter().find_map(|it| ask(Some(it.into())));
        ask(given).or_else(local).unwrap_or_else(|| {
            bail!(
                "give its password with --password-file. If none is set, ask at localhost, as root \
                 or as the guardian's user"
            )
        })
    }

    /// They never leave this machine.
    fn local_passwords(&self) -> Vec<String> {
        let addresses = self.url.socket_addrs(|| None).unwrap_or_default();
        let is_local = addresses.iter().all(|it| it.ip().is_loopback());
        addresses.first().filter(|_| is_local).map_or(Vec::new(), |it| local_passwords(it.port()))
    }
}

fn describe(overview: &Overview) -> Vec<String> {
    let Overview { mint, me, status, history, .. } = overview;
    let mut lines = vec![
        format!("{}, as seen by {}", short(mint), name(overview, *me)),
        overview.headline.clone(),
        String::new(),
    ];
    lines.extend(roster(overview));
    for Charge { guardian, deed, .. } in &overview.charges {
        lines.push(format!("  proof: {} {deed}.", name(overview, *guardian)));
    }

    lines.extend(overview.warnings.iter().map(|it| format!("  warning: {it}.")));

    lines.extend(overview.amendments.iter().map(|it| format!("  pending: {it}")));
    lines.extend(overview.workers_advice.iter().map(|it| format!("  warning: {it}")));

    let money = |sum| in_unit(overview.unit.as_ref(), sum);
    let [outstanding, unpaid] = [Totals::from(status).outstanding, status.unpaid_amount].map(money);
    let recent = &history[history.len().saturating_sub(CHART_SAMPLES)..];
    let chart = |unit, value| chart(recent, unit, value);
    let facts = [
        (
            "notes",
            format!("{outstanding} outstanding, {} payouts under way for {unpaid}", status.unpaid),
        ),
        ("reserve", reserve(overview, money)),
        ("requests", chart("a second", |sample| Some(sample.decided_per_s))),
        ("turned away", chart("a second", |sample| Some(sample.turned_away_per_s))),
        ("time to order", chart("ms", |sample| sample.order_mean_ms)),
        ("workers", overview.workers.iter().map(worker).collect::<Vec<_>>().join("; ")),
        ("disk", disk(overview)),
        ("memory", memory(overview.headroom)),
        ("ledger", format!("position {}, block {}", status.mark.position, status.height)),
        ("epoch", format!("{}, certified up to {}", status.epoch, status.certified_epoch)),
        ("fingerprint", overview.fingerprint.to_string()),
        ("version", versions(overview)),
    ];
    lines.push(String::new());
    lines.extend(facts.map(|(label, fact)| format!("  {label:<14} {fact}")));
    lines.push(String::new());
    lines.extend(links(overview));
    lines
}

fn links(Overview { guardians, client_links, me, .. }: &Overview) -> impl Iterator<Item = String> {
    let peers = guardians.iter().enumerate().filter(|(number, _)| *number != me.index());
    let peers = peers.map(|(number, peer)| {
        let [votes, bulk] = [peer.votes_link, peer.bulk_link].map(link);
        format!("  link to {number:<6} votes: {votes:<28} batches: {bulk}")
    });
    let client = |(address, report): &(_, _)| {
        format!("  {:<14} {address}: {}", "link from", link(Some(*report)))
    };
    peers.chain(client_links.iter().map(client))
}

/// Names are looked up here, which is usually the guardian's machine.
fn unresolved(overview: &Overview) -> Vec<String> {
    let down = overview.guardians.iter().filter(|peer| peer.state == PeerState::Down);
    let warning = |Peer { address, .. }: &Peer| {
        let error = address.to_socket_addrs().err().filter(|_| !address.is_empty())?;
        Some(format!("  warning: this machine cannot look up {address}: {error}."))
    };
    down.filter_map(warning).collect()
}

fn link(report: Option<LinkReport>) -> String {
    let Some(LinkReport { transport, round_trip_ms, lost_per_million }) = report else {
        return "none".into();
    };
    let transport = match transport {
        Transport::Tcp => "TCP",
        Transport::Quic => "QUIC",
    };
    format!("{transport}, {round_trip_ms} ms, {:.2}% lost", lost_per_million as f64 / 1e4)
}

/// The name comes last, so that it cannot pass for another column.
fn roster(Overview { guardians, status, .. }: &Overview) -> impl Iterator<Item = String> {
    (0..=u8::MAX).map(GuardianId).zip(guardians).map(|(id, peer)| {
        let state = match peer.state {
            PeerState::Up => "up",
            PeerState::Lagging => "lagging",
            PeerState::Unready => "unready",
            PeerState::Recovering => "recovering",
            PeerState::Down => "down",
        };
        let lag = match (peer.lag_blocks, peer.silent_ms) {
            (Some(blocks), _) => format!("{blocks} blocks behind"),
            (None, Some(ms)) => format!("silent for {} s", ms / 1000),
            (None, None) => "not heard yet".into(),
        };
        let leads = if status.leader == Some(id) && peer.state.votes() { "leads" } else { "" };
        let mark = if peer.muted { "MUTED" } else { leads };
        let mark = if status.convicted.contains(&id) { "CONVICTED" } else { mark };
        format!("  {id:>2}  {state:<10}  {lag:<20}  {mark:<9}  {}", short(&peer.name))
    })
}

fn disk(Overview { headroom, disk_days_left, .. }: &Overview) -> String {
    let forecast = disk_days_left.map(|days| format!(", full in {days} days at this rate"));
    let [free, all] = [headroom.disk_free_bytes, headroom.disk_bytes].map(gigabytes);
    format!("{free} of {all} free{}", forecast.unwrap_or_default())
}

fn memory(Headroom { memory_used_percent, memory_bytes, .. }: Headroom) -> String {
    let used = memory_used_percent.map(|used| format!("{used}% of {}", gigabytes(memory_bytes)));
    used.unwrap_or("not known".into())
}

fn gigabytes(bytes: Option<u64>) -> String {
    bytes.map_or("? GB".into(), |bytes| format!("{:.1} GB", bytes as f64 / 1e9))
}

/// This guardian's, those of the others that differ, and what is staged.
fn versions(Overview { version, guardians, .. }: &Overview) -> String {
    let others =
        guardians.iter().enumerate().filter(|(_, it)| it.version.as_ref() != Some(version));
    let running = others.fold(version.clone(), |text, (number, peer)| {
        format!("{text}; no. {number}: {}", peer.version.as_deref().unwrap_or("not known"))
    });
    let staged =
        guardians.iter().enumerate().filter_map(|(number, it)| Some((number, it.staged.as_ref()?)));
    staged
        .fold(running, |text, (number, staged)| format!("{text}; no. {number} has staged {staged}"))
}

fn worker(Worker { name, cores, busy_percent, late }: &Worker) -> String {
    let name = name.as_deref().map_or_else(|| "this guardian".into(), short);
    format!("{name}: {busy_percent}% of {cores} cores{}", if *late { ", LATE" } else { "" })
}

fn reserve(overview: &Overview, money: impl Fn(u128) -> String) -> String {
    let Some(Backing { balance, verdict, age_ms }) = overview.backing else {
        let trouble =
            if overview.lacks_account { "has no account for this mint" } else { "does not answer" };
        return trouble.into();
    };
    let verdict = match verdict {
        Verdict::Unknown => "cannot tell yet".into(),
        Verdict::Backed(owed) => format!("fully backed, with {} owed", money(owed)),
        Verdict::Within(gap) => {
            format!("backed to within {}, which is on its way or not checked yet", money(gap))
        }
        Verdict::Doubtful => "too little for the payouts that wait".into(),
        Verdict::Short(by) => format!("short by {}", money(by)),
    };
    format!("holds {}: {verdict} (as of {} s ago)", money(balance.into()), age_ms / 1000)
}

/// A bar for each second, and their mean.
fn chart(samples: &[Sample], unit: &str, value: fn(&Sample) -> Option<u64>) -> String {
    const BARS: [char; 8] = ['▁', '▂', '▃', '▄', '▅', '▆', '▇', '█'];
    let values = || samples.iter().map(|sample| value(sample).map(u128::from));
    let Some(greatest) = values().flatten().max() else { return "nothing lately".into() };
    let bar = |value: u128| BARS[(value * 7).div_ceil(greatest.max(1)) as usize];
    let bars: String = values().map(|value| value.map_or(' ', bar)).collect();
    let mean = values().flatten().sum::<u128>() / values().flatten().count() as u128;
    format!("{bars}  mean {mean}, up to {greatest} {unit}")
}

fn name(overview: &Overview, id: GuardianId) -> String {
    overview.guardians.get(id.index()).map_or_else(|| id.to_string(), |peer| short(&peer.name))
}

fn short(name: &str) -> String {
    name.chars().take(NAME_CHARS_MAX).collect()
}

#[cfg(test)]
mod fuzz {
    use harbormint_fuzz::Target;

    use super::*;

    #[test]
    fn overviews() {
        let seed = r#"{"mint":"a","fingerprint":"HASH","version":"1","me":0,"quorum":3,"health":"well",
            "headline":"b","status":{"phase":"live","lost_disk":false,
            "readiness":{"obstacle":"not_ordered","outage":null,
            "census":{"guardians":4,"heard":4,"voting":4,"ready":3,"quorum":3}},
            "mark":{"position":1,"head":"HASH"},"height":1,
            "epoch":1,"certified_epoch":1,"leader":0,"deposited":5,"redeemed":1,"fees":0,
            "outstanding":{"0011223344556677":4},"closed":[],"credits":1,"unpaid":0,"unpaid_amount":0,
            "settled":"HASH","convicted":[1]},
            "guardians":[{"name":"c","state":"up","lag_blocks":1,"silent_ms":2,"muted":true,
            "bulk_link":{"transport":"quic","round_trip_ms":80,"lost_per_million":9}}],
            "backing":{"balance":4,"verdict":{"backed":4},"age_ms":2},
            "headroom":{"disk_free_bytes":1,"memory_used_percent":99},
            "charges":[{"guardian":1,"offence":"d","deed":"e"}],
            "history":[{"decided_per_s":9,"turned_away_per_s":0,"order_mean_ms":7}]}"#;
        let target = Target::new("overview", [seed.replace("HASH", &"01".repeat(32))]).text();
        target.run(|bytes| serde_json::from_slice(bytes).ok(), |it| drop(describe(&it)));
    }
}
