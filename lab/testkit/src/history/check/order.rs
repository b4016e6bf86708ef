//! Promise 3: one sequence of changes, which agrees with the clients' clocks.

use borsh::BorshSerialize;
use harbormint_protocol::{Digest, LedgerHead, RequestId, hash};
use rayon::prelude::*;

use super::{Facts, Fate, Moment, Promise, Run, accepted};

/// The accepted requests in the order of their positions.
pub struct Order<'a> {
    pub accepted: Vec<(u64, &'a Fate)>,
    /// Those of them that have a payout.
    pub redemptions: Vec<(u64, RequestId)>,
    /// The amendments, as far as the heads show where they are.
    amendments: Vec<(u64, Digest)>,
}

/// The highest position seen by each moment.
pub struct Timeline(Vec<(Moment, u64)>);

/// What takes a position. Clients never see a `Paid`, so those are the gaps between acceptances,
/// and each settles the oldest redemption that is still unpaid.
#[derive(BorshSerialize)]
#[borsh(use_discriminant = true)]
#[repr(u8)]
enum Change {
    Accepted(RequestId) = 0,
    Paid(RequestId) = 1,
    Amended(Digest) = 3,
}

/// The search for their places grows with the power of this.
const AMENDMENTS_BETWEEN_MARKS_MAX: usize = 4;

pub fn check<'a>(run: &Run, fates: &'a [Fate], facts: &Facts) -> Order<'a> {
    let mut order = Order::new(run, fates);

    let honest = facts.marks.iter().filter(|&&(guardian, at, _)| run.was_honest(guardian, at));
    let mut marks: Vec<_> = honest.map(|(.., mark)| *mark).chain([run.opening.mark]).collect();
    marks.par_sort_unstable_by_key(|mark| (mark.position, mark.head));
    marks.dedup();
    for fork in marks.chunk_by(|a, b| a.position == b.position).filter(|heads| heads.len() > 1) {
        run.broken(Promise::OneOrder, format!("position {} has two heads", fork[0].position));
    }
    marks.dedup_by_key(|mark| mark.position);
    marks.retain(|mark| mark.position >= run.opening.mark.position);

    if run.is_whole {
        order.place_amendments(run, &marks);
    }
    let positions_chained =
        marks.par_windows(2).map(|pair| order.chain(run, pair[0], pair[1])).sum();
    let end = marks.last().map_or(0, |mark| mark.position.0);
    if run.is_whole {
        order.check_gaps(run, end);
    }
    run.note(|verdict| {
        verdict.tally.marks = marks.len() as u64;
        verdict.tally.positions = end - run.opening.mark.position.0;
        verdict.tally.positions_chained = positions_chained;
    });

    let honest = facts.progress.iter().filter(|&&(guardian, at, _)| run.was_honest(guardian, at));
    let seen = Timeline::new(honest.map(|&(_, at, position)| (at, position)).collect());
    order.accepted.par_iter().filter(|(_, fate)| fate.has_one_sender).for_each(
        |(position, fate)| {
            let floor = seen.before(fate.sent.at).max(run.opening.mark.position.0);
            if *position <= floor {
                let how = format!("{} is at {position}, but was sent after {floor}", fate.sent.id);
                run.broken(Promise::RealTime, how);
            }
        },
    );
    order
}

impl<'a> Order<'a> {
    /// The requests accepted up to `position`.
    pub fn up_to(&self, position: u64) -> &[(u64, &'a Fate)] {
        &self.accepted[..self.accepted.partition_point(|(at, _)| *at <= position)]
    }

    /// The redemptions accepted up to `position`.
    pub fn redemptions_up_to(&self, position: u64) -> &[(u64, RequestId)] {
        &self.redemptions[..self.redemptions.partition_point(|(at, _)| *at <= position)]
    }

    /// How many of the run's positions up to `position` hold no request or amendment that the record knows.
    pub fn gaps_up_to(&self, run: &Run, position: u64) -> u64 {
        let known =
            self.up_to(position).len() + self.amendments.partition_point(|(at, _)| *at <= position);
        position.saturating_sub(run.opening.mark.position.0 + known as u64)
    }

    fn new(run: &Run, fates: &'a [Fate]) -> Self {
        let mut accepted: Vec<_> = accepted(fates).collect();
        accepted.par_sort_unstable_by_key(|(position, _)| *position);
        for pair in accepted.windows(2).filter(|pair| pair[0].0 == pair[1].0) {
            let ((position, a), (_, b)) = (pair[0], pair[1]);
            run.broken(
                Promise::OneOrder,
                format!("{} and {} are at {position}", a.sent.id, b.sent.id),
            );
        }
        let redemptions = accepted.par_iter().filter(|(_, fate)| fate.sent.payout.is_some());
        let redemptions = redemptions.map(|(position, fate)| (*position, fate.sent.id)).collect();
        Self { accepted, redemptions, amendments: Vec::new() }
    }

    /// A link does not say which position it took. Only one of the gaps leads to the next head.
    fn place_amendments(&mut self, run: &Run, marks: &[LedgerHead]) {
        let ids = Vec::from_iter(run.federation.amendments().0.iter().map(|it| it.amendment.id()));
        for pair in marks.windows(2) {
            let unplaced = &ids[self.amendments.len()..];
            let mut counts = 0..=unplaced.len().min(AMENDMENTS_BETWEEN_MARKS_MAX);
            if unplaced.is_empty()
                || !counts.any(|count| self.place(run, &unplaced[..count], pair[0], pair[1]))
            {
                return;
            }
        }
    }

    fn place(&mut self, run: &Run, ids: &[Digest], from: LedgerHead, to: LedgerHead) -> bool {
        let Some((id, later)) = ids.split_first() else { return self.follows(run, from, to) };
        let start = self.amendments.last().map_or(0, |(at, _)| *at).max(from.position.0);
        for position in start + 1..=to.position.0 {
            if self.up_to(position).last().is_none_or(|(at, _)| *at != position) {
                self.amendments.push((position, *id));
                if self.place(run, later, from, to) {
                    return true;
                }
                self.amendments.pop();
            }
        }
        false
    }

    /// Each gap needs an earlier redemption of its own, or it hides a request that nobody sent.
    fn check_gaps(&self, run: &Run, end: u64) {
        let before_each = self.redemptions.iter().map(|(position, _)| position.saturating_sub(1));
        let is_overdrawn =
            |&p: &u64| self.gaps_up_to(run, p) > self.redemptions_up_to(p).len() as u64;
        if let Some(position) = before_each.chain([end]).find(is_overdrawn) {
            run.broken(
                Promise::NoTheft,
                format!("a change at or before {position} is unaccounted for"),
            );
        }
    }

    /// Works out the head at `to` from the one at `from`. Returns how many positions that proved.
    fn chain(&self, run: &Run, from: LedgerHead, to: LedgerHead) -> u64 {
        let (start, end) = (from.position.0, to.position.0);
        let known = &self.up_to(end)[self.up_to(start).len()..];
        if !run.is_whole && known.len() as u64 != end - start {
            return 0;
        }
        if self.follows(run, from, to) {
            return end - start;
        }
        run.broken(Promise::OneOrder, format!("the head at {end} does not follow from {start}"));
        0
    }

    fn follows(&self, run: &Run, from: LedgerHead, to: LedgerHead) -> bool {
        let (start, end) = (from.position.0, to.position.0);
        let mut unpaid = self.redemptions.iter().skip(self.gaps_up_to(run, start) as usize);
        let mut known = self.up_to(end)[self.up_to(start).len()..].iter().peekable();
        let change = |position| {
            let amendment = self.amendments.iter().find(|(at, _)| *at == position);
            Some(match (known.next_if(|(at, _)| *at == position), amendment) {
                (Some((_, fate)), _) => Change::Accepted(fate.sent.id),
                (None, Some((_, id))) => Change::Amended(*id),
                (None, None) => Change::Paid(unpaid.next().filter(|(at, _)| *at < position)?.1),
            })
        };
        let changes: Option<Vec<_>> = (start + 1..=end).map(change).collect();
        changes.is_some_and(|changes| leads(from, &changes, to))
    }
}

impl Timeline {
    pub fn new(mut seen: Vec<(Moment, u64)>) -> Self {
        seen.par_sort_unstable();
        seen.dedup_by(|later, earlier| later.0.part == earlier.0.part && later.1 <= earlier.1);
        Self(seen)
    }

    /// The highest position that was seen strictly before `moment`, on its clock.
    pub fn before(&self, moment: Moment) -> u64 {
        let earlier = &self.0[..self.0.partition_point(|(at, _)| *at < moment)];
        earlier.last().filter(|(at, _)| at.part == moment.part).map_or(0, |(_, position)| *position)
    }
}

/// Whether `changes` lead from one head to the other. The record does not say where an era began.
fn leads(from: LedgerHead, changes: &[Change], to: LedgerHead) -> bool {
    let mut marks = vec![from];
    for change in changes {
        let next = |mark: LedgerHead| {
            let head = hash("harbormint/1/head", &(mark.head, change));
            let eras = mark.era_number()..=to.era_number();
            eras.map(move |era| LedgerHead { head, ..to }.stamped(era))
        };
        marks = marks.into_iter().flat_map(next).collect();
    }
    marks.contains(&to)
}
