//! A traced request's critical path, and its floor.
//!
//! The path leads through the author, the leader, and the guardian whose shares came t-th. Each leg
//! begins where the one before ended, so they add up. Verifiers work beside it, and the last of
//! them is shown apart: if it is late, the proposal or the second vote waits.

use std::collections::BTreeMap;

use harbormint_crypto::Committee;
use harbormint_protocol::GuardianId;
use harbormint_steps::Step;

use crate::bench::{Part, Results, Workload, results::Passage};

pub const PROPOSAL: Leg = Leg("author to proposal", 2, 5);
pub const VOTES: Leg = Leg("proposal and two votes", 5, 6);
pub const LEGS: [Leg; 8] = [
    Leg("gateway to author", 0, 1),
    Leg("author's job and batch", 1, 2),
    PROPOSAL,
    VOTES,
    Leg("fsync, reserve, apply", 6, 7),
    Leg("signing and bulletin", 7, 8),
    Leg("t-th reply", 8, 9),
    Leg("gateway's job", 9, 10),
];
pub const SPREADING: Leg = Leg("author to verifier", 2, 3);
pub const BESIDE: [Leg; 2] = [SPREADING, Leg("last verifier's job", 3, 4)];
pub const WHOLE: Leg = Leg("all, at the gateway", 0, PLACES - 1);

/// What several guardians do for each request, and its place in [`Times`]. Only those that verify
/// a batch tell when it came, since the others would have to hash it for the trace alone.
pub const MILESTONES: [(&str, usize); 5] = [
    ("has the batch", 3),
    ("has verified it", 4),
    ("has the final block", 6),
    ("has applied the block", 7),
    ("has replied", 8),
];
/// Which of them are the batch's arrival and the block's finality.
pub const ARRIVAL: usize = 0;
pub const FINAL: usize = 2;

const PLACES: usize = 1 + LEGS.len() + BESIDE.len();

/// A step's name, and the places in [`Times`] of its beginning and end.
#[derive(Clone, Copy, PartialEq)]
pub struct Leg(pub &'static str, pub usize, pub usize);

/// When a request was submitted, which is 0, and when each step ended, in ms.
type Times = [f64; PLACES];

/// One request's way.
pub struct Path {
    pub submitted_s: f64,
    pub times: Times,
    pub floor: Times,
    /// Whom the request waited for until each of the times.
    pub parts: [Part; PLACES],
    /// When each guardian that reached one of the [`MILESTONES`] did, in ms.
    pub milestones: [BTreeMap<Part, f64>; MILESTONES.len()],
}

/// What has happened to each block or request, earliest first.
type Histories<'a> = BTreeMap<u64, Vec<&'a Passage>>;

/// The path of each traced request that was submitted at a time that `counts`. It is `None` if the
/// request was refused, had no answer, or lacks a step.
pub fn all(
    Results { setup, servers, .. }: &Results,
    counts: impl Fn(f64) -> bool,
) -> Vec<Option<Path>> {
    let mut passages: Vec<_> = servers.passages.iter().collect();
    passages.sort_by(|a, b| a.at_s.total_cmp(&b.at_s));
    let (mut blocks, mut requests) = (Histories::new(), Histories::new());
    for passage in passages {
        let histories = if passage.step.is_of_block() { &mut blocks } else { &mut requests };
        histories.entry(passage.subject).or_default().push(passage);
    }
    let chosen = requests.values().filter(|request| {
        request.iter().find(|it| it.step == Step::Submitted).is_some_and(|it| counts(it.at_s))
    });
    chosen.map(|request| Path::of(request, &blocks, &setup.workload)).collect()
}

impl Path {
    pub fn ms(&self, Leg(_, from, to): Leg) -> f64 {
        self.times[to] - self.times[from]
    }

    /// Walks back from the answer. Where a step was taken twice, the later one counts.
    fn of(request: &[&Passage], blocks: &Histories, workload: &Workload) -> Option<Self> {
        let t = Committee::of(workload.guardians).quorum();
        let first = |step| request.iter().find(|it| it.step == step);
        let (submitted, answered) = (first(Step::Submitted)?, first(Step::Answered)?);
        let heard = request.iter().filter(|it| matches!(it.step, Step::Heard(_))).nth(t - 1)?;
        let Step::Heard(replier) = heard.step else { return None };
        let by = |guardian| move |it: &&&Passage| it.part == Part::Guardian(guardian);
        let sent = request.iter().filter(by(replier)).find(|it| it.step == Step::Sent)?;
        let (decided, height) =
            request.iter().filter(by(replier)).find_map(|it| match it.step {
                Step::Decided(height) => Some((it, height)),
                _ => None,
            })?;
        let block = blocks.get(&height)?;
        let committed = block.iter().filter(by(replier)).find(|it| it.step == Step::Committed)?;
        let proposed = last_before(committed, block, |it| it.step == Step::Proposed)?;
        let batched = last_before(proposed, request, |it| it.step == Step::Batched)?;
        let is_offer = |it: &Passage| it.step == Step::Offered && it.part == batched.part;
        let offered = last_before(batched, request, is_offer)?;
        let verified = last_before(committed, request, |it| matches!(it.step, Step::Verified(_)));
        let (received_s, verified_s) = match verified {
            Some(&Passage { at_s, step: Step::Verified(took), .. }) => {
                (at_s - took.as_secs_f64(), at_s)
            }
            _ => (batched.at_s, batched.at_s),
        };
        let times = [
            submitted.at_s,
            offered.at_s,
            batched.at_s,
            received_s,
            verified_s,
            proposed.at_s,
            committed.at_s,
            decided.at_s,
            sent.at_s,
            heard.at_s,
            answered.at_s,
        ];
        let since_ms = |at_s: f64| (at_s - submitted.at_s) * 1e3;
        let at_each = |history: &[&Passage], at_s: &dyn Fn(&Passage) -> Option<f64>| {
            // Backwards, so that a guardian's first time stays.
            history.iter().rev().filter_map(|it| Some((it.part, since_ms(at_s(it)?)))).collect()
        };
        let took_s = |it: &Passage| match it.step {
            Step::Verified(took) => Some(took.as_secs_f64()),
            _ => None,
        };
        let verifier = verified.unwrap_or(batched).part;
        let [gateway, author, leader, replier] =
            [answered, batched, proposed, sent].map(|it| it.part);
        Some(Self {
            submitted_s: submitted.at_s,
            times: times.map(since_ms),
            floor: floor(workload, author.guardian()?, leader.guardian()?),
            parts: [
                gateway, author, author, verifier, verifier, leader, replier, replier, replier,
                replier, gateway,
            ],
            milestones: [
                at_each(request, &|it| Some(it.at_s - took_s(it)?)),
                at_each(request, &|it| took_s(it).map(|_| it.at_s)),
                at_each(block, &|it| (it.step == Step::Committed).then_some(it.at_s)),
                at_each(request, &|it| matches!(it.step, Step::Decided(_)).then_some(it.at_s)),
                at_each(request, &|it| (it.step == Step::Sent).then_some(it.at_s)),
            ],
        })
    }
}

fn last_before<'a>(
    next: &Passage,
    history: &[&'a Passage],
    is_wanted: impl Fn(&Passage) -> bool,
) -> Option<&'a Passage> {
    history.iter().copied().rfind(|it| it.at_s <= next.at_s && is_wanted(it))
}

/// The same path if work took no time, nothing was lost, and every guardian was up.
///
/// The reserve costs one way, since it could hear of a block as soon as the guardians do.
fn floor(workload: &Workload, author: GuardianId, leader: GuardianId) -> Times {
    let (network, t) = (&workload.network, Committee::of(workload.guardians).quorum());
    let all = || (0..).map(GuardianId).take(workload.guardians);
    let way = |from, to| if from == to { 0.0 } else { network.between_ms(from, to) / 2.0 };
    // Of all guardians, the one for which `time` is the t-th least.
    let t_th = |time: &dyn Fn(GuardianId) -> f64| {
        let mut times: Vec<_> = all().map(|guardian| (guardian, time(guardian))).collect();
        *times.select_nth_unstable_by(t - 1, |a, b| a.1.total_cmp(&b.1)).1
    };

    let batched = network.gateways_ms(author) / 2.0;
    let (verified, proposed) =
        (t_th(&|it| batched + way(author, it)).1, batched + way(author, leader));
    let quorum_at =
        |to, sent: &dyn Fn(GuardianId) -> f64| t_th(&|from| sent(from) + way(from, to)).1;
    let notarized = |to| quorum_at(to, &|it| proposed + way(leader, it));
    let attested = |to| quorum_at(to, &|it| batched + way(author, it));
    let second_votes: Vec<_> = all().map(|it| notarized(it).max(attested(it))).collect();
    let finals: Vec<_> = all().map(|to| quorum_at(to, &|it| second_votes[it.index()])).collect();
    let reserve = network.reserve_round_trip_ms / 2.0;
    let (replier, heard) = t_th(&|it| finals[it.index()] + reserve + network.gateways_ms(it) / 2.0);
    let committed = finals[replier.index()];
    let sent = committed + reserve;
    [0.0, batched, batched, verified, verified, proposed, committed, sent, sent, heard, heard]
}

#[cfg(test)]
mod tests {
    use std::time::Duration;

    use super::*;
    use crate::bench::workload::tests::minimal;

    const FAR: &str =
        "[network]\nround_trip_ms = 80\ngateway_round_trip_ms = 80\nreserve_round_trip_ms = 80";

    #[test]
    fn the_floor_is_six_ways_and_one_more_for_the_reserve() {
        let floor = floor(&minimal(FAR).unwrap(), GuardianId(0), GuardianId(1));
        assert_eq!(floor, [0, 1, 1, 2, 2, 2, 5, 6, 6, 7, 7].map(|ways| f64::from(ways) * 40.0));
    }

    #[test]
    fn the_floor_does_not_wait_for_one_far_guardian() {
        let network = "[network]\ngateway_round_trips_ms = [2, 2, 2, 900]\nround_trips_ms = \
            [[0, 20, 20, 900], [20, 0, 20, 900], [20, 20, 0, 900], [900, 900, 900, 0]]";
        assert_eq!(floor(&minimal(network).unwrap(), GuardianId(0), GuardianId(1))[10], 42.0);
    }

    #[test]
    fn the_path_leads_through_the_steps_that_the_answer_waited_for() {
        let at = |ms: u32, guardian: Option<u8>, step| {
            let part = guardian.map_or(Part::Gateway(0), |it| Part::Guardian(GuardianId(it)));
            Passage { at_s: f64::from(ms) / 1e3, part, step, subject: 9 }
        };
        let heard = |ms, guardian| at(ms, None, Step::Heard(GuardianId(guardian)));
        let verified = |ms, by| at(ms, Some(by), Step::Verified(Duration::from_millis(7)));
        let request = [
            at(0, None, Step::Submitted),
            // This guardian turned it away.
            at(40, Some(3), Step::Offered),
            at(120, Some(0), Step::Offered),
            at(125, Some(0), Step::Batched),
            verified(172, 1),
            verified(180, 2),
            verified(250, 3),
            verified(360, 0),
            at(395, Some(1), Step::Decided(9)),
            at(400, Some(2), Step::Decided(9)),
            at(401, Some(1), Step::Sent),
            at(403, Some(2), Step::Sent),
            heard(441, 1),
            heard(442, 0),
            heard(444, 2),
            heard(446, 3),
            at(450, None, Step::Answered),
        ];
        let block = [
            // This view was abandoned.
            at(100, Some(3), Step::Proposed),
            at(230, Some(1), Step::Proposed),
            at(351, Some(1), Step::Committed),
            at(355, Some(2), Step::Committed),
        ];
        let (blocks, workload) = ([(9, block.iter().collect())].into(), minimal(FAR).unwrap());
        let path = |passages: &[Passage]| Path::of(&Vec::from_iter(passages), &blocks, &workload);
        let times = path(&request).unwrap().times.map(|ms| ms.round() as u32);
        assert_eq!(times, [0, 120, 125, 243, 250, 230, 355, 400, 403, 444, 450]);
        assert!(path(&request[..16]).is_none());
    }
}
