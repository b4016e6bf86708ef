//! What the other guardians last reported.

use std::time::{Duration, SystemTime};

use crate::{
    Heard, Tip,
    anchor::Place,
    limits::{faults, quorum},
    wire::Report,
};

pub(crate) struct Peers {
    reports: Vec<Option<(Report, SystemTime)>>,
    /// For each lane, when each peer last asked us for a batch of it.
    lacks: Vec<Vec<Option<SystemTime>>>,
}

impl Peers {
    pub(super) fn new(guardians: usize) -> Self {
        Self { reports: vec![None; guardians], lacks: vec![vec![None; guardians]; guardians] }
    }

    pub(super) fn record(&mut self, peer: u8, report: Report, now: SystemTime) {
        self.reports[usize::from(peer)] = Some((report, now));
    }

    pub(super) fn record_lack(&mut self, peer: u8, author: u8, now: SystemTime) {
        self.lacks[usize::from(author)][usize::from(peer)] = Some(now);
    }

    /// Whether more peers than could be lying have asked for this lane `within` this long.
    pub(super) fn is_lacking(&self, author: usize, within: Duration, now: SystemTime) -> bool {
        let asked = self.lacks[author].iter().flatten();
        asked.filter(|at| crate::elapsed(**at, now) <= within).count() > faults(self.reports.len())
    }

    pub fn report(&self, peer: u8) -> Option<&Report> {
        self.reports[usize::from(peer)].as_ref().map(|(report, _)| report)
    }

    pub fn reports(&self) -> impl Iterator<Item = &Report> {
        self.reports.iter().flatten().map(|(report, _)| report)
    }

    pub fn heard(&self) -> Vec<Option<Heard>> {
        let heard = |(report, at): &(Report, SystemTime)| Heard {
            at: *at,
            height: report.committed_height,
            voting: report.voting,
        };
        self.reports.iter().map(|last| last.as_ref().map(heard)).collect()
    }

    pub fn silence(&self, peer: u8, now: SystemTime) -> Option<Duration> {
        self.reports[usize::from(peer)].as_ref().map(|(_, heard)| crate::elapsed(*heard, now))
    }

    /// The peer's report, if it came `within` this long.
    pub fn recent(&self, peer: u8, within: Duration, now: SystemTime) -> Option<&Report> {
        self.report(peer).filter(|_| self.silence(peer, now) <= Some(within))
    }

    /// Whether the peer votes, and was heard `within` this long.
    pub fn is_up(&self, peer: u8, within: Duration, now: SystemTime) -> bool {
        self.recent(peer, within, now).is_some_and(|report| report.voting)
    }

    /// Whether enough peers are up to make a quorum with us.
    pub fn quorum_is_up(&self, within: Duration, now: SystemTime) -> bool {
        let up = (0..).take(self.reports.len()).filter(|peer| self.is_up(*peer, within, now));
        up.count() + 1 >= quorum(self.reports.len())
    }

    /// The greatest value that an honest guardian reports or exceeds.
    pub fn vouched(&self, value: impl Fn(&Report) -> u64) -> u64 {
        nth_greatest(self.reports().map(value).collect(), faults(self.reports.len()) + 1)
    }

    /// How far a quorum could order each lane, given how far we could.
    pub fn held_by_quorum(&self, ours: &[Tip]) -> Vec<Place> {
        let lane = |(author, ours): (usize, &Tip)| {
            let theirs = self.reports().map(|report| report.tips[author].place());
            nth_greatest(theirs.chain([ours.place()]).collect(), quorum(self.reports.len()))
        };
        ours.iter().enumerate().map(lane).collect()
    }
}

fn nth_greatest<T: Copy + Default + Ord>(mut values: Vec<T>, n: usize) -> T {
    values.sort_unstable();
    values.iter().rev().nth(n - 1).copied().unwrap_or_default()
}
