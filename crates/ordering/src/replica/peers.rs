//! What the other guardians last reported.

use std::{
    cmp::Reverse,
    time::{Duration, SystemTime},
};

use harbormint_crypto::Committee;

use crate::{
    Heard, Tip,
    block::Place,
    limits::{LEAD_BLOCKS_MAX, QUIET_REPORT_GAP, QUIET_SILENCE_MAX},
    wire::{Activity, Report},
};

pub(crate) struct Peers {
    reports: Vec<Option<(Report, SystemTime)>>,
    /// For each lane, when each peer last asked us for a batch of it.
    lacks: Vec<Vec<Option<SystemTime>>>,
    /// Those that have fallen silent, with a bit for each.
    missing: u32,
    /// When each last came back from there.
    back_at: Vec<Option<SystemTime>>,
    /// Until then, an idle peer cannot have known that we wanted to hear more of it. While we are
    /// idle ourselves there is no such time, however long ago the last roll call was.
    excused_until: Option<SystemTime>,
}

impl Peers {
    pub(super) fn new(guardians: usize) -> Self {
        let lacks = vec![vec![None; guardians]; guardians];
        let (back_at, excused_until) = (vec![None; guardians], None);
        Self { reports: vec![None; guardians], lacks, missing: 0, back_at, excused_until }
    }

    pub(super) fn record(&mut self, peer: u8, report: Report, now: SystemTime) {
        self.reports[usize::from(peer)] = Some((report, now));
        if self.is_missing(peer) {
            self.back_at[usize::from(peer)] = Some(now);
        }
    }

    /// Finds the peers that a quorum has outlived by `patience`. Returns whether that is news.
    ///
    /// A clock would not do: when we stall, or the whole network does, no peer is to blame.
    pub(super) fn call_roll(
        &mut self,
        patience: Duration,
        excused_until: Option<SystemTime>,
        now: SystemTime,
    ) -> bool {
        self.excused_until = excused_until;
        let heard = self.reports.iter().map(|last| last.as_ref().map(|it| self.alive_at(it, now)));
        let quorum_heard =
            nth_greatest(heard.clone().collect(), Committee::of(self.reports.len()).quorum() - 1);
        let silent = heard
            .enumerate()
            .filter(|(_, at)| at.is_some_and(|at| Some(at + patience) < quorum_heard));
        let missing = silent.fold(0, |all, (peer, _)| all | 1 << peer);
        std::mem::replace(&mut self.missing, missing) != missing
    }

    pub(super) fn missing(&self) -> u32 {
        self.missing
    }

    /// Whether the peer had fallen silent at the last roll call.
    pub fn is_missing(&self, peer: u8) -> bool {
        self.missing & 1 << peer != 0
    }

    /// Whether we miss the peer, and so do enough of the others to make a quorum.
    pub fn is_missed_by_quorum(&self, peer: u8) -> bool {
        let agree = self.present().filter(|report| report.missing & 1 << peer != 0);
        self.is_missing(peer) && agree.count() + 1 >= Committee::of(self.reports.len()).quorum()
    }

    /// What a view costs the slowest of the peers that make the quickest quorum with us.
    pub fn view_cost(&self) -> Duration {
        let voters = self.present().filter(|report| report.voting);
        let costs = voters.map(|report| Reverse(report.view_ms)).collect();
        let Reverse(cost_ms) = nth_greatest(costs, Committee::of(self.reports.len()).quorum() - 1);
        Duration::from_millis(cost_ms.into())
    }

    /// What a view costs `peer`, by its own word.
    pub fn view_cost_of(&self, peer: u8) -> Duration {
        Duration::from_millis(self.report(peer).map_or(0, |report| report.view_ms).into())
    }

    /// The most that a view costs any peer but `leader`, by its own word.
    pub fn dearest_view(&self, leader: u8) -> Duration {
        let others = (0..).take(self.reports.len()).filter(|peer| *peer != leader);
        others.map(|peer| self.view_cost_of(peer)).max().unwrap_or_default()
    }

    /// A backlog that some honest peer has, or exceeds.
    pub(super) fn backlog(&self) -> Duration {
        let backlogs = self.present().map(|report| report.backlog_ms).collect();
        let faults = Committee::of(self.reports.len()).faults();
        Duration::from_millis(nth_greatest(backlogs, faults + 1).into())
    }

    pub(super) fn record_lack(&mut self, peer: u8, author: u8, now: SystemTime) {
        self.lacks[usize::from(author)][usize::from(peer)] = Some(now);
    }

    /// Whether some peers are likely to lack this lane. Its author is missing, or came back `within`
    /// this long and some peer misses it still, or more peers than could be lying have asked for it.
    pub(super) fn is_scarce(&self, author: usize, within: Duration, now: SystemTime) -> bool {
        let is_recent = |at: &SystemTime| crate::elapsed(*at, now) <= within;
        let askers = self.lacks[author].iter().copied().flatten().filter(is_recent).count();
        let is_missed = self.present().any(|report| report.missing & 1 << author != 0);
        self.is_missing(author as u8)
            || is_missed && self.back_at[author].as_ref().is_some_and(is_recent)
            || askers > Committee::of(self.reports.len()).faults()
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
            ready: report.ready,
            is_short_of_disk: report.is_short_of_disk,
        };
        self.reports.iter().map(|last| last.as_ref().map(heard)).collect()
    }

    pub fn silence(&self, peer: u8, now: SystemTime) -> Option<Duration> {
        self.reports[usize::from(peer)]
            .as_ref()
            .map(|last| crate::elapsed(self.alive_at(last, now), now))
    }

    /// What the busiest of the peers that still report is doing.
    pub fn activity(&self, now: SystemTime) -> Activity {
        let recent = self.reports.iter().flatten().filter(|(_, at)| *at + QUIET_REPORT_GAP > now);
        recent.map(|(report, _)| report.activity).max().unwrap_or(Activity::Idle)
    }

    /// Until when a report shows that its sender is alive.
    fn alive_at(&self, (report, at): &(Report, SystemTime), now: SystemTime) -> SystemTime {
        match report.activity {
            Activity::Idle => {
                self.excused_until.unwrap_or(now).min(now).clamp(*at, *at + QUIET_SILENCE_MAX)
            }
            Activity::Watching | Activity::Waiting => *at,
        }
    }

    /// The peer's report, if it came `within` this long.
    pub fn recent(&self, peer: u8, within: Duration, now: SystemTime) -> Option<&Report> {
        self.report(peer).filter(|_| self.silence(peer, now) <= Some(within))
    }

    /// Whether a report of the peer's is overdue. It may have died, and not be missed yet.
    pub fn is_quiet(&self, peer: u8, timeout: Duration, now: SystemTime) -> bool {
        self.recent(peer, timeout / 3, now).is_none()
    }

    /// Whether the peer votes, and was heard `within` this long.
    pub fn is_up(&self, peer: u8, within: Duration, now: SystemTime) -> bool {
        self.recent(peer, within, now).is_some_and(|report| report.voting)
    }

    /// Whether enough peers are up to make a quorum with us.
    pub fn quorum_is_up(&self, within: Duration, now: SystemTime) -> bool {
        let up = (0..).take(self.reports.len()).filter(|peer| self.is_up(*peer, within, now));
        up.count() + 1 >= Committee::of(self.reports.len()).quorum()
    }

    /// Like [`Self::quorum_is_up`], but by when the reports came. Being idle excuses nobody.
    pub(super) fn hears_quorum(&self, within: Duration, now: SystemTime) -> bool {
        let recent = self.reports.iter().flatten().filter(|(_, at)| *at + within >= now);
        let voters = recent.filter(|(report, _)| report.voting).count();
        Committee::of(self.reports.len()).is_quorum(voters + 1)
    }

    /// The greatest value that an honest guardian reports or exceeds.
    pub fn vouched(&self, value: impl Fn(&Report) -> u64) -> u64 {
        nth_greatest(
            self.reports().map(value).collect(),
            Committee::of(self.reports.len()).faults() + 1,
        )
    }

    /// How far a quorum could order each lane, given how far we could.
    pub(super) fn held_by_quorum(&self, ours: &[Tip]) -> Vec<Place> {
        self.held_among(self.reports().collect(), ours)
    }

    /// The same, without those who are missing or far below `height`, and so would not vote now.
    ///
    /// They may be honest. Then f cheats decide the answer, and nothing may wait for it for long.
    pub(super) fn held_by_voters(&self, ours: &[Tip], height: u64) -> Vec<Place> {
        self.held_among(self.present().filter(|report| keeps_up(report, height)).collect(), ours)
    }

    fn held_among(&self, reports: Vec<&Report>, ours: &[Tip]) -> Vec<Place> {
        let lane = |(author, ours): (usize, &Tip)| {
            let theirs = reports.iter().map(|report| report.tips[author].place());
            nth_greatest(
                theirs.chain([ours.place()]).collect(),
                Committee::of(self.reports.len()).quorum(),
            )
        };
        ours.iter().enumerate().map(lane).collect()
    }

    /// The reports of the peers that are not missing.
    fn present(&self) -> impl Iterator<Item = &Report> {
        let peers = (0..).take(self.reports.len()).filter(|peer| !self.is_missing(*peer));
        peers.filter_map(|peer| self.report(peer))
    }
}

/// Whether the reporter is not far behind a guardian at `height`.
pub(super) fn keeps_up(report: &Report, height: u64) -> bool {
    report.committed_height >= height.saturating_sub(LEAD_BLOCKS_MAX)
}

pub(super) fn nth_greatest<T: Copy + Default + Ord>(mut values: Vec<T>, n: usize) -> T {
    values.sort_unstable();
    values.iter().rev().nth(n - 1).copied().unwrap_or_default()
}

#[cfg(test)]
mod tests {
    use super::*;

    /// The batch that wakes us is filed before any roll call, and its verifiers must not seem silent.
    #[test]
    fn an_idle_peer_counts_as_heard_until_we_have_woken_or_its_report_is_too_old() {
        let at = |ms| SystemTime::UNIX_EPOCH + Duration::from_millis(ms);
        let mut peers = Peers::new(4);
        peers.record(1, Report { activity: Activity::Idle, ..Report::default() }, at(0));
        peers.call_roll(Duration::ZERO, None, at(0));
        let silence_ms = |peers: &Peers, ms| peers.silence(1, at(ms)).unwrap().as_millis();
        assert_eq!([900, 3000].map(|ms| silence_ms(&peers, ms)), [0, 500]);
        peers.call_roll(Duration::ZERO, Some(at(1000)), at(900));
        assert_eq!([950, 1200].map(|ms| silence_ms(&peers, ms)), [0, 200]);
    }
}
