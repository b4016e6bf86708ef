use futures::FutureExt;

use super::*;

fn holder(host: u8) -> Holder {
    Holder::new([10, 0, 0, host].into())
}

#[test]
fn the_source_that_holds_most_makes_way_and_among_equals_the_oldest() {
    let (quota, holders) = (Quota::new(10), [1, 2, 3, 3].map(holder));
    let evicted = || holders.each_ref().map(|holder| holder.evicted().now_or_never().is_some());
    let _held = [(0, 3), (1, 3), (2, 3), (3, 3)].map(|(who, size)| quota.take(&holders[who], size));
    assert_eq!(evicted(), [false, false, true, false]);
    let _newcomer = quota.take(&holder(4), 3);
    assert_eq!(evicted(), [true, false, false, false]);
}

#[test]
fn among_the_modest_the_oldest_makes_way_even_for_a_larger_newcomer() {
    let (quota, holders) = (Quota::with_modest(6, 4), [1, 2, 3, 4].map(holder));
    let evicted = || holders.each_ref().map(|holder| holder.evicted().now_or_never().is_some());
    let held = [(0, 2), (1, 2), (2, 1), (3, 3)].map(|(who, size)| quota.take(&holders[who], size));
    assert_eq!(evicted(), [true, false, false, false]);
    held[3].grow(2);
    assert_eq!(evicted(), [false, false, false, true]);
}

#[test]
fn what_is_excused_takes_room_but_is_not_held_against_its_source() {
    let (quota, holders) = (Quota::new(10), [1, 2, 3].map(holder));
    let evicted = || holders.each_ref().map(|holder| holder.evicted().now_or_never().is_some());
    let (mut large, _small) = (quota.take(&holders[0], 6), quota.take(&holders[1], 3));
    large.excuse();
    large.renew();
    let _newcomer = quota.take(&holders[2], 2);
    assert_eq!(evicted(), [false, true, false]);
    large.grow(3);
    assert_eq!(evicted(), [true, false, false]);
}

#[test]
fn a_place_that_grows_excused_does_not_make_way_for_its_own_growth() {
    let (quota, holders) = (Quota::new(10), [1, 2, 3, 4].map(holder));
    let held = [(0, 0), (1, 3), (2, 3), (3, 3)].map(|(who, size)| quota.take(&holders[who], size));
    held[0].grow_excused(4);
    let evicted = holders.each_ref().map(|holder| holder.evicted().now_or_never().is_some());
    assert_eq!(evicted, [false, true, false, false]);
}

#[test]
fn a_source_that_is_excused_cannot_keep_newcomers_out() {
    let (quota, newcomer) = (Quota::new(100), holder(2));
    let held = [(); 10].map(|()| quota.take(&holder(1), 10));
    held.iter().for_each(Permit::excuse);
    let _permit = quota.take(&newcomer, 1);
    assert!(newcomer.evicted().now_or_never().is_none());
}

#[test]
fn nor_can_it_keep_others_from_being_excused() {
    let (quota, busy) = (Quota::new(1_000), holder(2));
    let (hoard, permit) = (quota.take(&holder(1), 500), quota.take(&busy, 100));
    [&hoard, &permit, &hoard].into_iter().for_each(Permit::excuse);
    let _crowd: Vec<_> = (3..200).map(|host| quota.take(&holder(host), 10)).collect();
    assert!(busy.evicted().now_or_never().is_none());
}

#[test]
fn wear_that_strangers_claim_takes_nothing_from_useful_work() {
    let (quota, busy) = (Quota::new(1_000), holder(1));
    let permit = quota.take(&busy, 400);
    permit.excuse();
    let worn = |host| Some(quota.take(&holder(host), 10)).inspect(Permit::excuse_as_wear);
    let _crowd: Vec<_> = (2..200).map(worn).collect();
    assert!(busy.evicted().now_or_never().is_none());
}

#[test]
fn a_room_is_overfull_until_the_evicted_have_left() {
    let quota = Quota::new(80);
    let (first, second) = (quota.take(&holder(1), 10), quota.take(&holder(1), 70));
    let _third = quota.take(&holder(2), 10);
    assert!(!quota.is_overfull());
    first.grow(1);
    let mut cleared = quota.cleared().boxed();
    assert!(quota.is_overfull() && (&mut cleared).now_or_never().is_none());
    drop(second);
    assert!(quota.is_overfull());
    drop(first);
    assert!(cleared.now_or_never().is_some());
}

#[test]
fn the_oldest_place_goes_first_and_only_when_the_room_is_full() {
    let (quota, holders) = (Quota::new(10), [(); 3].map(|()| holder(1)));
    let evicted = || holders.each_ref().map(|holder| holder.evicted().now_or_never().is_some());
    let (mut renewed, oldest) = (quota.take(&holders[0], 4), quota.take(&holders[1], 4));
    renewed.renew();
    drop(quota.take(&holders[2], 2));
    let youngest = quota.take(&holders[2], 2);
    assert_eq!(evicted(), [false; 3]);

    youngest.grow(1);
    assert_eq!(evicted(), [false, true, false]);
    // What was taken away is not given back a second time.
    drop(oldest);
    youngest.grow(4);
    assert_eq!(evicted(), [true, false, false]);
}
