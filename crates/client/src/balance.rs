//! Which lane gets the next request, so that each guardian has as much work as it can do.
//!
//! A request is verified and signed by its lane's [signers](crate::signers), and costs the other f
//! guardians little. So a guardian that is short of cores is relieved by using the lanes that leave it
//! out. Gateways need not agree on anything for that, and a lane's signers stay those that verify it.
//!
//! Each guardian has a *price*, which grows while work queues there. A lane's weight falls with its
//! signers' prices, as in Low and Lapsley's optimization flow control. The next request goes to the
//! lane with the fewest under way for its weight, so a lane that is slow or silent soon gets no more.

use std::{sync::Arc, time::Duration};

use harbormint_protocol::GuardianId;

use crate::{
    limits::{
        IDLE_QUEUE_DELAY, LANE_SHARE_TIMES_MAX, PREFERRED_EXCESS_MAX, PRICE_DELAY, PRICE_LIFE,
        PRICE_MAX, PRICE_RISE_TIME,
    },
    sessions::Set,
};

pub struct Balance {
    lanes: Vec<Lane>,
    turn: usize,
    even_turn: usize,
}

/// Counts a request as under way in a lane, until it is dropped.
pub type UnderWay = Arc<()>;

struct Lane {
    under_way: UnderWay,
    /// One, if all lanes are used alike.
    weight: f64,
    /// The part of its guardian's price that has built up over time.
    lasting_price: f64,
}

impl Balance {
    /// `turn` should be random, or every wallet would start with the same guardian.
    pub fn new(n: usize, turn: usize) -> Self {
        let lane = |_| Lane { under_way: UnderWay::default(), weight: 1.0, lasting_price: 0.0 };
        Self { lanes: (0..n).map(lane).collect(), turn, even_turn: turn }
    }

    /// The least loaded of `candidates`, or the `preferred` one if that has hardly more.
    pub fn choose(&mut self, candidates: Set, preferred: Option<GuardianId>) -> Option<GuardianId> {
        let load = |guardian: &GuardianId| {
            let lane = &self.lanes[guardian.index()];
            Arc::strong_count(&lane.under_way) as f64 / lane.weight
        };
        let turn = self.turn.wrapping_add(1);
        let in_turn = candidates.iter().skip(turn.checked_rem(candidates.len())?);
        let least = in_turn.chain(candidates.iter()).min_by(|a, b| load(a).total_cmp(&load(b)))?;
        let is_fit =
            |it: &_| candidates.contains(*it) && load(it) <= load(&least) + PREFERRED_EXCESS_MAX;
        preferred.filter(is_fit).or_else(|| {
            self.turn = turn;
            Some(least)
        })
    }

    /// Each of `candidates` in turn, whatever its load.
    pub fn next_in_turn(&mut self, candidates: Set) -> Option<GuardianId> {
        self.even_turn = self.even_turn.wrapping_add(1);
        candidates.iter().nth(self.even_turn.checked_rem(candidates.len())?)
    }

    pub fn enter(&self, lane: GuardianId) -> UnderWay {
        self.lanes[lane.index()].under_way.clone()
    }

    /// Sets the weights of the `usable` guardians' lanes, `elapsed` after it last did.
    pub fn review(
        &mut self,
        elapsed: Duration,
        usable: Set,
        queue_delay: impl Fn(GuardianId) -> Duration,
        signers: impl Fn(GuardianId) -> Set,
    ) {
        let prices = self.prices(elapsed, usable, queue_delay);
        // The author counts twice, since it also decodes the request and sends it to all.
        let cost = |author| signers(author).iter().chain([author]).map(|it| prices[it.index()]);
        let mut ranked: Vec<_> =
            usable.iter().map(|author| (author, (-cost(author).sum::<f64>()).exp())).collect();
        ranked.sort_by(|a, b| b.1.total_cmp(&a.1));
        // What a lane may not have goes to the next best.
        let mut left = ranked.len() as f64;
        self.lanes.iter_mut().for_each(|lane| lane.weight = 1.0);
        for (rank, (author, claim)) in ranked.iter().enumerate() {
            let claims: f64 = ranked[rank..].iter().map(|(_, claim)| claim).sum();
            let weight = (left * claim / claims).min(LANE_SHARE_TIMES_MAX);
            self.lanes[author.index()].weight = weight.max(f64::EPSILON);
            left -= weight;
        }
    }

    /// Proportional and integral control of each guardian's queue. Only the differences matter.
    fn prices(
        &mut self,
        elapsed: Duration,
        usable: Set,
        queue_delay: impl Fn(GuardianId) -> Duration,
    ) -> Vec<f64> {
        let present = |guardian| {
            let queued = queue_delay(guardian).saturating_sub(IDLE_QUEUE_DELAY);
            queued.div_duration_f64(PRICE_DELAY).min(1.0)
        };
        let rise = elapsed.div_duration_f64(PRICE_RISE_TIME).min(1.0);
        let kept = (-elapsed.div_duration_f64(PRICE_LIFE)).exp();
        for (guardian, lane) in (0..).map(GuardianId).zip(&mut self.lanes) {
            lane.lasting_price = lane.lasting_price * kept + present(guardian) * rise;
        }
        let lowest = usable.iter().map(|it| self.lanes[it.index()].lasting_price).reduce(f64::min);
        let price = |(guardian, lane): (_, &mut Lane)| {
            lane.lasting_price = (lane.lasting_price - lowest.unwrap_or(0.0)).clamp(0.0, PRICE_MAX);
            lane.lasting_price + present(guardian)
        };
        (0..).map(GuardianId).zip(&mut self.lanes).map(price).collect()
    }
}

#[cfg(test)]
mod tests {
    use std::collections::{BTreeMap, VecDeque};

    use super::*;

    const REPORT_MS: usize = 200;
    const UNLOADED_MS: f64 = 450.0;

    fn all() -> Set {
        (0..7).map(GuardianId).collect()
    }

    fn signers(author: GuardianId) -> Set {
        (0..5).map(|step| GuardianId((author.0 + step) % 7)).collect()
    }

    /// Offers four requests a millisecond for 20 s to guardians that are queues, and that together
    /// have so much more capacity than that takes. Returns the longest wait in ms of the last 10 s.
    fn longest_wait_ms(speeds: [f64; 7], capacity: f64) -> f64 {
        let cost_ms = speeds.map(|speed| speeds.iter().sum::<f64>() / (speed * 20.0 * capacity));
        let (mut balance, mut under_way) = (Balance::new(7, 0), BTreeMap::<_, Vec<_>>::new());
        let (mut waits, mut longest) = ([0.0; 7], 0.0);
        let mut reports = VecDeque::from([waits; REPORT_MS]);
        for now_ms in 0..20_000 {
            under_way.remove(&now_ms);
            reports.push_back(waits);
            let report = reports.pop_front().unwrap();
            if now_ms % 25 == 0 {
                let delay = |it: GuardianId| Duration::from_secs_f64(report[it.index()] / 1e3);
                balance.review(Duration::from_millis(25), all(), delay, signers);
            }
            for _ in 0..4 {
                let lane = balance.choose(all(), None).unwrap();
                signers(lane).iter().for_each(|it| waits[it.index()] += cost_ms[it.index()]);
                let wait = signers(lane).iter().map(|it| waits[it.index()]).fold(0.0, f64::max);
                let end_ms = now_ms + (UNLOADED_MS + waits[lane.index()] + wait) as u64;
                under_way.entry(end_ms).or_default().push(balance.enter(lane));
            }
            waits = waits.map(|wait| (wait - 1.0).max(0.0));
            longest = if now_ms < 10_000 { 0.0 } else { waits.into_iter().fold(longest, f64::max) };
        }
        longest
    }

    #[test]
    fn unequal_guardians_carry_most_of_their_joint_capacity_with_short_queues() {
        for (speeds, part) in [
            ([1.0; 7], 0.95),
            ([1.0, 1.0, 1.0, 0.55, 1.0, 1.0, 1.0], 0.9),
            ([1.0, 0.6, 0.6, 1.0, 1.0, 1.0, 1.0], 0.9),
            // Only neighbours are left out together, so no choice of lanes gets over 89% and 93% here.
            ([1.0, 0.6, 1.0, 1.0, 0.6, 1.0, 1.0], 0.83),
            ([0.7, 1.0, 0.8, 0.9, 0.7, 1.0, 0.8], 0.87),
        ] {
            let longest = longest_wait_ms(speeds, 1.0 / part);
            assert!(longest < 100.0, "{speeds:?}: {longest}");
        }
    }

    #[test]
    fn cheats_that_claim_long_queues_cannot_drive_all_requests_into_one_lane() {
        let mut balance = Balance::new(7, 0);
        let claimed = |it: GuardianId| Duration::from_secs(if it.0 >= 5 { 1_000 } else { 0 });
        (0..100).for_each(|_| balance.review(PRICE_RISE_TIME, all(), claimed, signers));
        let mut under_way = [const { Vec::new() }; 7];
        for _ in 0..700 {
            let lane = balance.choose(all(), Some(GuardianId(0))).unwrap();
            under_way[lane.index()].push(balance.enter(lane));
        }
        assert!((200..220).contains(&under_way[0].len()), "{:?}", under_way.map(|it| it.len()));
    }
}
