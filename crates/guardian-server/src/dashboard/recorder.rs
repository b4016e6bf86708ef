//! Keeps what only watching over time can tell, and gives the verdicts to Prometheus too.

use std::{convert::Infallible, mem, ops::Range, sync::Arc, time::SystemTime};

use commonware_macros::select;
use commonware_runtime::{
    Clock,
    telemetry::metrics::{Gauge, MetricsExt},
};
use commonware_utils::{SystemTimeExt, sync::Mutex};
use futures::future::{join, join_all};
use harbormint_ledger::Credit;
use harbormint_ordering::Heard;
use harbormint_protocol::{Digest, Federation, Guardian, GuardianId, Nonce};
use harbormint_reserve::{Error, HttpReserve, Rejection};
use harbormint_runtime::Context;
use rand_core::Rng;

use super::{
    Backing, Headroom, Settings, Verdict,
    backing::Earlier,
    client_ports::ClientPorts,
    history::{History, Minute},
    local_password::claim,
    overview::{Charge, Overview, Peer, PeerState, Sample, judge, port_warnings, version_warning},
    reconciliation::{Account, Reconciliation},
    versions::Versions,
    workers::{self, Looks},
};
use crate::limits::{BALANCE_AGE_MAX, BALANCE_INTERVAL, DISK_DAYS_MIN, INQUIRY_INTERVAL};
use harbormint_guardian::{
    Class, Controls, Conviction, Monitor, Obstacle, Phase, Setup, Status, addresses,
    limits::SAMPLE_INTERVAL, show,
};

pub(super) struct Recorder {
    context: Context,
    federation: Arc<Federation>,
    fingerprint: Digest,
    me: GuardianId,
    peer_overrides: Option<Vec<String>>,
    monitor: Monitor,
    controls: Controls,
    history: Mutex<History>,
    version: &'static str,
    versions: Versions,
    client_ports: ClientPorts,
    /// Why the last question to the reserve has failed, if it has.
    reserve_error: Mutex<Option<Error>>,
    reading: Mutex<Option<Reading>>,
    headroom: Arc<Mutex<Headroom>>,
    workers: Mutex<Looks>,
    gauges: Gauges,
}

/// A balance and its verdict are only ever replaced together.
#[derive(Clone, Copy)]
struct Reading {
    asked_at: SystemTime,
    earlier: Earlier,
    account: Account,
    verdict: Verdict,
}

impl Reading {
    fn judged_by(self, later: &Status) -> Self {
        Self { verdict: Verdict::new(self.earlier, self.account, later), ..self }
    }

    fn may_cover(self, later: &Status) -> bool {
        !matches!(self.judged_by(later).verdict, Verdict::Short(_) | Verdict::Doubtful)
    }
}

struct Gauges {
    ready: Gauge,
    quorum: Gauge,
    unpaid: Gauge,
    reserve_up: Gauge,
    shortfall: Gauge,
    doubtful: Gauge,
    disk_free_bytes: Gauge,
    memory_used_percent: Gauge,
    workers_busy_percent: Gauge,
}

impl Recorder {
    pub fn new<R>(context: Context, setup: &Setup<R>, settings: &Settings) -> Self {
        let Setup { federation, keys, controls, .. } = setup;
        let gauges = Gauges {
            workers_busy_percent: context.gauge(
                "workers_busy_percent",
                "How much of all its cores verifying and signing take",
            ),
            ready: context.gauge("ready", "Guardians that vote and say that they are ready"),
            quorum: context.gauge("quorum", "How many must vote"),
            unpaid: context.gauge("unpaid", "Payouts that the reserve has yet to acknowledge"),
            reserve_up: context.gauge("reserve_up", "1 while the reserve answers"),
            shortfall: context.gauge("shortfall", "What the reserve lacks of what the mint owes"),
            doubtful: context.gauge("doubtful", "1 while it may not cover the payouts that wait"),
            disk_free_bytes: context.gauge("disk_free_bytes", "On the data folder's disk"),
            memory_used_percent: context.gauge("memory_used_percent", "Of what it may have"),
        };
        show(&gauges.quorum, federation.t());
        let folder = setup.folder.clone();
        let identity = keys.identity.public();
        let (first_seat, _) = federation.listing(&identity).expect("the keys are checked");
        let last_seat = federation.guardian_ids().last().expect("a roster is not empty");
        // One that is being added has none yet, and starts again once it has.
        let me = federation.find(&identity).unwrap_or(first_seat.min(last_seat));
        let day = settings.run_folder.join(format!("{}-{first_seat}.day", federation.id()));
        Self {
            context,
            federation: federation.clone(),
            fingerprint: federation.fingerprint(),
            me,
            peer_overrides: setup.peers.clone(),
            monitor: controls.monitor().clone(),
            controls: controls.clone(),
            history: Mutex::new(History::kept_in(
                claim(&settings.run_folder).is_ok().then_some(day),
            )),
            version: settings.version,
            versions: Versions::new(federation.clone()),
            client_ports: ClientPorts::default(),
            reserve_error: Mutex::default(),
            reading: Mutex::default(),
            headroom: Headroom::follow(move || Headroom::measure(folder.path())),
            workers: Mutex::default(),
            gauges,
        }
    }

    /// The Unix time here, and the minutes before it.
    pub fn day(&self) -> (u64, Vec<Minute>) {
        (self.context.current().epoch().as_secs(), self.history.lock().minutes.clone().into())
    }

    pub async fn overview(&self) -> Overview {
        let (mut versions, closed_ports) = join(self.versions.get(), self.closed_ports()).await;
        versions[self.me.index()] = Some(self.version.into());
        let (status, backing) = (self.monitor.status(), self.backing());
        let (mut guardians, quorum) = (self.guardians(&status), self.federation.t());
        let addresses = addresses(&self.federation, self.peer_overrides.as_deref());
        for (peer, (identity, address)) in guardians.iter_mut().zip(addresses) {
            peer.address = address;
            [peer.votes_link, peer.bulk_link] = [Class::Votes, Class::Bulk]
                .map(|class| self.controls.links.peer(identity, class as u8));
        }
        guardians.iter_mut().zip(versions).for_each(|(peer, version)| peer.version = version);
        for (guardian, harbormint_protocol::StagedVersion { version, .. }) in
            &self.monitor.amendments().programs.staged
        {
            if let Some(peer) = guardians.get_mut(guardian.index()) {
                peer.staged = Some(version.to_string());
            }
        }
        for (peer, port) in guardians.iter_mut().zip(closed_ports) {
            peer.closed_port = port.filter(|_| peer.state.is_ready());
        }
        let reserve_error = self.reserve_error.lock().clone();
        let lacks_account = reserve_error == Some(Error::Rejected(Rejection::UnknownMint));
        let (headroom, disk_days_left) =
            (*self.headroom.lock(), self.history.lock().disk_days_left());
        let filling = disk_days_left.filter(|days| *days < DISK_DAYS_MIN);
        let filling =
            filling.map(|days| format!("at this rate the disk is full within {} days", days + 1));
        let refused = version_warning(&guardians, self.version);
        let amendments = self.monitor.amendments();
        let is_disk_low = headroom.is_disk_low() || filling.is_some();
        let ballots = amendments.pending(&self.federation);
        let lacks_my_word = ballots.iter().any(|(_, in_favour)| !in_favour.contains(&self.me));
        let tasks = [
            (is_disk_low, "This guardian's disk is running out."),
            (lacks_my_word, "An amendment is proposed, and you have not approved it."),
        ];
        let tasks = Vec::from_iter(tasks.into_iter().filter_map(|(is_so, it)| is_so.then_some(it)));
        let mut warnings = headroom.warnings();
        warnings.extend(filling.into_iter().chain(refused).chain(port_warnings(&guardians)));
        warnings.extend(reserve_error.filter(|_| !lacks_account).map(|it| it.to_string()));
        let (health, headline) =
            judge(&self.federation, &status, &guardians, backing, lacks_account, &tasks);
        let charge = |Conviction { guardian, misconduct }| Charge {
            guardian,
            offence: misconduct.offence().into(),
            deed: misconduct.deed().into(),
        };
        let workers = self.workers.lock().workers();
        Overview {
            mint: self.federation.charter().name.clone(),
            unit: self.federation.charter().unit.clone(),
            fingerprint: self.fingerprint,
            version: self.version.into(),
            me: self.me,
            quorum,
            health,
            headline,
            status,
            guardians,
            client_links: self.controls.links.clients(),
            backing,
            lacks_account,
            headroom,
            disk_days_left,
            warnings,
            amendments: super::amendments::pending(&self.federation, &amendments),
            workers_advice: workers::advice(&workers),
            workers,
            charges: self.monitor.convictions().into_iter().map(charge).collect(),
            history: self.history.lock().seconds.clone().into(),
        }
    }

    /// For each guardian that is ready, its address for clients if that takes no call.
    async fn closed_ports(&self) -> Vec<Option<String>> {
        let peers = self.guardians(&self.monitor.status());
        // Many routers do not let a machine call its own public address.
        let has_clients = !self.controls.links.clients().is_empty();
        let knock = |Guardian { client_address: address, .. }| async move {
            self.client_ports.is_open(&address).await.then_some(()).ok_or(address)
        };
        let tries = self.federation.guardian_ids().zip(peers).map(|(id, peer)| async move {
            let is_in_doubt = peer.state.is_ready() && !(id == self.me && has_clients);
            is_in_doubt.then(|| self.federation.reach(id, knock))?.await.err()
        });
        join_all(Vec::from_iter(tries)).await
    }

    pub async fn follow_traffic(&self) {
        let (mut since, mut before) = (self.context.current(), None::<[u64; 2]>);
        let register = || {
            let voting = "Guardians that are heard and vote, this one too";
            [("voting", voting), ("absent", "Guardians that are not heard to be ready")]
                .map(|(name, help)| self.context.gauge(name, help))
        };
        let mut peer_gauges = Some(register());
        loop {
            self.context.sleep(SAMPLE_INTERVAL).await;
            let status = self.monitor.status();
            let ready = status.readiness.census.ready;
            show(&self.gauges.ready, ready);
            if status.phase == Phase::DiskFull {
                // It listens to no peer, so a count of them would only raise false alarms.
                peer_gauges = None;
            } else {
                let [voting, absent] = peer_gauges.get_or_insert_with(register);
                show(voting, self.guardians(&status).iter().filter(|it| it.state.votes()).count());
                show(absent, self.federation.n() - ready);
            }
            show(&self.gauges.unpaid, status.unpaid);
            let headroom = *self.headroom.lock();
            show(&self.gauges.disk_free_bytes, headroom.disk_free_bytes.unwrap_or_default());
            show(
                &self.gauges.memory_used_percent,
                headroom.memory_used_percent.unwrap_or_default(),
            );

            if let Some(workers) = self.monitor.workers() {
                let mut looks = self.workers.lock();
                looks.add(self.context.current(), workers);
                show(&self.gauges.workers_busy_percent, workers::busy_percent(&looks.workers()));
            }

            let Some(traffic) = self.monitor.traffic() else { continue };
            let now = self.context.current();
            let elapsed = now.duration_since(mem::replace(&mut since, now)).unwrap_or_default();
            let seconds = elapsed.max(SAMPLE_INTERVAL).as_secs_f64();
            let counts = [traffic.decided, traffic.turned_away];
            // Until it is live it replays its log or catches up, and those requests are not new.
            let is_live = status.phase == Phase::Live;
            let earlier = mem::replace(&mut before, is_live.then_some(counts)).unwrap_or(counts);
            let [decided_per_s, turned_away_per_s] = [0, 1]
                .map(|i| (counts[i].saturating_sub(earlier[i]) as f64 / seconds).round() as u64);
            let waits = traffic.order_waits;

            let sample = Sample {
                decided_per_s,
                turned_away_per_s,
                order_mean_ms: (waits.total.as_millis() as u64).checked_div(waits.count),
                order_longest_ms: (waits.count > 0).then_some(waits.longest.as_millis() as u64),
            };
            self.history.lock().add(now.epoch().as_secs(), sample, ready, headroom);
        }
    }

    pub async fn follow_reserve(&self, reserve: HttpReserve, mut rng: impl Rng) {
        // The reading for which a roll call is out. It is judged once the books are known to have
        // every deposit and payout from before it, which takes as long as this guardian's links take.
        let mut called = None;
        // The verdict on the last of those, for as long as the balance seems too low.
        let mut confirmed = Verdict::Unknown;
        let mut credits = Reconciliation::default();
        loop {
            let (asked_at, earlier) =
                (self.context.current(), Earlier::from(&self.monitor.status()));
            let account = inquire(&reserve, &mut credits).await;
            *self.reserve_error.lock() = account.as_ref().err().cloned();
            let account = account.ok();
            show(&self.gauges.reserve_up, u8::from(account.is_some()));
            let verdict = Verdict::Unknown;
            let unjudged = account.map(|account| Reading { asked_at, earlier, account, verdict });
            if unjudged.is_none() || self.backing().is_none() {
                let now = self.monitor.status();
                let first_look = |it: Reading| match it.may_cover(&now) {
                    true => it,
                    false => Reading {
                        verdict: it.judged_by(&now).verdict.no_graver_than(confirmed),
                        ..it
                    },
                };
                *self.reading.lock() = unjudged.map(first_look);
            }
            if called.is_none() && unjudged.is_some() {
                let mut nonce = Nonce([0; 32]);
                rng.fill_bytes(&mut nonce.0);
                self.controls.begin_roll_call(nonce);
                called = unjudged;
            }

            select! {
                () = self.context.sleep(BALANCE_INTERVAL) => {},
                never = self.reconcile(&reserve, &mut credits) => match never {},
            }
            let Some(newest) = unjudged else { continue };
            let later = self.monitor.status();
            let judged = called.take_if(|_| self.end_roll_call(&later));
            let judged = judged.map(|it| it.judged_by(&later));
            let verdict = if newest.may_cover(&later) {
                confirmed = Verdict::Unknown;
                let judged = judged.filter(|_| self.is_current(&later));
                // Behind slow links that is an older reading. It ends an alarm, but is not shown.
                if judged.is_some_and(|it| matches!(it.verdict, Verdict::Backed(_))) {
                    show(&self.gauges.shortfall, 0);
                }
                judged.filter(|it| it.asked_at == asked_at).map_or(confirmed, |it| it.verdict)
            } else {
                confirmed = judged.map_or(confirmed, |it| it.verdict);
                newest.judged_by(&later).verdict.no_graver_than(confirmed)
            };
            if let Verdict::Short(by) = verdict {
                show(&self.gauges.shortfall, by.min(i64::MAX as u128));
            }
            show(&self.gauges.doubtful, u8::from(verdict == Verdict::Doubtful));
            *self.reading.lock() = Some(Reading { verdict, ..newest });
        }
    }

    /// Follows the list of credits between two readings, so that a slow disk or a long list holds up
    /// neither. What does not fill a call is left to the next reading.
    async fn reconcile(&self, reserve: &HttpReserve, credits: &mut Reconciliation) -> Infallible {
        loop {
            self.context.sleep(INQUIRY_INTERVAL).await;
            let wanted = credits.wanted(self.monitor.read(|status| status.credits));
            if !wanted.is_empty()
                && let Some(page) = self.read_credits(wanted).await
                && credits.take(page)
            {
                _ = inquire(reserve, credits).await;
            }
        }
    }

    async fn read_credits(&self, range: Range<u64>) -> Option<Vec<Credit>> {
        self.monitor.ledger()?.credits(range).await
    }

    /// Ends it if these books hold every request that had a receipt when it began, and says whether.
    fn end_roll_call(&self, status: &Status) -> bool {
        let (position, t) = (status.mark.position, self.federation.t());
        self.controls.end_roll_call(position, t)
    }

    fn backing(&self) -> Option<Backing> {
        let Reading { asked_at, account, verdict, .. } = (*self.reading.lock())?;
        let age = self.context.current().duration_since(asked_at).ok()?;
        // After a start no deposit has been checked, so the margin would be all that was ever deposited.
        let is_unchecked = account.found == 0 && matches!(verdict, Verdict::Within(_));
        let verdict = if is_unchecked { Verdict::Unknown } else { verdict };
        let backing = Backing { balance: account.balance, verdict, age_ms: age.as_millis() as u64 };
        (age <= BALANCE_AGE_MAX).then_some(backing)
    }

    /// A guardian that is not up may have lost history, and with it deposits.
    fn is_current(&self, status: &Status) -> bool {
        self.guardians(status)[self.me.index()].state == PeerState::Up
    }

    fn guardians(&self, status: &Status) -> Vec<Peer> {
        let now = self.context.current();
        let heard = self.monitor.heard();
        let mut heard = heard.unwrap_or_default();
        heard.resize(self.federation.n(), None);
        let (voting, ready) = (status.phase == Phase::Live, status.readiness.obstacle.is_none());
        let is_short_of_disk = status.readiness.obstacle == Some(Obstacle::ShortOfDisk);
        heard[self.me.index()] =
            Some(Heard { at: now, height: status.height, voting, ready, is_short_of_disk });

        // Up to f may claim any height, which must not make the others look late.
        let mut heights: Vec<_> = heard.iter().map(|it| it.map_or(0, |it| it.height)).collect();
        heights.sort_unstable();
        let front = heights[self.federation.t() - 1];
        let roster = self.federation.guardians().iter().zip(heard);
        let mut peers: Vec<_> =
            roster.map(|(guardian, heard)| Peer::new(&guardian.name, heard, front, now)).collect();
        let muted_until = self.monitor.muted_until();
        for (peer, until) in peers.iter_mut().zip(muted_until.unwrap_or_default()) {
            peer.muted = now < until;
        }
        peers
    }
}

async fn inquire(reserve: &HttpReserve, credits: &mut Reconciliation) -> Result<Account, Error> {
    Ok(credits.settle(reserve.holdings(credits.inquiry()).await?))
}
