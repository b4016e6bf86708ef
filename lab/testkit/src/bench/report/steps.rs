//! Where the wait goes: the mean time of each step on a request's critical path, beside its floor.
//!
//! The path leads through the author, the leader, and the guardian whose shares came t-th. Each step
//! begins where the one before ended, so the means add up. Verifiers work beside it, and the last of
//! them is shown apart: if it is late, the proposal or the second vote waits.

use std::{collections::BTreeMap, fmt};

use harbormint_crypto::Committee;
use harbormint_protocol::GuardianId;
use harbormint_steps::Step;
use serde::Serialize;

use crate::bench::{Results, Workload, results::Passage};

/// Each step's name, and the places in [`Times`] of its beginning and end.
const PATH: [(&str, usize, usize); 8] = [
    ("gateway to author", 0, 1),
    ("author's job and batch", 1, 2),
    ("author to proposal", 2, 5),
    ("proposal and two votes", 5, 6),
    ("fsync, reserve, apply", 6, 7),
    ("signing and bulletin", 7, 8),
    ("t-th reply", 8, 9),
    ("gateway's job", 9, 10),
];
const BESIDE: [(&str, usize, usize); 2] =
    [("author to verifier", 2, 3), ("last verifier's job", 3, 4)];

/// When a request was submitted, and when each step ended, in ms.
type Times = [f64; 1 + PATH.len() + BESIDE.len()];

/// The traced requests that were submitted in measured phases, and whose whole path is known.
#[derive(Clone, Debug, Serialize)]
pub struct Steps {
    requests: usize,
    each: Vec<Span>,
    all: Span,
    beside: Vec<Span>,
}

#[derive(Clone, Debug, Serialize)]
struct Span {
    step: &'static str,
    floor_ms: f64,
    mean_ms: f64,
    p99_ms: f64,
}

/// One request's way.
struct Path {
    times: Times,
    floor: Times,
}

/// What has happened to each block or request, earliest first.
type Histories<'a> = BTreeMap<u64, Vec<&'a Passage>>;

impl Steps {
    /// `None` if no request was traced from end to end.
    pub fn of(Results { setup, servers, .. }: &Results) -> Option<Self> {
        let mut passages: Vec<_> = servers.passages.iter().collect();
        passages.sort_by(|a, b| a.at_s.total_cmp(&b.at_s));
        let (mut blocks, mut requests) = (Histories::new(), Histories::new());
        for passage in passages {
            let histories = if passage.step.is_of_block() { &mut blocks } else { &mut requests };
            histories.entry(passage.subject).or_default().push(passage);
        }
        let paths = requests.values().filter_map(|it| Path::of(it, &blocks, &setup.workload));
        let paths: Vec<_> = paths.collect();
        let span = |(name, from, to)| Span::of(name, &paths, from, to);
        Some(Self {
            requests: paths.len(),
            each: PATH.into_iter().map(span).collect::<Option<_>>()?,
            all: span(("all, at the gateway", 0, PATH.len() + BESIDE.len()))?,
            beside: BESIDE.into_iter().map(span).collect::<Option<_>>()?,
        })
    }
}

impl Span {
    fn of(step: &'static str, paths: &[Path], from: usize, to: usize) -> Option<Self> {
        let count = paths.len() as f64;
        let mut spans: Vec<_> = paths.iter().map(|it| it.times[to] - it.times[from]).collect();
        spans.sort_by(f64::total_cmp);
        Some(Self {
            step,
            floor_ms: paths.iter().map(|it| it.floor[to] - it.floor[from]).sum::<f64>() / count,
            mean_ms: spans.iter().sum::<f64>() / count,
            p99_ms: *spans.get(spans.len() * 99 / 100)?,
        })
    }
}

impl Path {
    /// Walks back from the answer. Where a step was taken twice, the later one counts.
    fn of(request: &[&Passage], blocks: &Histories, workload: &Workload) -> Option<Self> {
        let t = Committee::of(workload.guardians).quorum();
        let first = |step| request.iter().find(|it| it.step == step);
        let (submitted, answered) = (first(Step::Submitted)?, first(Step::Answered)?);
        let heard = request.iter().filter(|it| matches!(it.step, Step::Heard(_))).nth(t - 1)?;
        let Step::Heard(replier) = heard.step else { return None };
        let by = |guardian| move |it: &&&Passage| it.guardian == Some(guardian);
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
        let author = batched.guardian?;
        let is_offer = |it: &Passage| it.step == Step::Offered && it.guardian == Some(author);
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
        let floor = floor(workload, author, proposed.guardian?);
        workload.is_measured(submitted.at_s).then(|| Self { times: times.map(|s| s * 1e3), floor })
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

impl fmt::Display for Steps {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let title = format!("ms, of {} requests", self.requests);
        writeln!(f, "\n  {title:<26}{:>12}{:>12}{:>12}", "floor", "mean", "p99")?;
        let row = |f: &mut fmt::Formatter<'_>, Span { step, floor_ms, mean_ms, p99_ms }: &Span| {
            writeln!(f, "    {step:<24}{floor_ms:>12.1}{mean_ms:>12.1}{p99_ms:>12.1}")
        };
        self.each.iter().chain([&self.all]).try_for_each(|span| row(f, span))?;
        writeln!(f, "  beside the proposal and the first vote")?;
        self.beside.iter().try_for_each(|span| row(f, span))
    }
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
            let (at_s, guardian) = (f64::from(ms) / 1e3, guardian.map(GuardianId));
            Passage { at_s, guardian, step, subject: 9 }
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
