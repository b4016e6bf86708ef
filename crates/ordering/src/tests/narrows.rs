//! Guardian 4 has been away, and fetches what it has missed over a narrow link.

use std::{
    sync::{
        Arc,
        atomic::{AtomicUsize, Ordering::Relaxed},
    },
    time::Duration,
};

use commonware_runtime::Clock as _;

use super::{
    network::{BULK, Packet},
    world::{World, ms, simulate},
};
use crate::{PAYLOAD_BYTES_MAX, elapsed, wire::Bulk};

const RETURNER: usize = 4;
const CHEATS: [usize; 2] = [5, 6];
/// What a MiB takes at 10 Mbit/s.
const NARROW: Duration = Duration::from_millis(840);

/// Has the returner miss about `count` batches of `bytes` each. Returns how long they take its link.
async fn miss(world: &mut World, count: u64, bytes: usize) -> Duration {
    world.warm_up().await;
    world.cut_power(RETURNER);
    let before = world.history().appended;
    world.history().load = Some(ms(200));
    world.history().payload_bytes = bytes;
    world.wait_until(60, "the gap", |world| world.history().appended >= before + count).await;
    world.history().payload_bytes = 200;
    let missed = (world.history().appended - before) as usize * bytes;
    world.wait(1000).await;
    NARROW * (missed >> 10) as u32 / 1024
}

/// Starts the returner, which must draw level `within` this long.
async fn catch_up(world: &mut World, within: Duration) {
    let start = world.context.current();
    world.start_all();
    let is_level = |world: &World| world.memory(RETURNER).height + 2 >= world.height();
    world.wait_until(within.as_secs() + 1, "it has caught up", is_level).await;
    let took = elapsed(start, world.context.current());
    assert!(took <= within, "{took:?}");
}

fn is_answer(packet: &Packet) -> bool {
    (packet.to, packet.channel) == (RETURNER, BULK) && !Bulk::is_push(&packet.bytes)
}

#[test]
fn a_guardian_on_a_narrow_link_catches_up_in_a_time_that_follows_the_gap() {
    for (count, bytes, slowdown_max) in [(400, 40 << 10, 2), (24, PAYLOAD_BYTES_MAX, 5)] {
        simulate(0, 7, async |world| {
            let gap = miss(world, count, bytes).await;
            world.network.links().narrow.insert(RETURNER, NARROW);
            catch_up(world, slowdown_max * gap).await;
        });
    }
}

/// Each guardian appends a small batch a second, and all that the returner is sent shares its line.
async fn load_a_line_lightly(world: &mut World, per_mib: Duration) {
    world.network.links().delay = ms(10);
    world.warm_up().await;
    world.history().load = Some(ms(1000));
    world.network.links().narrow.insert(RETURNER, per_mib);
    world.network.links().narrow_for_all = true;
}

fn restart_on_a_line(per_mib: Duration) {
    simulate(0, 7, async |world| {
        load_a_line_lightly(world, per_mib).await;
        world.cut_power(RETURNER);
        world.wait(5000).await;
        catch_up(world, ms(30_000)).await;
    });
}

#[test]
fn one_of_seven_catches_up_on_a_line_of_half_a_mbit_per_s() {
    restart_on_a_line(5 * NARROW);
    harbormint_known_bug::fails(842, "it has caught up", || restart_on_a_line(20 * NARROW));
}

fn come_to_need_a_line(per_mib: Duration) {
    simulate(0, 7, async |world| {
        load_a_line_lightly(world, per_mib).await;
        world.wait(20_000).await;
        (5..7).for_each(|node| world.cut_power(node));
        world.wait(1000).await;
        assert!(world.orders_within(20, |_| true).await, "nothing is ordered");
    });
}

#[test]
fn five_of_seven_order_although_one_has_a_line_of_half_a_mbit_per_s() {
    come_to_need_a_line(5 * NARROW);
    harbormint_known_bug::fails(843, "nothing is ordered", || come_to_need_a_line(20 * NARROW));
}

/// The pushes take 72% of the link. They wait behind the answers, and must not all be fetched too.
#[test]
fn a_guardian_catches_up_on_a_link_that_is_mostly_taken_by_live_traffic() {
    simulate(0, 7, async |world| {
        let gap = miss(world, 200, 40 << 10).await;
        world.history().payload_bytes = 30 << 10;
        world.network.links().narrow.insert(RETURNER, NARROW);
        catch_up(world, 2 * gap * 100 / 28).await;
    });
}

#[test]
fn a_guardian_on_a_narrow_link_catches_up_although_cheats_are_silent_and_answers_are_lost() {
    simulate(0, 7, async |world| {
        let (gap, mut count) = (miss(world, 400, 40 << 10).await, 0);
        world.network.links().narrow.insert(RETURNER, NARROW);
        world.network.links().tamper = Box::new(move |packet| {
            count += u32::from(is_answer(packet));
            !is_answer(packet) || !(CHEATS.contains(&packet.from) || count % 10 == 0)
        });
        catch_up(world, 3 * gap).await;
    });
}

/// The link is quick. Both cheats are silent, or send their first answer again and again.
#[test]
fn cheats_cannot_pass_for_a_narrow_link() {
    for repeats in [false, true] {
        simulate(0, 7, async |world| {
            miss(world, 400, 200).await;
            let mut first = None;
            world.network.links().tamper = Box::new(move |packet| {
                if is_answer(packet) && CHEATS.contains(&packet.from) {
                    packet.bytes = first.get_or_insert(packet.bytes.clone()).clone();
                    return repeats;
                }
                true
            });
            catch_up(world, ms(1500)).await;
        });
    }
}

#[test]
fn a_guardian_catches_up_after_all_answers_were_lost_for_long() {
    simulate(0, 7, async |world| {
        miss(world, 100, 200).await;
        world.network.links().tamper = Box::new(|packet| !is_answer(packet));
        world.start(RETURNER);
        world.wait(20_000).await;
        world.network.links().tamper = Box::new(|_| true);
        catch_up(world, ms(5000)).await;
    });
}

/// Nothing that they lack is final yet. On a real link the votes wait behind these copies.
#[test]
fn three_that_return_on_narrow_links_are_not_sent_what_has_waited_again_and_again() {
    let (count, bytes) = (150, 40 << 10);
    let answered = Arc::new(AtomicUsize::new(0));
    simulate(0, 7, async |world| {
        world.warm_up().await;
        (RETURNER..7).for_each(|node| world.cut_power(node));
        let before = world.history().appended;
        world.history().load = Some(ms(200));
        world.history().payload_bytes = bytes;
        world.wait_until(60, "the gap", |world| world.history().appended >= before + count).await;
        world.history().payload_bytes = 200;

        world.network.links().narrow.extend((RETURNER..7).map(|node| (node, NARROW)));
        let (answered, height) = (answered.clone(), world.height());
        world.network.links().tamper = Box::new(move |packet| {
            answered.fetch_add(if is_answer(packet) { packet.bytes.len() } else { 0 }, Relaxed);
            true
        });
        world.start_all();
        world.wait_until(60, "ordering", |world| world.height() > height + 10).await;
    });
    let copies = answered.load(Relaxed) / (count as usize * bytes);
    assert!(copies < 2, "{copies} copies");
}

/// The pushes take 60% of the link, and the returner has room for only some of what it has missed.
#[test]
fn a_guardian_that_is_far_behind_is_not_pushed_what_it_would_have_to_fetch_again() {
    simulate(0, 7, async |world| {
        world.warm_up().await;
        let pushes = Arc::new(AtomicUsize::new(0));
        let counted = pushes.clone();
        world.network.links().tamper = Box::new(move |packet| {
            let is_bulk = (packet.to, packet.channel) == (RETURNER, BULK);
            !is_bulk || (!is_answer(packet) && counted.fetch_add(1, Relaxed) > 20)
        });
        (world.history().load, world.history().payload_bytes) = (Some(ms(200)), PAYLOAD_BYTES_MAX);
        world.wait(4500).await;
        let before = pushes.load(Relaxed);
        world.wait(1000).await;
        assert_eq!(pushes.load(Relaxed), before);

        world.network.links().tamper = Box::new(|_| true);
        world.network.links().narrow.insert(RETURNER, ms(20));
        catch_up(world, ms(10_000)).await;
        assert!(pushes.load(Relaxed) > 6 * 16, "it was pushed as much as it had room for");
    });
}
