//! Names the t−1 peers that verify each of our batches, and so sign its requests.
//!
//! A peer's *delay* is the time from naming it to its attestation. We name those for which the cube of
//! that, times the bytes that they would then owe us, is least. The bytes spread batches over equal
//! peers before any delay can show a queue. The cube has a peer with half the cores take about half the
//! work, with a delay that is little longer than the others'. See C3 (Suresh et al., 2015).
//!
//! A block waits for the slowest verifier of any of its batches. So a peer that stalls now and then
//! delays nearly all blocks, even with a small part of the work. If its longest delay of late is well
//! above the median peer's, the excess counts against it between the stalls too.
//!
//! A peer that owes a batch for long counts as that slow at once. If the batch is ordered without its
//! word, the true delay may be endless, so each such miss in a row doubles it. One that dies or withholds its
//! attestations is thus soon not named. Now and then it is named as one verifier more, to be timed again.

use std::{
    collections::VecDeque,
    time::{Duration, SystemTime},
};

use harbormint_crypto::Committee;

use crate::{Tip, elapsed, limits::PROBE_BATCHES, wire::Spares};

/// After so many misses, a peer is named only in place of one that is many times as late.
const MISSES_MAX: u32 = 3;
/// A peer's longest delay counts half as much after each such time,
const PEAK_HALF_LIFE: Duration = Duration::from_secs(4);
/// and a longer one counts as this, so that one outage is forgotten within seconds.
const PEAK_MAX: Duration = Duration::from_millis(400);
/// Its excess counts so many times, to outweigh the bytes that the others owe.
const EXCESS_TIMES: u32 = 4;

pub(super) struct Naming {
    committee: Committee,
    me: u8,
    /// For each guardian. Our own is never named.
    peers: Vec<Peer>,
    /// How many batches have had verifiers named.
    batches: u64,
    /// The last of them that had one verifier more.
    probed: u64,
}

#[derive(Clone, Default)]
struct Peer {
    /// Oldest first. They are not ordered yet, so the lane's window bounds them.
    owed: VecDeque<Owed>,
    /// A moving average.
    delay: Duration,
    /// Batches that were ordered without its attestation, since the last that it attested.
    misses: u32,
    /// The longest delay of late, and when that was last worked out.
    peak: Option<(Duration, SystemTime)>,
    /// The last batch that it was named for.
    named: u64,
}

#[derive(Clone, Copy)]
struct Owed {
    tip: Tip,
    bytes: usize,
    since: SystemTime,
}

impl Naming {
    pub fn new(committee: Committee, me: u8) -> Self {
        let peers = vec![Peer::default(); committee.quorum() + committee.faults()];
        Self { committee, me, peers, batches: 0, probed: 0 }
    }

    /// Names the verifiers of a batch of so many `bytes`, and returns the other peers.
    ///
    /// The `absent` come last, and the `avoided` before them. Each set has a bit for each guardian.
    pub fn name(
        &mut self,
        tip: Tip,
        bytes: usize,
        absent: u32,
        avoided: u32,
        now: SystemTime,
    ) -> Spares {
        // An empty batch needs no verifying.
        if bytes == 0 {
            return Spares::default();
        }
        self.batches += 1;
        let mut peaks = Vec::from_iter(self.peers.iter().map(|peer| peer.peak(now)));
        // Our own is zero. If f cheats are slow, or quick, this is still among the honest peers'.
        let usual = *peaks.select_nth_unstable(self.committee.quorum() - 1).1 * 5 / 4;
        let rank = |peer: &u8| {
            let cost = self.peers[usize::from(*peer)].cost(bytes, usual, now);
            (absent >> peer & 1, avoided >> peer & 1, cost)
        };
        // Equals take their places in the order of the roster after us, which differs for each author.
        let size = self.peers.len() as u8;
        let mut named = Vec::from_iter((1..size).map(|step| (self.me + step) % size));
        named.sort_by_cached_key(rank);
        let mut spares = named.split_off(self.committee.quorum() - 1);
        if let Some(place) = self.probe(&spares, absent | avoided) {
            self.probed = self.batches;
            named.push(spares.remove(place));
        }
        for peer in named {
            let peer = &mut self.peers[usize::from(peer)];
            peer.owed.push_back(Owed { tip, bytes, since: now });
            peer.named = self.batches;
        }
        Spares(spares)
    }

    /// Notes that `peer` has verified our batch at `tip`.
    pub fn attested(&mut self, peer: u8, tip: &Tip, now: SystemTime) {
        let peer = &mut self.peers[usize::from(peer)];
        let place = peer.owed.iter().position(|owed| owed.tip == *tip);
        if let Some(owed) = place.and_then(|place| peer.owed.remove(place)) {
            peer.time(elapsed(owed.since, now), now);
        }
    }

    /// Notes how far our lanes are ordered. Whoever still owes such a batch takes at least that long.
    pub fn settle(&mut self, ordered: &Tip, now: SystemTime) {
        for peer in &mut self.peers {
            while let Some(owed) = peer.owed.pop_front_if(|it| it.tip.place() <= ordered.place()) {
                peer.delay = peer.delay.max(elapsed(owed.since, now));
                peer.misses = MISSES_MAX.min(peer.misses + 1);
            }
        }
    }

    /// The place among `spares` of the one that is due to be timed, if any is.
    fn probe(&self, spares: &[u8], excluded: u32) -> Option<usize> {
        let candidates = spares.iter().enumerate().filter(|(_, peer)| excluded >> **peer & 1 == 0);
        let (named, place) =
            candidates.map(|(place, peer)| (self.peers[usize::from(*peer)].named, place)).min()?;
        (named.max(self.probed) + PROBE_BATCHES <= self.batches).then_some(place)
    }
}

impl Peer {
    fn cost(&self, bytes: usize, usual_peak: Duration, now: SystemTime) -> u128 {
        let excess = self.peak(now).saturating_sub(usual_peak) * EXCESS_TIMES;
        let waited = self.owed.front().map(|oldest| elapsed(oldest.since, now));
        let delay_ms =
            ((self.delay + excess).max(waited.unwrap_or_default()).as_millis() + 1) << self.misses;
        let owed: usize = self.owed.iter().map(|it| it.bytes).sum();
        delay_ms.saturating_pow(3).saturating_mul((owed + bytes) as u128)
    }

    fn peak(&self, now: SystemTime) -> Duration {
        let fade = |at| 0.5_f64.powf(elapsed(at, now).div_duration_f64(PEAK_HALF_LIFE));
        self.peak.map_or(Duration::ZERO, |(peak, at)| peak.mul_f64(fade(at)))
    }

    fn time(&mut self, took: Duration, now: SystemTime) {
        self.peak = Some((self.peak(now).max(took.min(PEAK_MAX)), now));
        // One prompt attestation shows that a stall is over, however long it was.
        self.delay =
            if self.delay.is_zero() { took } else { ((self.delay * 3 + took) / 4).min(took * 3) };
        self.misses = 0;
    }
}

#[cfg(test)]
mod tests {
    use std::{collections::BTreeMap, time::UNIX_EPOCH};

    use super::*;

    const BATCH_GAP_MS: u64 = 20;
    const RUN_MS: u64 = 30_000;

    /// Seven authors, whose verifiers each work through one queue.
    struct Mint {
        /// What a batch takes each guardian, at this ms. `None` if it attests nothing.
        work_us: Box<dyn Fn(usize, u64) -> Option<u64>>,
        round_trips_ms: [u64; 7],
    }

    /// What happened in the second half of a run.
    #[derive(Debug, Default)]
    struct Outcome {
        /// The part of all batches that each guardian verified, its own included.
        shares: [f64; 7],
        /// The longest that a batch waited for its t-th attestation, unless it needed a stand-in.
        slowest_ms: u64,
        stand_ins: usize,
    }

    impl Mint {
        fn new(work_us: impl Fn(usize, u64) -> Option<u64> + 'static) -> Self {
            Self { work_us: Box::new(work_us), round_trips_ms: [80; 7] }
        }

        fn run(&self) -> Outcome {
            let at = |ms| UNIX_EPOCH + Duration::from_millis(ms);
            let mut authors = Vec::from_iter((0..7).map(|me| Naming::new(Committee::of(7), me)));
            // An attestation by a peer, or else the batch's block.
            let mut events = BTreeMap::<u64, Vec<(usize, Option<u8>, Tip)>>::new();
            let (mut free_at_us, mut outcome) = ([0; 7], Outcome::default());
            for ms in 0..RUN_MS {
                for (author, peer, tip) in events.remove(&ms).unwrap_or_default() {
                    match peer {
                        Some(peer) => authors[author].attested(peer, &tip, at(ms)),
                        None => authors[author].settle(&tip, at(ms)),
                    }
                }
                for author in (0..7).filter(|it| ms % BATCH_GAP_MS == 3 * *it as u64) {
                    let tip = Tip { sequence: ms, ..Tip::default() };
                    let Spares(spares) = authors[author].name(tip, 1000, 0, 0, at(ms));
                    let mut delays = Vec::new();
                    for peer in (0..7).filter(|it| !spares.contains(&(*it as u8))) {
                        if ms >= RUN_MS / 2 {
                            outcome.shares[peer] += (2 * BATCH_GAP_MS) as f64 / (7 * RUN_MS) as f64;
                        }
                        let Some(work_us) = (self.work_us)(peer, ms) else { continue };
                        free_at_us[peer] = free_at_us[peer].max(ms * 1000) + work_us;
                        if peer != author {
                            let trip = self.round_trips_ms[peer].max(self.round_trips_ms[author]);
                            let due = free_at_us[peer] / 1000 + trip;
                            events.entry(due).or_default().push((author, Some(peer as u8), tip));
                            delays.push(due - ms);
                        }
                    }
                    delays.sort_unstable();
                    let attested = delays.get(3).copied();
                    let ordered = ms + attested.unwrap_or(300) + 100;
                    events.entry(ordered).or_default().push((author, None, tip));
                    if ms >= RUN_MS / 2 {
                        outcome.slowest_ms = outcome.slowest_ms.max(attested.unwrap_or(0));
                        outcome.stand_ins += usize::from(attested.is_none());
                    }
                }
            }
            outcome
        }
    }

    impl Outcome {
        fn verifications(&self) -> f64 {
            self.shares.iter().sum()
        }
    }

    /// With this much for each batch, seven equal guardians have no time left.
    const FULL_US: u64 = BATCH_GAP_MS * 1000 / 5;

    #[test]
    fn equal_guardians_near_their_limit_share_the_work_equally() {
        let outcome = Mint::new(|_, _| Some(FULL_US * 95 / 100)).run();
        assert!(outcome.shares.iter().all(|it| (it - 5.0 / 7.0).abs() < 0.04), "{outcome:?}");
        assert!(outcome.verifications() < 5.02 && outcome.slowest_ms < 130, "{outcome:?}");
    }

    #[test]
    fn a_guardian_with_half_the_cores_gets_about_half_the_work_and_delays_little() {
        // 95% of what six and a half guardians can do.
        let work_us = FULL_US * 95 / 100 * 13 / 14;
        let outcome = Mint::new(move |it, _| Some(work_us << usize::from(it == 3))).run();
        assert!((0.35..0.42).contains(&outcome.shares[3]), "{outcome:?}");
        assert!(outcome.verifications() < 5.07 && outcome.slowest_ms < 200, "{outcome:?}");
    }

    #[test]
    fn guardians_that_withhold_attestations_hold_up_no_more_batches() {
        let outcome = Mint::new(|it, _| (it > 1).then_some(FULL_US / 2)).run();
        assert_eq!(outcome.stand_ins, 0);
        assert!(outcome.verifications() < 5.07, "{outcome:?}");
    }

    /// The honest five then verify everything, and each owes so much that an idle peer looks better.
    #[test]
    fn nor_do_they_while_the_others_are_nearly_full() {
        let full_us = FULL_US * 5 / 7;
        let swinging = move |ms| if ms % 2_000 < 500 { full_us * 5 / 4 } else { full_us * 3 / 4 };
        let outcome = Mint::new(move |it, ms| (it > 1).then(|| swinging(ms))).run();
        assert_eq!(outcome.stand_ins, 0);
    }

    #[test]
    fn a_guardian_that_has_recovered_gets_its_part_again() {
        let outcome = Mint::new(|it, ms| (it > 0 || ms > 10_000).then_some(FULL_US * 3 / 4)).run();
        assert!(outcome.shares[0] > 0.65, "{outcome:?}");
    }

    #[test]
    fn a_peer_that_has_stalled_is_passed_over_for_some_seconds_though_it_is_prompt_again() {
        let at = |ms| UNIX_EPOCH + Duration::from_millis(ms);
        let (mut naming, mut due) = (Naming::new(Committee::of(7), 0), BTreeMap::new());
        let mut named_in_second = [0; 12];
        for ms in (0..12_000).step_by(5) {
            for (peer, tip) in due.remove(&ms).unwrap_or_default() {
                naming.attested(peer, &tip, at(ms));
            }
            let tip = Tip { sequence: ms, ..Tip::default() };
            let Spares(spares) = naming.name(tip, 1000, 0, 0, at(ms));
            for peer in (1..7).filter(|it| !spares.contains(it)) {
                let stalled = peer == 3 && (1_000..1_200).contains(&ms);
                let done_ms = if stalled { 1_200 } else { ms };
                due.entry(done_ms + 100).or_insert_with(Vec::new).push((peer, tip));
                named_in_second[ms as usize / 1000] += u64::from(peer == 3);
            }
        }
        let [before, _, after, .., at_last] = named_in_second;
        assert!(after <= 200 / PROBE_BATCHES + 1, "{named_in_second:?}");
        assert!(before > 120 && at_last > 120, "{named_in_second:?}");
    }

    #[test]
    fn far_guardians_are_named_once_the_near_ones_are_full() {
        let share_of_far = |work_us| {
            let mut mint = Mint::new(move |_, _| Some(work_us));
            mint.round_trips_ms = [20, 20, 20, 20, 20, 150, 150];
            let outcome = mint.run();
            assert!(outcome.slowest_ms < 150 + 200, "{outcome:?}");
            outcome.shares[6]
        };
        assert!(share_of_far(FULL_US / 10) < 0.3 && share_of_far(FULL_US * 95 / 100) > 0.6);
    }

    #[test]
    fn the_absent_and_then_the_avoided_are_named_only_if_too_few_are_left() {
        let spares = |absent, avoided| {
            let mut naming = Naming::new(Committee::of(7), 0);
            let mut name = |_| naming.name(Tip::default(), 1, absent, avoided, UNIX_EPOCH).0;
            let all = Vec::from_iter((0..4 * PROBE_BATCHES).map(&mut name));
            assert!(all.iter().all(|it| *it == all[0]), "{all:?}");
            all[0].clone()
        };
        assert_eq!(spares(0b10, 0b100), [2, 1]);
        assert_eq!(spares(0b110, 0b1000), [1, 2]);
    }
}
