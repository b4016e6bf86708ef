//! All that the page and `harbormint status` show. It is judged here, so that the two agree.

use std::{net::SocketAddr, time::SystemTime};

use harbormint_ordering::Heard;
use harbormint_protocol::{Amount, Digest, Federation, GuardianId, Unit};
use harbormint_runtime::LinkReport;
use serde::{Deserialize, Serialize};

use super::{Backing, Headroom, Verdict, Worker};
use harbormint_guardian::{
    Census, Phase, Status, Wait,
    limits::{PEER_LAG_BLOCKS_MAX, PEER_SILENCE_MAX},
};

const NO_ACCOUNT: &str = "The reserve has not opened an account for this mint: its keeper must \
    run `harbormint setup open`, or start it with the federation file as `--mint`.";

/// The federation as one guardian sees it. Others chose the names: never take them for markup.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Overview {
    /// The mint's name.
    pub mint: String,
    /// What its money is. Every amount here counts the smallest part of that.
    pub unit: Option<Unit>,
    /// Of the federation file.
    pub fingerprint: Digest,
    /// The program's version.
    pub version: String,
    /// Whose view this is.
    pub me: GuardianId,
    /// How many guardians make a quorum.
    pub quorum: usize,
    /// The worst that there is to say,
    pub health: Health,
    /// and the same in a sentence.
    pub headline: String,
    /// This guardian's ledger.
    pub status: Status,
    /// The whole roster.
    pub guardians: Vec<Peer>,
    /// The connections of workers, of listed gateways, and of clients that have brought an accepted request.
    #[serde(default)]
    pub client_links: Vec<(SocketAddr, LinkReport)>,
    /// What the reserve last said, unless it does not answer.
    pub backing: Option<Backing>,
    /// Whether the reserve says that it has no account for this mint.
    #[serde(default)]
    pub lacks_account: bool,
    /// What its machine has left.
    pub headroom: Headroom,
    /// When the disk will be full, at the rate of the last day.
    pub disk_days_left: Option<u64>,
    /// What is running out.
    #[serde(default)]
    pub warnings: Vec<String>,
    /// Its own threads, and then the machines that work for it.
    #[serde(default)]
    pub workers: Vec<Worker>,
    /// Says to add a worker, when it is time to.
    pub workers_advice: Option<String>,
    /// The amendments that wait for approval, and the rotation under way.
    #[serde(default)]
    pub amendments: Vec<String>,
    /// The proofs at `/proofs`.
    pub charges: Vec<Charge>,
    /// One for each second, oldest first.
    pub history: Vec<Sample>,
}

/// How soon an operator should look.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Health {
    /// There is no need.
    Well,
    /// This guardian serves, but something wants attention.
    Degraded,
    /// It or the mint does not serve, or the notes are not backed.
    Failing,
}

/// One guardian of the roster.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Peer {
    /// The organization that runs it.
    pub name: String,
    /// How it is doing, by its own word.
    pub state: PeerState,
    /// How far it is behind, unless it is down.
    pub lag_blocks: Option<u64>,
    /// Since its last report, if one has come since we started.
    pub silent_ms: Option<u64>,
    /// Whether it has just sent false signed data, and is not listened to where it did.
    pub muted: bool,
    /// Where this guardian would dial it.
    #[serde(default)]
    pub address: String,
    /// Its address for clients, if it is ready but cannot be called there from this machine.
    pub closed_port: Option<String>,
    /// The program that it last said that it runs.
    pub version: Option<String>,
    /// The program that its operator has staged, by the ledger.
    pub staged: Option<String>,
    /// The connection that carries its votes,
    pub votes_link: Option<LinkReport>,
    /// and the one for batches and segments.
    pub bulk_link: Option<LinkReport>,
}

/// How a guardian is doing.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum PeerState {
    /// It votes, and keeps up.
    Up,
    /// It votes, but is behind.
    Lagging,
    /// It votes, but does not serve. Its own dashboard says why.
    Unready,
    /// It runs, but does not vote yet.
    Recovering,
    /// It is silent.
    Down,
}

/// What a proof shows.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Charge {
    /// Who cheated.
    pub guardian: GuardianId,
    /// See [`Misconduct::offence`](harbormint_guardian::Misconduct::offence).
    pub offence: String,
    /// See [`Misconduct::deed`](harbormint_guardian::Misconduct::deed).
    pub deed: String,
}

/// One second of traffic.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct Sample {
    /// Requests that the ledger accepted or refused, from all guardians' lanes.
    pub decided_per_s: u64,
    /// Requests that this guardian was too busy to take.
    pub turned_away_per_s: u64,
    /// From a batch being known here as valid to its being final, if any batch was.
    pub order_mean_ms: Option<u64>,
    /// The longest such wait.
    pub order_longest_ms: Option<u64>,
}

impl PeerState {
    /// Whether it says that it serves clients.
    pub(super) fn is_ready(self) -> bool {
        matches!(self, Self::Up | Self::Lagging)
    }

    /// Whether it counts towards a quorum.
    pub fn votes(self) -> bool {
        matches!(self, Self::Up | Self::Lagging | Self::Unready)
    }
}

impl Peer {
    /// `front` is a height that an honest guardian has reached.
    pub(super) fn new(name: &str, heard: Option<Heard>, front: u64, now: SystemTime) -> Self {
        let silence = heard.map(|heard| now.duration_since(heard.at).unwrap_or_default());
        let recent = heard.filter(|_| silence <= Some(PEER_SILENCE_MAX));
        let lag_blocks = recent.map(|heard| front.saturating_sub(heard.height));
        let state = match recent {
            None => PeerState::Down,
            Some(Heard { voting: false, .. }) => PeerState::Recovering,
            Some(Heard { ready: false, .. }) => PeerState::Unready,
            Some(_) if lag_blocks > Some(PEER_LAG_BLOCKS_MAX) => PeerState::Lagging,
            Some(_) => PeerState::Up,
        };
        let silent_ms = silence.map(|silence| silence.as_millis() as u64);
        Self {
            name: name.into(),
            state,
            lag_blocks,
            silent_ms,
            muted: false,
            address: String::new(),
            closed_port: None,
            version: None,
            staged: None,
            votes_link: None,
            bulk_link: None,
        }
    }
}

/// Guardians of different protocol versions refuse each other, and so seem to be down.
pub(super) fn version_warning(guardians: &[Peer], ours: &str) -> Option<String> {
    let differs = |peer: &&Peer| peer.version.as_ref().is_some_and(|it| it != ours);
    let count = guardians.iter().filter(differs).filter(|it| it.state == PeerState::Down).count();
    (count > 0).then(|| {
        format!(
            "{count} of those that are down last ran another version, which may refuse this one"
        )
    })
}

/// A sum as the mint's members write it.
pub fn in_unit(unit: Option<&Unit>, sum: u128) -> String {
    Unit::show_on_this_thread(unit.cloned());
    let shown = u64::try_from(sum).map(|it| Amount(it).to_string());
    Unit::show_on_this_thread(None);
    shown.unwrap_or_else(|_| format!("{sum} of the least amount"))
}

/// Those who are ready, and whom gateways and wallets may be unable to call.
pub(super) fn port_warnings(guardians: &[Peer]) -> impl Iterator<Item = String> {
    guardians.iter().enumerate().filter_map(|(number, peer)| {
        let address = peer.closed_port.as_ref()?;
        Some(format!("guardian {number} takes no call from here at its client port, {address}"))
    })
}

/// The health and the headline. `tasks` are what else its operator should see to.
pub(super) fn judge(
    federation: &Federation,
    status: &Status,
    guardians: &[Peer],
    backing: Option<Backing>,
    lacks_account: bool,
    tasks: &[&str],
) -> (Health, String) {
    if lacks_account && status.phase == Phase::Waiting(Wait::Reserve) {
        return (Health::Failing, format!("This guardian is waiting. {NO_ACCOUNT}"));
    }
    let unit = federation.charter().unit.as_ref();
    let (mut health, mut headline) = gravest(unit, status, guardians, backing);
    if lacks_account || backing.is_none() && health != Health::Failing {
        let silent = "The reserve does not answer: deposits and payouts wait.";
        let trouble = if lacks_account { NO_ACCOUNT } else { silent };
        (health, headline) = match health {
            Health::Well => (Health::Degraded, trouble.into()),
            _ => (health, format!("{headline} {trouble}")),
        };
    }
    let wind_down = federation
        .amendments()
        .wind_down()
        .map(|it| format!("The mint is winding down, and takes no deposits: {}", &*it.notice));
    let tasks = Vec::from_iter(tasks.iter().copied().chain(wind_down.as_deref())).join(" ");
    match health {
        _ if tasks.is_empty() => (health, headline),
        Health::Well => (Health::Degraded, format!("{headline} {tasks}")),
        _ => (health, format!("{headline} {tasks}")),
    }
}

fn gravest(
    unit: Option<&Unit>,
    status: &Status,
    guardians: &[Peer],
    backing: Option<Backing>,
) -> (Health, String) {
    let Census { guardians: n, ready, quorum, .. } = status.readiness.census;
    let unready = (!status.is_ready()).then(|| status.readiness.explain(&status.phase));
    let lacks_quorum = guardians.iter().filter(|it| it.state.votes()).count() < quorum;
    let unready = unready.map(|why| match lacks_quorum && status.phase == Phase::Live {
        true => format!("{why} The mint is closed, unless only this guardian is cut off."),
        false => why,
    });
    let paused = "The reserve has gone back, so deposits and redemptions wait: see \"A reserve that \
                  went back\" in docs/recovering.md.";
    let unready = unready.or(status.pause.map(|_| paused.into()));
    let closed = guardians.iter().filter(|peer| peer.closed_port.is_some()).count();
    let reachable = ready.saturating_sub(closed);
    let ports = format!("only {reachable} of {n} guardians take calls at their client ports");
    let hanging =
        format!("Deposits and payments hang: seen from here, {ports}. It takes {quorum}.");
    let unready = unready.or((closed > 0 && reachable < quorum).then_some(hanging));
    let verdict = backing.map(|backing| backing.verdict);
    if let Some(Verdict::Short(shortfall)) = verdict {
        let shortfall = in_unit(unit, shortfall);
        let short = format!("The reserve holds {shortfall} less than the mint owes.");
        (Health::Failing, unready.into_iter().fold(short, |short, why| format!("{short} {why}")))
    } else if let Some(why) = unready {
        (Health::Failing, why)
    } else if verdict == Some(Verdict::Doubtful) {
        let doubt = "The reserve may not cover the payouts that wait: run `harbormint audit`.";
        (Health::Degraded, doubt.into())
    } else if !status.closed.is_empty() {
        (Health::Degraded, "Ordering works with new keys, after an overdraft of older ones.".into())
    } else if !status.convicted.is_empty() {
        (Health::Degraded, "Ordering works, but there is proof of cheating.".into())
    } else if guardians.iter().any(|peer| peer.muted) {
        (Health::Degraded, "Ordering works, but a guardian is muted for invalid messages.".into())
    } else if closed > 0 {
        (Health::Degraded, format!("Ordering works, but {ports}. It takes {quorum}."))
    } else if ready < quorum {
        let count = format!("only {ready} of {n} guardians are heard here");
        (Health::Degraded, format!("Ordering works, but {count}. A link may be cut."))
    } else if ready < n {
        let count = format!("{ready} of {n} guardians. It takes {quorum}");
        (Health::Degraded, format!("Ordering works with {count}."))
    } else if guardians.iter().any(|peer| peer.state == PeerState::Lagging) {
        (Health::Degraded, "Ordering works, but not every guardian keeps up.".into())
    } else {
        (Health::Well, format!("Ordering works, and all {n} guardians are up."))
    }
}
