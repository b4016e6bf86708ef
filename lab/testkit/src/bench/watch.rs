//! Keeps asking every guardian how it is: who leads, who is away, and who has been convicted.

use std::{
    collections::BTreeMap,
    sync::{Arc, Weak},
    thread,
    time::SystemTime,
};

use anyhow::Result;
use commonware_utils::sync::Mutex;
use futures::future::join_all;
use harbormint_guardian::{Misconduct, Phase, Status};
use harbormint_protocol::{Federation, GuardianId, Position, decode, limits::GUARDIANS_MAX};
use serde::{Deserialize, de::DeserializeOwned};

use super::{
    Workload,
    limits::{FAULT_SKEW, POLL_INTERVAL, POLL_TIMEOUT},
    results::Struck,
    workload::FaultKind,
};

/// The asking ends when the last clone is dropped.
#[derive(Clone)]
pub struct Watch(Arc<Mutex<Seen>>);

/// A proof that a guardian showed, and that holds.
#[derive(Clone)]
pub struct Charge {
    pub misconduct: Misconduct,
    pub seen_at: SystemTime,
}

struct Seen {
    f: usize,
    /// The last answer of each guardian, and when it was asked for. `None` if none came.
    statuses: Vec<Option<(Status, SystemTime)>>,
    /// Whether each guardian was live when there was last any telling.
    is_up: Vec<bool>,
    /// When each was last found to be so no longer.
    lost_at: Vec<SystemTime>,
    /// Whether silence can be a fault. If not it is overload, which excuses nothing.
    outside_faults: bool,
    faults: Vec<Struck>,
    last_outage: Option<SystemTime>,
    /// The highest position that any guardian has reported, and when.
    furthest: (Position, SystemTime),
    charges: BTreeMap<GuardianId, Charge>,
}

/// Why a guardian gave no status.
#[derive(Clone, Copy, PartialEq, Eq)]
enum Absence {
    /// Nothing listens at its address.
    Gone,
    /// It may only be slow.
    Silent,
}

/// An entry of a guardian's `/proofs`.
#[derive(Deserialize)]
struct Shown {
    #[serde(with = "hex")]
    proof: Vec<u8>,
}

impl Watch {
    pub fn start(federation: Arc<Federation>, outside_faults: bool) -> Result<Self> {
        let seen = Arc::new(Mutex::new(Seen::new(federation.n(), federation.f(), outside_faults)));
        let runtime = tokio::runtime::Builder::new_current_thread().enable_all().build()?;
        let http = harbormint_transport::http::tls::client_for([]).timeout(POLL_TIMEOUT).build()?;
        let weak = Arc::downgrade(&seen);
        thread::Builder::new().name("watch".into()).spawn(move || {
            let all = (0..GUARDIANS_MAX as u8).map(GuardianId);
            let polls = all.map(|id| poll(&weak, &http, &federation, id));
            runtime.block_on(join_all(polls));
        })?;
        Ok(Self(seen))
    }

    /// Tells it of the faults so far. A partition cannot be seen from outside.
    pub fn set_faults(&self, faults: Vec<Struck>) {
        let mut seen = self.0.lock();
        seen.faults = faults;
        seen.note_outage();
    }

    pub fn faults(&self) -> Vec<Struck> {
        self.0.lock().faults.clone()
    }

    /// What `guardian` last said, if it was live, and when it was asked.
    pub fn live(&self, guardian: GuardianId) -> Option<(Status, SystemTime)> {
        self.0.lock().live(guardian).cloned()
    }

    /// Whether all guardians are live, but for those that start behind.
    pub fn is_ready(&self, workload: &Workload) -> bool {
        let seen = self.0.lock();
        let is_behind = |guardian| workload.missed_by(guardian).is_some();
        let expected: Vec<_> = seen.roster().filter(|guardian| !is_behind(*guardian)).collect();
        // Without a quorum they cannot know that they are up to date, and can only be up.
        let has_quorum = expected.len() >= seen.statuses.len() - seen.f;
        expected.into_iter().all(|guardian| match has_quorum {
            true => seen.live(guardian).is_some(),
            false => seen.statuses[guardian.index()].is_some(),
        })
    }

    /// The leader that most guardians name, if it is there. Or else the first guardian that is.
    pub fn leader_or_any(&self) -> Option<GuardianId> {
        self.0.lock().leader_or_any(SystemTime::now())
    }

    /// Whether more than f guardians have been away at any moment from `time` until now.
    pub fn has_seen_outage_since(&self, time: SystemTime) -> bool {
        let mut seen = self.0.lock();
        seen.note_outage();
        seen.last_outage >= Some(time)
    }

    /// When the ledger last moved.
    pub fn last_change(&self) -> SystemTime {
        self.0.lock().furthest.1
    }

    /// The first proof that was seen against each guardian.
    pub fn charges(&self) -> BTreeMap<GuardianId, Charge> {
        self.0.lock().charges.clone()
    }
}

impl Seen {
    fn new(n: usize, f: usize, outside_faults: bool) -> Self {
        Self {
            f,
            statuses: vec![None; n],
            is_up: vec![false; n],
            lost_at: vec![SystemTime::UNIX_EPOCH; n],
            outside_faults,
            faults: Vec::new(),
            last_outage: None,
            furthest: (Position(0), SystemTime::now()),
            charges: BTreeMap::new(),
        }
    }

    /// Makes room for guardians that have been added.
    fn grow(&mut self, n: usize, f: usize) {
        self.f = f;
        self.statuses.resize(n, None);
        self.is_up.resize(n, false);
        self.lost_at.resize(n, SystemTime::UNIX_EPOCH);
    }

    fn hear(
        &mut self,
        guardian: GuardianId,
        answer: Result<Status, Absence>,
        asked_at: SystemTime,
    ) {
        if answer != Err(Absence::Silent) || self.outside_faults {
            let is_up = answer.as_ref().is_ok_and(|it| it.phase == Phase::Live);
            if std::mem::replace(&mut self.is_up[guardian.index()], is_up) && !is_up {
                self.lost_at[guardian.index()] = SystemTime::now();
            }
        }
        let status = answer.ok();
        if let Some(status) = status.as_ref().filter(|s| s.mark.position > self.furthest.0) {
            self.furthest = (status.mark.position, asked_at);
        }
        self.statuses[guardian.index()] = status.map(|status| (status, asked_at));
        self.note_outage();
    }

    fn roster(&self) -> impl Iterator<Item = GuardianId> + use<> {
        (0..self.statuses.len() as u8).map(GuardianId)
    }

    fn live(&self, guardian: GuardianId) -> Option<&(Status, SystemTime)> {
        self.statuses
            .get(guardian.index())?
            .as_ref()
            .filter(|(status, _)| status.phase == Phase::Live)
    }

    /// Each machine picks a fault's victims for itself, and another may have struck them already.
    /// So whoever was there a moment ago still counts.
    fn leader_or_any(&self, now: SystemTime) -> Option<GuardianId> {
        let present =
            self.present(|index| self.is_up[index] || now < self.lost_at[index] + FAULT_SKEW);
        let named = |leader: &GuardianId| {
            let statuses = present.iter().filter_map(|guardian| self.live(*guardian));
            statuses.filter(|(status, _)| status.leader == Some(*leader)).count()
        };
        let leader = self.roster().max_by_key(named).filter(|leader| named(leader) > 0);
        leader.filter(|leader| present.contains(leader)).or(present.first().copied())
    }

    /// The largest group of guardians that are up and reach each other.
    fn present(&self, is_up: impl Fn(usize) -> bool) -> Vec<GuardianId> {
        let lasting = || self.faults.iter().filter(|fault| fault.end_s == Struck::LASTING);
        let mut groups: BTreeMap<Vec<bool>, Vec<GuardianId>> = BTreeMap::new();
        for guardian in self.roster().filter(|guardian| is_up(guardian.index())) {
            let hits = |fault: &Struck| fault.guardians.contains(&guardian);
            let mut stops = lasting().filter(|fault| fault.away);
            if !stops.any(hits) {
                let sides = lasting().filter(|f| f.kind == FaultKind::Partition).map(hits);
                groups.entry(sides.collect()).or_default().push(guardian);
            }
        }
        groups.into_values().max_by_key(Vec::len).unwrap_or_default()
    }

    fn note_outage(&mut self) {
        if self.statuses.len() - self.present(|index| self.is_up[index]).len() > self.f {
            self.last_outage = Some(SystemTime::now());
        }
    }
}

async fn poll(
    seen: &Weak<Mutex<Seen>>,
    http: &reqwest::Client,
    federation: &Federation,
    guardian: GuardianId,
) {
    let url = &loop {
        let Some(seen) = seen.upgrade() else { return };
        let roster = federation.at_this_size();
        if let Some(seat) = roster.join_numbers().iter().position(|it| *it == guardian.index()) {
            seen.lock().grow(roster.n(), roster.f());
            break roster.guardians()[seat].url.clone();
        }
        drop(seen);
        tokio::time::sleep(POLL_INTERVAL).await;
    };
    while let Some(seen) = seen.upgrade() {
        let asked_at = SystemTime::now();
        let status = get::<Status>(http, url, "status").await.map_err(|error| {
            if error.is_connect() && !error.is_timeout() { Absence::Gone } else { Absence::Silent }
        });
        let has_news = {
            let mut seen = seen.lock();
            let mut convicted = status.iter().flat_map(|status| &status.convicted);
            let has_news = convicted.any(|liar| !seen.charges.contains_key(liar));
            seen.hear(guardian, status, asked_at);
            has_news
        };
        if has_news {
            let shown: Vec<Shown> = get(http, url, "proofs").await.unwrap_or_default();
            let seen_at = SystemTime::now();
            for misconduct in shown.iter().filter_map(|s| decode::<Misconduct>(&s.proof).ok()) {
                if let Some(liar) = misconduct.culprit(federation, &mut rand::rng()) {
                    seen.lock().charges.entry(liar).or_insert(Charge { misconduct, seen_at });
                }
            }
        }
        drop(seen);
        tokio::time::sleep(POLL_INTERVAL).await;
    }
}

async fn get<T: DeserializeOwned>(
    http: &reqwest::Client,
    url: &str,
    page: &str,
) -> reqwest::Result<T> {
    http.get(format!("{url}/{page}")).send().await?.json().await
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Whether it is an outage if one guardian of four is gone, and a second is `absent`.
    fn is_outage(absent: Absence, outside_faults: bool) -> bool {
        let mut seen = Seen { is_up: vec![true; 4], ..Seen::new(4, 1, outside_faults) };
        seen.hear(GuardianId(0), Err(Absence::Gone), SystemTime::now());
        seen.hear(GuardianId(1), Err(absent), SystemTime::now());
        seen.last_outage.is_some()
    }

    #[test]
    fn a_victim_that_another_machine_has_just_killed_is_still_the_victim() {
        let mut seen = Seen { is_up: vec![true; 4], ..Seen::new(4, 1, false) };
        let now = SystemTime::now();
        seen.hear(GuardianId(0), Err(Absence::Gone), now);
        assert_eq!(seen.leader_or_any(now), Some(GuardianId(0)));
        assert_eq!(seen.leader_or_any(seen.lost_at[0] + FAULT_SKEW), Some(GuardianId(1)));
    }

    #[test]
    fn overload_is_not_taken_for_an_outage() {
        assert!(!is_outage(Absence::Silent, false));
        assert!(is_outage(Absence::Silent, true));
        assert!(is_outage(Absence::Gone, false));
    }
}
