use futures::FutureExt;

use super::*;

fn guest(host: u8) -> Guest {
    Guest::new([10, 0, 0, host].into())
}

#[test]
fn the_source_that_holds_most_makes_way_and_among_equals_the_oldest() {
    let (room, guests) = (Room::new(10), [1, 2, 3, 3].map(guest));
    let evicted = || guests.each_ref().map(|guest| guest.evicted().now_or_never().is_some());
    let _held = [(0, 3), (1, 3), (2, 3), (3, 3)].map(|(who, size)| room.take(&guests[who], size));
    assert_eq!(evicted(), [false, false, true, false]);
    let _newcomer = room.take(&guest(4), 3);
    assert_eq!(evicted(), [true, false, false, false]);
}

#[test]
fn among_the_modest_the_oldest_makes_way_even_for_a_larger_newcomer() {
    let (room, guests) = (Room::with_modest(6, 4), [1, 2, 3, 4].map(guest));
    let evicted = || guests.each_ref().map(|guest| guest.evicted().now_or_never().is_some());
    let held = [(0, 2), (1, 2), (2, 1), (3, 3)].map(|(who, size)| room.take(&guests[who], size));
    assert_eq!(evicted(), [true, false, false, false]);
    held[3].grow(2);
    assert_eq!(evicted(), [false, false, false, true]);
}

#[test]
fn what_is_excused_takes_room_but_is_not_held_against_its_source() {
    let (room, guests) = (Room::new(10), [1, 2, 3].map(guest));
    let evicted = || guests.each_ref().map(|guest| guest.evicted().now_or_never().is_some());
    let (mut large, _small) = (room.take(&guests[0], 6), room.take(&guests[1], 3));
    large.excuse();
    large.renew();
    let _newcomer = room.take(&guests[2], 2);
    assert_eq!(evicted(), [false, true, false]);
    large.grow(3);
    assert_eq!(evicted(), [true, false, false]);
}

#[test]
fn a_place_that_grows_excused_does_not_make_way_for_its_own_growth() {
    let (room, guests) = (Room::new(10), [1, 2, 3, 4].map(guest));
    let held = [(0, 0), (1, 3), (2, 3), (3, 3)].map(|(who, size)| room.take(&guests[who], size));
    held[0].grow_excused(4);
    let evicted = guests.each_ref().map(|guest| guest.evicted().now_or_never().is_some());
    assert_eq!(evicted, [false, true, false, false]);
}

#[test]
fn a_source_that_is_excused_cannot_keep_newcomers_out() {
    let (room, newcomer) = (Room::new(100), guest(2));
    let held = [(); 10].map(|()| room.take(&guest(1), 10));
    held.iter().for_each(Place::excuse);
    let _place = room.take(&newcomer, 1);
    assert!(newcomer.evicted().now_or_never().is_none());
}

#[test]
fn nor_can_it_keep_others_from_being_excused() {
    let (room, busy) = (Room::new(1_000), guest(2));
    let (hoard, place) = (room.take(&guest(1), 500), room.take(&busy, 100));
    [&hoard, &place, &hoard].into_iter().for_each(Place::excuse);
    let _crowd: Vec<_> = (3..200).map(|host| room.take(&guest(host), 10)).collect();
    assert!(busy.evicted().now_or_never().is_none());
}

#[test]
fn wear_that_strangers_claim_takes_nothing_from_useful_work() {
    let (room, busy) = (Room::new(1_000), guest(1));
    let place = room.take(&busy, 400);
    place.excuse();
    let worn = |host| Some(room.take(&guest(host), 10)).inspect(Place::excuse_as_wear);
    let _crowd: Vec<_> = (2..200).map(worn).collect();
    assert!(busy.evicted().now_or_never().is_none());
}

#[test]
fn a_room_is_overfull_until_the_evicted_have_left() {
    let room = Room::new(80);
    let (first, second) = (room.take(&guest(1), 10), room.take(&guest(1), 70));
    let _third = room.take(&guest(2), 10);
    assert!(!room.is_overfull());
    first.grow(1);
    let mut cleared = room.cleared().boxed();
    assert!(room.is_overfull() && (&mut cleared).now_or_never().is_none());
    drop(second);
    assert!(room.is_overfull());
    drop(first);
    assert!(cleared.now_or_never().is_some());
}

#[test]
fn the_oldest_place_goes_first_and_only_when_the_room_is_full() {
    let (room, guests) = (Room::new(10), [(); 3].map(|()| guest(1)));
    let evicted = || guests.each_ref().map(|guest| guest.evicted().now_or_never().is_some());
    let (mut renewed, oldest) = (room.take(&guests[0], 4), room.take(&guests[1], 4));
    renewed.renew();
    drop(room.take(&guests[2], 2));
    let youngest = room.take(&guests[2], 2);
    assert_eq!(evicted(), [false; 3]);

    youngest.grow(1);
    assert_eq!(evicted(), [false, true, false]);
    // What was taken away is not given back a second time.
    drop(oldest);
    youngest.grow(4);
    assert_eq!(evicted(), [true, false, false]);
}
