//! Keeps what only watching over time can tell, and gives the verdicts to Prometheus too.

use std::{collections::VecDeque, mem, sync::Arc};

use commonware_runtime::{
    Clock,
    telemetry::metrics::{Gauge, MetricsExt},
    tokio::Context,
};
use commonware_utils::sync::Mutex;
use harbormint_ordering::Heard;
use harbormint_protocol::{Digest, Federation, GuardianId};
use harbormint_reserve::{Accounts, HttpReserve};

use super::overview::{Backing, Charge, Overview, Peer, PeerState, Sample, judge};
use crate::{
    Conviction, Monitor, Phase, Setup, Status,
    limits::{BALANCE_INTERVAL, SAMPLE_INTERVAL, SAMPLES_MAX},
    metrics::show,
};

pub(super) struct Recorder {
    context: Context,
    federation: Arc<Federation>,
    fingerprint: Digest,
    me: GuardianId,
    monitor: Monitor,
    history: Mutex<VecDeque<Sample>>,
    backing: Mutex<Option<Backing>>,
    gauges: Gauges,
}

struct Gauges {
    voting: Gauge,
    absent: Gauge,
    quorum: Gauge,
    unpaid: Gauge,
    reserve_up: Gauge,
    shortfall: Gauge,
}

impl Recorder {
    pub fn new<R>(context: Context, setup: &Setup<R>) -> Self {
        let Setup { federation, keys, monitor, .. } = setup;
        let gauges = Gauges {
            voting: context.gauge("voting", "Guardians that are heard and vote, this one too"),
            absent: context.gauge("absent", "The other guardians"),
            quorum: context.gauge("quorum", "How many must vote"),
            unpaid: context.gauge("unpaid", "Payouts that the reserve has yet to acknowledge"),
            reserve_up: context.gauge("reserve_up", "1 while the reserve answers"),
            shortfall: context.gauge("shortfall", "What the reserve lacks to back the notes"),
        };
        show(&gauges.quorum, federation.t());
        Self {
            context,
            federation: federation.clone(),
            fingerprint: federation.fingerprint(),
            me: federation.charter().find(&keys.identity.public()).expect("the keys are checked"),
            monitor: monitor.clone(),
            history: Mutex::default(),
            backing: Mutex::default(),
            gauges,
        }
    }

    pub fn overview(&self) -> Overview {
        let (status, backing) = (self.monitor.status(), *self.backing.lock());
        let (guardians, quorum) = (self.guardians(&status), self.federation.t());
        let (health, headline) = judge(&status, &guardians, quorum, backing);
        let charge = |Conviction { guardian, misconduct }| Charge {
            guardian,
            offence: misconduct.offence().into(),
            deed: misconduct.deed().into(),
        };
        Overview {
            mint: self.federation.charter().name.clone(),
            fingerprint: self.fingerprint,
            version: env!("CARGO_PKG_VERSION").into(),
            me: self.me,
            quorum,
            health,
            headline,
            status,
            guardians,
            backing,
            charges: self.monitor.convictions().into_iter().map(charge).collect(),
            history: self.history.lock().iter().copied().collect(),
        }
    }

    pub async fn follow_traffic(&self) {
        let (mut since, mut before) = (self.context.current(), [0, 0]);
        loop {
            self.context.sleep(SAMPLE_INTERVAL).await;
            let status = self.monitor.status();
            let voting = self.guardians(&status).iter().filter(|peer| peer.state.votes()).count();
            show(&self.gauges.voting, voting);
            show(&self.gauges.absent, self.federation.n() - voting);
            show(&self.gauges.unpaid, status.unpaid);

            let metrics = self.monitor.instruments().and_then(|it| it.metrics.upgrade());
            let Some(metrics) = metrics else { continue };
            let now = self.context.current();
            let elapsed = now.duration_since(mem::replace(&mut since, now)).unwrap_or_default();
            let seconds = elapsed.max(SAMPLE_INTERVAL).as_secs_f64();
            let decided = metrics.counted("accepted") + metrics.counted("refused");
            let counts = [decided, metrics.counted("turned_away")];
            let [decided_per_s, turned_away_per_s] =
                [0, 1].map(|i| ((counts[i] - before[i]) as f64 / seconds).round() as u64);
            before = counts;
            let waits = mem::take(&mut *metrics.order_waits.lock());

            let mut history = self.history.lock();
            if history.len() == SAMPLES_MAX {
                history.pop_front();
            }
            history.push_back(Sample {
                decided_per_s,
                turned_away_per_s,
                order_mean_ms: (waits.total.as_millis() as u64).checked_div(waits.count),
                order_longest_ms: (waits.count > 0).then_some(waits.longest.as_millis() as u64),
            });
        }
    }

    /// Money moves while we look. A deposit reaches the reserve before the books, and a payout
    /// leaves it after them. So a balance must cover the deposits from before it was read, less
    /// the redemptions and fees from well after.
    pub async fn follow_reserve(&self, reserve: HttpReserve) {
        loop {
            let deposited = self.monitor.read(|status| status.deposited);
            let balance = reserve.balance(self.federation.account()).await.ok().map(|it| it.0);
            show(&self.gauges.reserve_up, u8::from(balance.is_some()));
            {
                let mut backing = self.backing.lock();
                let shortfall = backing.and_then(|backing| backing.shortfall);
                *backing = balance.map(|balance| Backing { balance, shortfall });
            }

            self.context.sleep(BALANCE_INTERVAL).await;
            let status = self.monitor.status();
            let is_current = self.is_current(&status);
            if let Some(backing) = &mut *self.backing.lock() {
                let owed = deposited.saturating_sub(status.redeemed + status.fees);
                backing.shortfall = is_current.then(|| owed.saturating_sub(backing.balance.into()));
                if let Some(shortfall) = backing.shortfall {
                    show(&self.gauges.shortfall, shortfall.min(i64::MAX as u128));
                }
            }
        }
    }

    /// Books that are behind, or cut off, lack redemptions that the reserve has paid.
    fn is_current(&self, status: &Status) -> bool {
        let guardians = self.guardians(status);
        status.phase == Phase::Live
            && guardians[self.me.index()].state == PeerState::Up
            && guardians.iter().filter(|peer| peer.state.votes()).count() >= self.federation.t()
    }

    fn guardians(&self, status: &Status) -> Vec<Peer> {
        let now = self.context.current();
        let heard = self.monitor.instruments().map(|it| it.heard.borrow().clone());
        let mut heard = heard.unwrap_or_default();
        heard.resize(self.federation.n(), None);
        let voting = status.phase == Phase::Live;
        heard[self.me.index()] = Some(Heard { at: now, height: status.height, voting });

        // Up to f may claim any height, which must not make the others look late.
        let mut heights: Vec<_> = heard.iter().map(|it| it.map_or(0, |it| it.height)).collect();
        heights.sort_unstable();
        let front = heights[self.federation.t() - 1];
        let roster = self.federation.charter().guardians.iter().zip(heard);
        roster.map(|(guardian, heard)| Peer::new(&guardian.name, heard, front, now)).collect()
    }
}
