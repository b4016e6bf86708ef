//! Guardian 6 keeps its lane from one honest guardian, and hinders that one's fetching.
//!
//! If that is the leader, guardian 1, the others would take it for a censor.

use std::time::Duration;

use bytes::Bytes;
use commonware_p2p::{Recipients, Sender as _};

use super::{
    network::{BULK, CONTROL},
    world::{LANE_PUSHED_BYTES_MAX, NAMESPACE, World, ms, simulate},
};
use crate::{
    BLOCK_LANE_BYTES_MAX, Header, LaneName, PAYLOAD_BYTES_MAX, SignedBatch, Tip,
    limits::{ANSWER_BATCHES_MAX, BATCH_WEIGHT_BYTES_MIN},
    wire::{Bulk, Control, Report, Spares, encode},
};

const LEADER: usize = 1;
const AUTHOR: usize = 6;
const HOLDERS: [usize; 5] = [0, 2, 3, 4, 5];
const HIDDEN_LANE: u64 = u64::MAX / 4;

fn empty_batch(world: &World, number: u64, sequence: u64, parent: [u8; 32]) -> SignedBatch {
    batch(world, number, sequence, parent, Bytes::new())
}

fn batch(
    world: &World,
    number: u64,
    sequence: u64,
    parent: [u8; 32],
    payload: Bytes,
) -> SignedBatch {
    let (lane, hash) = (LaneName { number, nonce: 0 }, blake3::hash(&payload).into());
    let header = Header { author: AUTHOR as u8, lane, sequence, parent, payload: hash };
    SignedBatch { signed: header.sign(&NAMESPACE, &world.signers[AUTHOR]), payload }
}

fn push(world: &World, to: &[usize], batch: &SignedBatch) {
    let to = Recipients::Some(to.iter().map(|it| world.roster[*it].clone()).collect());
    world.network.port(AUTHOR, BULK).send(
        to,
        encode(&Bulk::Push(batch.clone(), Spares::default())),
        true,
    );
}

/// Pushes a new lane to the holders, and returns it in the same order: the last batch first.
async fn hide(world: &World, holders: &[usize], count: u64) -> Vec<SignedBatch> {
    let (mut hidden, mut parent) = (Vec::new(), [0; 32]);
    for sequence in 1..=count {
        let batch = empty_batch(world, HIDDEN_LANE, sequence, parent);
        parent = batch.signed.header.tip().digest;
        hidden.insert(0, batch);
    }
    for batch in &hidden {
        push(world, holders, batch);
        world.wait(2).await;
    }
    hidden
}

/// Fills the author's lane with junk, but for `room` batches.
async fn stuff(world: &World, victims: &[usize], room: usize) {
    for sequence in 0..(LANE_PUSHED_BYTES_MAX / BATCH_WEIGHT_BYTES_MIN - room) as u64 {
        push(world, victims, &empty_batch(world, 2 * HIDDEN_LANE, 2 + sequence, [1; 32]));
        world.wait(2).await;
    }
}

/// For 3 s, pushes one answer's worth after another to a stuffed `victim`, and then crowds all out.
async fn juggle(world: &World, victim: usize, hidden: &[SignedBatch]) {
    for round in 1..16 {
        for stretch in hidden.chunks_exact(ANSWER_BATCHES_MAX) {
            stretch.iter().for_each(|batch| push(world, &[victim], batch));
            world.wait(50).await;
        }
        push(world, &[victim], &empty_batch(world, HIDDEN_LANE + round, 2, [1; 32]));
        world.wait(50).await;
    }
}

/// Has `reporter` tell all that it holds the author's lane up to `tip`.
fn report(world: &World, reporter: usize, tip: Tip) {
    let mut head = world.history().blocks.values().next_back().unwrap().0.clone();
    head.tips[AUTHOR] = tip;
    let report = Control::Report(Report {
        pruned_height: 0,
        committed_height: head.height,
        tips: head.tips,
        voting: true,
        ready: true,
        ..Report::default()
    });
    world.network.port(reporter, CONTROL).send(Recipients::All, encode(&report), true);
}

fn assert_repaired(world: &World, height: u64) {
    assert_eq!(world.leader(2), LEADER, "the honest leader has lost its term");
    assert!(world.height() > height, "the lane was never ordered");
}

/// Each batch comes just before the leader would ask for it.
#[test]
fn a_leader_repairs_a_lane_although_its_author_hands_it_over_batch_by_batch() {
    simulate(0, 7, async |world| {
        world.come_to_rest().await;
        world.cut_power(AUTHOR);
        let (height, hidden) = (world.height(), hide(world, &HOLDERS, 50).await);
        for batch in &hidden[..40] {
            world.wait(60).await;
            push(world, &[LEADER], batch);
        }
        assert_repaired(world, height);
    });
}

/// Guardian 0 reports one dead end after another, and each arrives before its turn is over.
#[test]
fn a_leader_repairs_a_lane_although_an_accomplice_keeps_reporting_other_tips() {
    simulate(0, 7, async |world| {
        world.come_to_rest().await;
        world.cut_power(AUTHOR);
        world.cut_power(0);
        let (height, mut last) = (world.height(), None);
        for round in 1..40 {
            let dead_end = empty_batch(world, HIDDEN_LANE + round, 1, [1; 32]);
            report(world, 0, dead_end.signed.header.tip());
            world.wait(5).await;
            last.replace(dead_end).inspect(|last| push(world, &[LEADER], last));
            if round == 3 {
                push(world, &[2, 3, 4, 5], &empty_batch(world, HIDDEN_LANE, 1, [0; 32]));
            }
            world.wait(60).await;
        }
        assert_repaired(world, height);
    });
}

/// The lane is full at the holders, so each new batch takes the place of the one that they reported.
#[test]
fn a_leader_repairs_a_lane_although_its_author_keeps_crowding_it_out_at_the_others() {
    simulate(0, 7, async |world| {
        world.come_to_rest().await;
        world.cut_power(AUTHOR);
        stuff(world, &HOLDERS, 1).await;
        let height = world.height();
        for round in 0..40 {
            push(world, &HOLDERS, &empty_batch(world, HIDDEN_LANE + round, 1, [0; 32]));
            world.wait(60).await;
        }
        assert_repaired(world, height);
    });
}

/// When an answer comes, the leader has just been pushed all that it holds, or has lost what follows.
#[test]
fn a_leader_repairs_a_lane_although_its_author_keeps_crowding_it_out_at_the_leader() {
    simulate(0, 7, async |world| {
        world.come_to_rest().await;
        world.cut_power(AUTHOR);
        stuff(world, &[LEADER], 3 * ANSWER_BATCHES_MAX).await;
        let (height, hidden) =
            (world.height(), hide(world, &HOLDERS, 3 * ANSWER_BATCHES_MAX as u64 + 1).await);
        juggle(world, LEADER, &hidden).await;
        assert_repaired(world, height);
    });
}

/// The same against guardian 5, which was cut off while the lane was ordered, and a later one too.
/// If f cheats sign nothing, members need its shares.
#[test]
fn a_final_block_is_fetched_although_an_author_keeps_crowding_it_out() {
    const OTHERS: [usize; 5] = [0, 1, 2, 3, 4];
    simulate(0, 7, async |world| {
        world.come_to_rest().await;
        world.cut_power(AUTHOR);
        stuff(world, &[5], 3 * ANSWER_BATCHES_MAX).await;
        world.network.links().cut.extend(OTHERS.map(|other| (other, 5)));
        let hidden = hide(world, &OTHERS, 3 * ANSWER_BATCHES_MAX as u64 + 1).await;
        world.wait(500).await;
        push(world, &OTHERS, &empty_batch(world, HIDDEN_LANE + 100, 1, [0; 32]));
        world.wait(500).await;
        assert!(world.memory(5).height < world.height());
        world.network.links().cut.clear();
        juggle(world, 5, &hidden).await;
        assert_eq!(world.memory(5).height, world.height(), "it has not caught up");
    });
}

/// A new lane of batches of `bytes` each, as much as one block can order.
fn heavy_lane(world: &World, round: u64, bytes: usize) -> Vec<SignedBatch> {
    let (junk, mut parent) = (Bytes::from(vec![1; bytes]), [0; 32]);
    let next = |sequence| {
        let batch = batch(world, HIDDEN_LANE + round, sequence, parent, junk.clone());
        parent = batch.signed.header.tip().digest;
        batch
    };
    (1..=(BLOCK_LANE_BYTES_MAX / bytes) as u64).map(next).collect()
}

/// Pushes such a lane to the `holders`.
fn hide_heavy(world: &World, holders: &[usize], round: u64, bytes: usize) -> Tip {
    let lane = heavy_lane(world, round, bytes);
    lane.iter().for_each(|batch| push(world, holders, batch));
    lane.last().unwrap().signed.header.tip()
}

/// An answer holds only one such batch, and there is no time for a round trip for each.
#[test]
fn a_leader_has_time_to_repair_a_lane_of_the_largest_batches() {
    for bytes in [PAYLOAD_BYTES_MAX, PAYLOAD_BYTES_MAX / 2 + 1] {
        simulate(0, 7, async |world| {
            world.come_to_rest().await;
            world.cut_power(AUTHOR);
            let height = world.height();
            for round in 0..3 {
                hide_heavy(world, &HOLDERS, round, bytes);
                world.wait(2000).await;
            }
            assert_repaired(world, height + 2);
        });
    }
}

/// The others have taken their time to check it. The leader has none, and must go by their word.
#[test]
fn a_leader_need_not_check_a_heavy_lane_that_it_has_fetched_late() {
    simulate(0, 7, async |world| {
        world.history().check_time_per_mib = ms(1000);
        world.come_to_rest().await;
        world.cut_power(AUTHOR);
        let height = world.height();
        hide_heavy(world, &HOLDERS, 0, PAYLOAD_BYTES_MAX);
        world.wait(4000).await;
        assert_repaired(world, height);
    });
}

/// The leader's link brings 50 Mbit/s, a fifth of what the peak rate takes.
#[test]
fn a_leader_on_a_slow_link_has_time_to_repair_a_heavy_lane() {
    let kept = (0..8).filter(|seed| keeps_its_term_on_a_slow_link(*seed, None, FIRST_LATE)).count();
    assert_eq!(kept, 8, "an honest leader has lost its term");
}

/// The first part is still on its way when it asks for the second, and must not come again.
#[test]
fn a_leader_on_a_slow_link_has_time_to_repair_a_heavy_lane_that_is_reported_in_two_parts() {
    let is_kept = (0..8).all(|seed| keeps_its_term_on_a_slow_link(seed, None, LAST_LATE));
    assert!(is_kept, "the honest leader has lost its term");
}

/// The honest lanes come over the same link, and wait behind the heavy one.
#[test]
fn a_leader_on_a_slow_link_has_time_to_repair_a_heavy_lane_while_the_others_are_busy() {
    harbormint_known_bug::fails(65, "the honest leader has lost its term", || {
        let is_kept = keeps_its_term_on_a_slow_link(0, Some(ms(40)), FIRST_LATE);
        assert!(is_kept, "the honest leader has lost its term");
    });
}

/// Which batch reaches the holders a moment after the rest. Without the first they can report none.
const FIRST_LATE: usize = 0;
const LAST_LATE: usize = BLOCK_LANE_BYTES_MAX / PAYLOAD_BYTES_MAX - 1;

fn keeps_its_term_on_a_slow_link(seed: u64, load: Option<Duration>, late: usize) -> bool {
    simulate(seed, 7, async |world| {
        world.come_to_rest().await;
        world.cut_power(AUTHOR);
        world.history().load = load;
        world.network.links().narrow.insert(LEADER, ms(170));
        let height = world.height();
        let mut lane = heavy_lane(world, 0, PAYLOAD_BYTES_MAX);
        let late = lane.remove(late);
        lane.iter().for_each(|batch| push(world, &HOLDERS, batch));
        world.wait(30).await;
        push(world, &HOLDERS, &late);
        world.wait(4000).await;
        assert!(world.height() > height, "the lane was never ordered");
        world.leader(2) == LEADER
    })
}

#[test]
fn a_leader_has_time_to_check_a_heavy_lane_that_fewer_than_t_have_vouched_for_to_it() {
    for load in [None, Some(ms(40))] {
        check_unaided(load, async |world| hide_heavy(world, &[2, 3, 4], 0, PAYLOAD_BYTES_MAX));
    }
}

/// The holders get it at leisure, but can report none of it until its first batch comes.
#[test]
fn a_leader_has_time_to_check_a_heavy_lane_whose_start_came_last() {
    check_unaided(None, async |world| {
        let lane = heavy_lane(world, 0, PAYLOAD_BYTES_MAX);
        for batch in lane[1..].iter().chain(&lane[..1]) {
            world.wait(200).await;
            push(world, &[2, 3, 4], batch);
        }
        lane.last().unwrap().signed.header.tip()
    });
}

/// The author and an accomplice make up the quorum of reports, and tell only those who hold the
/// lane. So the leader has the word of four, and must check it all itself.
fn check_unaided(load: Option<Duration>, hide: impl AsyncFnOnce(&World) -> Tip) {
    simulate(0, 7, async |world| {
        world.history().check_time_per_mib = ms(1000);
        world.come_to_rest().await;
        world.cut_power(AUTHOR);
        world.cut_power(0);
        world.history().load = load;
        world.network.links().cut.extend([(0, LEADER), (AUTHOR, LEADER), (0, 5), (AUTHOR, 5)]);
        let (height, tip) = (world.height(), hide(world).await);
        for _ in 0..80 {
            [0, AUTHOR].into_iter().for_each(|cheat| report(world, cheat, tip));
            world.wait(50).await;
        }
        assert_repaired(world, height);
        assert_eq!(world.history().blocks.values().next_back().unwrap().0.tips[AUTHOR], tip);
    });
}

/// The lane of an author that is missed would be proposed only as far as a quorum holds it.
async fn keep_reporting(world: &World, milliseconds: u64) {
    for _ in 0..milliseconds / 50 {
        report(world, AUTHOR, Tip::default());
        world.wait(50).await;
    }
}

/// The leader has checked it at leisure. The voters need a second, so it must not be proposed at once.
#[test]
fn voters_have_time_to_check_a_batch_that_the_leader_alone_was_sent() {
    simulate(0, 7, async |world| {
        world.history().check_time_per_mib = ms(1000);
        world.come_to_rest().await;
        world.cut_power(AUTHOR);
        let height = world.height();
        push(world, &[LEADER], &heavy_lane(world, 0, PAYLOAD_BYTES_MAX)[0]);
        keep_reporting(world, 4000).await;
        assert_repaired(world, height);
    });
}

/// The author sends each guardian a batch of its own, again and again, so every leader has one.
#[test]
fn service_goes_on_while_an_author_sends_each_leader_a_batch_that_is_slow_to_check() {
    simulate(0, 7, async |world| {
        world.history().check_time_per_mib = ms(1000);
        world.warm_up().await;
        world.cut_power(AUTHOR);
        world.history().load = Some(ms(200));
        let junk = Bytes::from(vec![1; PAYLOAD_BYTES_MAX]);
        for round in 0..60 {
            let batch = batch(world, HIDDEN_LANE + round, 1, [0; 32], junk.clone());
            push(world, &[round as usize % AUTHOR], &batch);
            keep_reporting(world, 250).await;
        }
        world.settle(10, &[AUTHOR]).await;
        let slowest = world.history().slowest;
        assert!(slowest < ms(2000), "{slowest:?}");
    });
}

/// Whoever leads is on a slow link, and the author goes on. That may cost terms, but not service.
#[test]
fn service_goes_on_while_an_author_keeps_heavy_lanes_from_leaders_on_slow_links() {
    simulate(0, 7, async |world| {
        world.warm_up().await;
        world.cut_power(AUTHOR);
        world.history().load = Some(ms(200));
        for round in 0..5 {
            let leader = world.leader(0);
            world.network.links().narrow = [(leader, ms(170))].into();
            let holders = Vec::from_iter((0..AUTHOR).filter(|it| *it != leader));
            hide_heavy(world, &holders, round, PAYLOAD_BYTES_MAX);
            world.wait(2000).await;
        }
        world.settle(5, &[AUTHOR]).await;
        let slowest = world.history().slowest;
        assert!(slowest < ms(2000), "{slowest:?}");
    });
}

/// The author's own report makes a quorum that seems to hold the lane. It does not vote, so the
/// block needs one of the two that must fetch it all.
#[test]
fn voters_have_time_to_fetch_a_heavy_lane_that_the_leader_has_proposed() {
    simulate(0, 7, async |world| {
        world.come_to_rest().await;
        world.cut_power(AUTHOR);
        let height = world.height();
        let tip = hide_heavy(world, &[0, LEADER, 2, 3], 0, PAYLOAD_BYTES_MAX / 2 + 1);
        for _ in 0..40 {
            report(world, AUTHOR, tip);
            world.wait(50).await;
        }
        assert_repaired(world, height);
    });
}

/// The leader is handed the lane a batch at a time, and orders each. Beside each, the others are
/// handed a branch that goes on to the same far place, and has lost before the leader can fetch it.
#[test]
fn a_leader_is_not_blamed_for_branches_that_keep_losing() {
    const FAR: u64 = 25;
    simulate(0, 7, async |world| {
        world.come_to_rest().await;
        world.cut_power(AUTHOR);
        let (height, mut trunk) = (world.height(), [0; 32]);
        for step in 1..FAR {
            let next = batch(world, HIDDEN_LANE, step, trunk, Bytes::from_static(b"trunk"));
            trunk = next.signed.header.tip().digest;
            let mut parent = trunk;
            for sequence in step + 1..=FAR {
                let branch = empty_batch(world, HIDDEN_LANE, sequence, parent);
                parent = branch.signed.header.tip().digest;
                push(world, &HOLDERS, &branch);
            }
            world.wait(5).await;
            push(world, &[0, 1, 2, 3, 4, 5], &next);
            world.wait(75).await;
        }
        world.wait(1000).await;
        assert_repaired(world, height);
    });
}

/// Timeouts do not shrink while a batch waits that a term has inherited. The author always has one
/// waiting, since it keeps a heavy lane from whoever leads.
#[test]
fn timeouts_shrink_although_an_author_keeps_its_lane_from_each_leader() {
    let longest = |world: &World| world.metric("leader_timeout_ms").into_iter().max().unwrap();
    simulate(0, 7, async |world| {
        world.warm_up().await;
        world.cut_power(AUTHOR);
        world.history().load = Some(ms(200));
        world.network.links().delay = ms(1500);
        world.wait_until(30, "long timeouts", |world| longest(world) >= 2000).await;
        world.network.links().delay = ms(40);
        for round in 0..14 {
            let holders = Vec::from_iter((0..AUTHOR).filter(|it| *it != world.leader(0)));
            hide_heavy(world, &holders, round, PAYLOAD_BYTES_MAX);
            world.wait(700).await;
        }
        assert_eq!(longest(world), 250);
    });
}
