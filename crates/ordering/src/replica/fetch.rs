//! Decides whom to ask for what is missing, and when to ask someone else.

use std::{
    collections::BTreeMap,
    time::{Duration, SystemTime},
};

use harbormint_crypto::Committee;

use super::{congestion::Congestion, peers::Peers};
use crate::{Digest, Tip, limits::PEER_REQUESTS_MAX, metrics::Metrics, wire::Report};

/// For how many timeouts a peer that failed to answer is the last choice.
const SHUN_TIMEOUTS: u32 = 16;

/// For how many more timeouts a request may wait while other answers keep coming.
const QUEUE_TIMEOUTS: u32 = 8;

/// Named by hash, so any peer's answer will do.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub(super) enum Item {
    Block(Digest),
    Batch(u8, Tip),
}

#[derive(Clone, Copy)]
pub(super) struct Need {
    pub item: Item,
    /// The height or sequence number down to which the item's ancestors are wanted too.
    pub above: u64,
    /// If all of a lane's stretch is to come at once, the sequence number where we have its start.
    pub stretch_above: Option<u64>,
    pub source: Source,
    /// Whether a quorum has said that it holds it.
    pub vouched: bool,
    /// How long it may simply be on its way.
    pub grace: Duration,
}

impl Need {
    /// Whether it is a final block, or a batch of one.
    pub fn is_final(&self) -> bool {
        matches!(self.source, Source::Height(_))
    }
}

/// A request to send.
pub(super) struct Ask {
    pub peer: u8,
    pub need: Need,
    /// If only so much of a stretch is to come.
    pub bytes_max: Option<u32>,
}

impl Ask {
    fn coming_above(&self) -> Option<u64> {
        self.need.stretch_above.filter(|_| self.bytes_max.is_none())
    }
}

/// Who should have an item.
#[derive(Clone, Copy)]
pub(super) enum Source {
    /// This peer, if it is honest. Others are asked after it.
    Peer(u8),
    /// The same, but it has only reported the item, and no block waits for it yet.
    Reporter(u8),
    /// Whoever has committed this height, and not pruned it.
    Height(u64),
}

pub(super) struct Fetcher {
    congestion: Congestion,
    requests: BTreeMap<Item, Request>,
    /// A peer that left a request unanswered is the last choice until then.
    shunned_until: Vec<SystemTime>,
    last_answer: SystemTime,
    turn: usize,
}

#[derive(Clone, Copy)]
struct Request {
    need: Need,
    due: SystemTime,
    asked: Option<u8>,
    /// The [`Need::stretch_above`] that it was asked with.
    coming_above: Option<u64>,
}

impl Request {
    /// A block must not wait out a cheat that has reported a batch and keeps it back.
    fn serves(&self, need: &Need) -> bool {
        match (self.need.source, need.source) {
            (Source::Reporter(_), Source::Peer(peer)) => self.asked == Some(peer),
            (Source::Reporter(_), Source::Height(_)) => false,
            _ => true,
        }
    }

    /// On a full link a first request waits too, since the author's push may be in the queue. And
    /// a peer that seems to be missing may be in the middle of its answer.
    fn is_due(&self, allowance: Duration, peers: &Peers, now: SystemTime) -> bool {
        let is_in_vain = self.asked.is_some_and(|peer| peers.is_missing(peer));
        self.due + allowance <= now || (is_in_vain && allowance.is_zero())
    }

    /// The request for `need`, if that is what is left of the stretch of a lane that this was for.
    ///
    /// No wait begins anew, or a cheat could hand the stretch over a batch at a time. What others
    /// are sure to hold, a peer has one timeout for. The leader has one for each part.
    fn continued(self, need: Need, timeout: Duration, now: SystemTime) -> Option<Self> {
        let (Item::Batch(author, was), Item::Batch(other, tip)) = (self.need.item, need.item)
        else {
            return None;
        };
        if (author, was.lane, self.need.above) != (other, tip.lane, need.above) {
            return None;
        }
        let coming_above =
            self.coming_above.filter(|above| *above < tip.sequence && tip.sequence < was.sequence);
        let rest = Self { need, coming_above, ..self };
        match (self.need.source, need.source) {
            (Source::Peer(_), Source::Peer(_)) if self.asked.is_none() || need.vouched => {
                Some(rest)
            }
            (Source::Peer(_), Source::Peer(_)) if coming_above.is_some() => {
                Some(Self { due: now + timeout, ..rest })
            }
            (Source::Peer(_), Source::Peer(_)) => Some(Self { due: now, asked: None, ..rest }),
            (Source::Reporter(a), Source::Reporter(b)) if a == b => coming_above.and(Some(rest)),
            _ => None,
        }
    }
}

impl Fetcher {
    pub fn new(guardians: usize) -> Self {
        let never = SystemTime::UNIX_EPOCH;
        Self {
            congestion: Congestion::new(guardians),
            requests: BTreeMap::new(),
            shunned_until: vec![never; guardians],
            last_answer: never,
            turn: 0,
        }
    }

    /// Notes that a peer sent something that we asked for.
    pub fn answered(&mut self, now: SystemTime) {
        self.last_answer = now;
    }

    /// Notes an answer that begins with `item`, whether or not we still need it.
    pub fn received(&mut self, peer: u8, item: Item, bytes: usize, now: SystemTime) {
        self.congestion.answered(peer, item, bytes, self.requests.contains_key(&item), now);
    }

    /// Notes that `peer` reports the committed height `now`, after one of `before`.
    pub fn reported(&mut self, peer: u8, before: u64, now: u64) {
        self.congestion.has_gained(peer, before.saturating_add(1)..=now);
    }

    pub fn need(&self, item: &Item) -> Option<Need> {
        self.requests.get(item).map(|request| request.need)
    }

    pub fn shun(&mut self, peer: u8, timeout: Duration, now: SystemTime) {
        self.shunned_until[usize::from(peer)] = now + SHUN_TIMEOUTS * timeout;
    }

    /// Of the peers that have failed, the one that did so longest ago has the least.
    pub fn shun_left(&self, peer: u8, now: SystemTime) -> Duration {
        crate::elapsed(now, self.shunned_until[usize::from(peer)])
    }

    /// Replaces what is needed, most urgent first. Returns whom to ask for what now.
    ///
    /// While links are full, anything may take `grace` longer to come.
    pub fn plan(
        &mut self,
        needs: Vec<Need>,
        peers: &Peers,
        metrics: &Metrics,
        timeout: Duration,
        grace: Duration,
        now: SystemTime,
    ) -> Vec<Ask> {
        self.congestion.timeout = timeout;
        let allowance = self.congestion.allowance(now).max(grace);
        let mut earlier = std::mem::take(&mut self.requests);
        let mut load = vec![0; self.shunned_until.len()];
        let (mut due, mut asks) = (Vec::new(), Vec::new());
        for need in needs {
            if self.requests.contains_key(&need.item) {
                continue;
            }
            let fresh = Request { need, due: now + need.grace, asked: None, coming_above: None };
            let old = earlier.remove(&need.item).filter(|old| old.serves(&need));
            let begun = earlier
                .values()
                .filter(|_| old.is_none())
                .find_map(|it| it.continued(need, timeout, now));
            let mut request = old.or(begun).map_or(fresh, |old| Request { need, ..old });
            if request.is_due(allowance, peers, now)
                && !self.is_queued(&request, allowance, timeout, now)
            {
                due.push(need.item);
            } else if let Some(peer) = request.asked {
                load[usize::from(peer)] += 1;
                if begun.is_some() && request.coming_above.is_none() {
                    let ask = self.congestion.ask(peer, need, now);
                    request.coming_above = ask.coming_above();
                    metrics.peers[usize::from(peer)].requests.inc();
                    asks.push(ask);
                }
            }
            self.requests.insert(need.item, request);
        }

        for item in due {
            let request @ Request { need, asked, .. } = self.requests[&item];
            // On free links it is quicker to ask twice than to wait out a cheat.
            let rest =
                if grace.is_zero() { Some(need) } else { self.congestion.beyond_asked(need, now) };
            let is_coming = |need: &Need| !need.vouched && self.congestion.is_coming(item, now);
            let Some(need) = rest.filter(|need| !is_coming(need)) else { continue };
            // Others hold what a quorum voted for. Waiting out a leader that lacks it for block after
            // block, while the timeouts double, would take minutes.
            let is_worth_asking = |peer| {
                let is_prompt =
                    !peers.is_quiet(peer, timeout, now) && self.shun_left(peer, now).is_zero();
                peers.report(peer).is_some()
                    && !peers.is_missing(peer)
                    && (!need.vouched || is_prompt)
            };
            let peer = match (need.source, asked) {
                (Source::Peer(peer) | Source::Reporter(peer), None) if is_worth_asking(peer) => {
                    Some(peer)
                }
                _ => self.choose(&request, &load, peers, timeout, now),
            };
            let Some(peer) = peer else { continue };
            if let Some(failed) = asked {
                self.shun(failed, timeout, now);
                metrics.peers[usize::from(failed)].unanswered.inc();
            }
            load[usize::from(peer)] += 1;
            metrics.peers[usize::from(peer)].requests.inc();
            let ask = self.congestion.ask(peer, need, now);
            let (due, coming_above) = (now + timeout, ask.coming_above());
            self.requests.insert(item, Request { need, due, asked: Some(peer), coming_above });
            asks.push(ask);
        }
        asks
    }

    /// Whether an overdue request's answer may just be behind others. All peers share our link, so
    /// it does not matter whose those are.
    fn is_queued(
        &self,
        request: &Request,
        allowance: Duration,
        timeout: Duration,
        now: SystemTime,
    ) -> bool {
        request.need.is_final()
            && request.asked.is_some()
            && now < self.last_answer + timeout
            && now < request.due + allowance + QUEUE_TIMEOUTS * timeout
    }

    /// A first request goes to the most promising peer. Later ones go round all that are up, so
    /// that no report, true or false, keeps us from the one that has the item.
    fn choose(
        &mut self,
        &Request { need, due, asked: failed, .. }: &Request,
        load: &[usize],
        peers: &Peers,
        timeout: Duration,
        now: SystemTime,
    ) -> Option<u8> {
        self.turn = (self.turn + 1) % load.len();
        let first = failed.map_or(self.turn, |peer| usize::from(peer) + 1);
        let in_turn = (first..first + load.len()).map(|peer| (peer % load.len()) as u8);
        let overdue = crate::elapsed(due, now);
        let up = in_turn
            .filter(|peer| !peers.is_missing(*peer))
            .filter_map(|peer| Some((peer, peers.recent(peer, 2 * timeout, now)?)));
        let mut admitted = (up.clone())
            .filter(|(peer, _)| !need.is_final() || self.congestion.admits(*peer, overdue, now));
        let is_free = |peer: u8| load[usize::from(peer)] < PEER_REQUESTS_MAX;
        if failed.is_some() {
            return admitted.find(|(peer, _)| is_free(*peer)).map(|(peer, _)| peer);
        }
        let lacks_it = |report: &Report| {
            matches!(need.source, Source::Height(height)
                if height <= report.pruned_height || height > report.committed_height)
        };
        // A peer is silent about what it lacks, which costs a timeout. An honest holder has room sooner.
        let holders = up.filter(|(_, report)| !lacks_it(report)).count();
        let awaits_holder = Committee::of(load.len()).includes_honest(holders);
        let candidates = admitted.filter(|(_, report)| !(awaits_holder && lacks_it(report)));
        let best = candidates.min_by_key(|(peer, report)| {
            let is_quiet = peers.is_quiet(*peer, timeout, now);
            (lacks_it(report), is_quiet, self.shun_left(*peer, now), load[usize::from(*peer)])
        });
        best.map(|(peer, _)| peer).filter(|peer| is_free(*peer))
    }
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeSet;

    use super::*;

    fn block_100() -> Need {
        Need {
            item: Item::Block(Digest::default()),
            above: 0,
            stretch_above: None,
            source: Source::Height(100),
            vouched: true,
            grace: Duration::ZERO,
        }
    }

    /// Who is asked for more items of block 100 than all windows hold. Peers 1 to 6 have committed
    /// these heights, and none answers.
    fn asked(heights: [u64; 6], failed: Option<u8>) -> BTreeSet<u8> {
        let (mut fetcher, mut peers) = (Fetcher::new(7), Peers::new(7));
        let (timeout, now) = (Duration::from_secs(1), SystemTime::UNIX_EPOCH);
        fetcher.congestion.timeout = timeout;
        for (peer, committed_height) in (1..).zip(heights) {
            peers.record(peer, Report { committed_height, ..Report::default() }, now);
        }
        let need = block_100();
        let request = Request { need, due: now, asked: failed, coming_above: None };
        BTreeSet::from_iter(std::iter::from_fn(|| {
            let peer = fetcher.choose(&request, &[0; 7], &peers, timeout, now)?;
            Some(fetcher.congestion.ask(peer, need, now).peer)
        }))
    }

    #[test]
    fn a_peer_that_is_behind_is_not_asked_while_honest_holders_are_only_busy() {
        assert_eq!(asked([100, 99, 100, 5, 200, 5], None), [1, 3, 5].into());
    }

    /// Its probes are the rarest, so the others would take each retry first.
    #[test]
    fn a_peer_that_was_asked_in_vain_is_asked_again_once_it_has_the_block() {
        let (mut fetcher, timeout) = (Fetcher::new(4), Duration::from_millis(300));
        fetcher.congestion.timeout = timeout;
        let need = block_100();
        let mut now = SystemTime::UNIX_EPOCH;
        for _ in 0..8 {
            fetcher.congestion.ask(0, need, now);
            now += 2 * timeout;
        }
        fetcher.reported(0, 5, 99);
        assert!(!fetcher.congestion.admits(0, Duration::ZERO, now));
        fetcher.reported(0, 99, 150);
        assert!(fetcher.congestion.admits(0, Duration::ZERO, now));
    }

    #[test]
    fn false_reports_keep_us_from_no_peer() {
        let all = BTreeSet::from_iter(1..7);
        assert_eq!(asked([100, 99, 99, 5, 200, 5], None), all);
        assert_eq!(asked([100, 99, 100, 5, 200, 5], Some(1)), all);
    }
}
