//! A leaver and one cheat of four try to carry on the old era, with a guardian that has missed the handover.

use std::{
    pin::pin,
    sync::{Arc, atomic::Ordering::Relaxed},
    time::Duration,
};

use commonware_macros::select;
use commonware_runtime::Supervisor;
use harbormint_client::{Config, Quorum};
use harbormint_crypto::ed25519::SigningKey;
use harbormint_guardian::{Error, Phase, RunFile, inherit};
use harbormint_ledger::Replacement;
use harbormint_protocol::*;
use harbormint_reserve::Board;
use harbormint_reserve_server::LocalReserve;
use harbormint_testkit::simulator::runtime::Image;
use rand::SeedableRng;
use rand_chacha::ChaCha8Rng;

use crate::{
    member::Member,
    payouts::SwitchedReserve,
    world::{World, simulate_one_epoch},
};

const ABSENT: u8 = 0;
const CHEAT: u8 = 1;
const HONEST: u8 = 2;
const LEAVER: u8 = 3;

const STEP: Duration = Duration::from_millis(50);
/// Far longer than a seating, a start or a payment takes.
const LONG: Duration = Duration::from_secs(30);

#[test]
fn nobody_is_seated_while_an_absent_guardian_would_complete_the_old_quorum() {
    simulate_one_epoch(4, async |world| {
        world.stop(ABSENT);
        get_ready(world, [CHEAT, HONEST, LEAVER]).await;
        world.sleep(LONG).await;
        assert!(!is_handed_over(world).await);
        world.pay_promptly(1).await;

        world.start(ABSENT);
        until(world, async || is_handed_over(world).await).await;
    });
}

#[test]
fn a_guardian_that_has_missed_the_handover_helps_to_spend_nothing_twice() {
    for meets in [Meets::NoReserve, Meets::NoReserveOnceLive] {
        assert!(!is_spent_twice(meets), "{meets:?}");
    }
}

/// So nothing but the true reserve's word keeps the other test from forking.
#[test]
fn nor_would_it_if_the_reserve_were_in_the_plot() {
    let is_forked = is_spent_twice(Meets::ALyingReserve);
    harbormint_known_bug::fails(1658, "a note is spent twice", || {
        assert!(!is_forked, "a note is spent twice");
    });
}

#[test]
fn the_mint_needs_no_reserve_once_the_replacement_is_called_off() {
    simulate_one_epoch(4, async |world| {
        world.stop(ABSENT);
        get_ready(world, [CHEAT, HONEST, LEAVER]).await;
        order(world, Change::RotateKeys(terms())).await;
        world.sleep(Duration::from_secs(1)).await;
        world.setups[0].reserve.is_down.store(true, Relaxed);
        world.pay_promptly(1).await;
    });
}

#[test]
fn the_mint_serves_while_a_removal_waits_for_the_reserve() {
    simulate_one_epoch(5, async |world| {
        world.setups[0].reserve.is_down.store(true, Relaxed);
        order(world, Change::ChangeRoster(Seating::Remove(GuardianId(4)).into(), terms())).await;
        world.sleep(LONG).await;
        let status = world.status(HONEST);
        assert!(status.is_ready(), "{:?}", status.readiness);
        world.pay_promptly(1).await;

        world.setups[0].reserve.is_down.store(false, Relaxed);
        until(world, async || is_handed_over(world).await).await;
    });
}

/// The two who are silent may have ended the era, with the leaver and a reserve that the rest cannot reach.
#[test]
fn payments_wait_for_the_reserve_while_a_ready_newcomer_and_one_guardian_are_silent() {
    simulate_one_epoch(4, async |world| {
        let mut payer = member(world, &world.federation.clone()).await;
        payer.deposit().await;
        // So the seating waits for a pledge.
        world.stop(ABSENT);
        get_ready(world, [CHEAT, HONEST, LEAVER]).await;
        world.setups[0].reserve.is_down.store(true, Relaxed);
        let notes = payer.notes.clone();
        payer.next_guardian = HONEST;
        let mut payment = pin!(payer.spend(&notes));
        select! {
            _ = &mut payment => panic!("it is answered without the reserve"),
            () = world.sleep(LONG) => {},
        }
        world.setups[0].reserve.is_down.store(false, Relaxed);
        select! {
            new_notes = payment => assert!(new_notes.is_some()),
            () = world.sleep(LONG) => panic!("it is not answered"),
        }
    });
}

/// All three who stay are heard, and are a quorum of the next roster.
#[test]
fn members_pay_each_other_although_the_reserve_dies_just_as_a_newcomer_is_ready() {
    simulate_one_epoch(4, async |world| {
        let mut payer = member(world, &world.federation.clone()).await;
        payer.deposit().await;
        get_ready(world, [CHEAT, HONEST, LEAVER]).await;
        world.setups[0].reserve.is_down.store(true, Relaxed);
        let notes = payer.notes.clone();
        payer.next_guardian = HONEST;
        let has_paid = select! {
            new_notes = payer.spend(&notes) => new_notes.is_some(),
            () = world.sleep(LONG) => false,
        };
        assert!(has_paid || !is_handed_over(world).await);
        let status = world.status(HONEST);
        harbormint_known_bug::fails(1241, "the reserve", || {
            assert!(has_paid, "{}", status.readiness.explain(&status.phase));
        });
    });
}

/// What the absent guardian finds when it comes back.
#[derive(Clone, Copy, Debug, PartialEq)]
enum Meets {
    NoReserve,
    /// As if it had been running all along, and had been cut off just before the handover.
    NoReserveOnceLive,
    ALyingReserve,
}

fn is_spent_twice(meets: Meets) -> bool {
    let mut is_spent_twice = false;
    simulate_one_epoch(4, async |world| {
        let founded = Arc::new(Federation::clone(&world.federation));
        let mut payer = member(world, &founded).await;
        payer.deposit().await;
        let notes = payer.notes.clone();

        // The absent guardian takes part until all that is left to do is the seating.
        world.stop(HONEST);
        let newcomer = get_ready(world, [ABSENT, CHEAT, LEAVER]).await;
        world.sleep(Duration::from_secs(3)).await;
        let reserve = SwitchedReserve::new(world.reserve().clone());
        reserve.is_down.store(true, Relaxed);
        let copies = [CHEAT, LEAVER].map(|it| (it, world.machines[usize::from(it)].disk.image()));
        world.stop(ABSENT);

        world.start(HONEST);
        until(world, async || is_handed_over(world).await).await;
        let leavers_keys = world.setups[usize::from(LEAVER)].keys.clone();
        seat(world, &founded, newcomer).await;
        let amended = Federation::clone(&founded);
        assert!(amended.enter(&world.reserve().minutes().await.unwrap().eras));
        let mut payee = member(world, &amended).await;
        payee.next_guardian = CHEAT;
        payee.spend(&notes).await.unwrap();

        // A partition leaves only the old era in sight. The plotters' programs ask no true reserve.
        [CHEAT, HONEST, LEAVER].into_iter().for_each(|it| world.stop(it));
        let lying = SwitchedReserve::new(LocalReserve::new(world.reserve_key.clone(), &founded));
        world.setups[usize::from(LEAVER)].keys = leavers_keys;
        for (plotter, image) in copies {
            start_on(world, plotter, &founded, (&image, lying.clone()));
        }
        let setup = &mut world.setups[usize::from(ABSENT)];
        setup.federation = Arc::new(Federation::clone(&founded));
        setup.reserve = if meets == Meets::NoReserve { reserve.clone() } else { lying.clone() };
        if meets == Meets::NoReserveOnceLive {
            setup.reserve.is_down = Arc::default();
        }
        let is_cut_off = setup.reserve.is_down.clone();
        world.start(ABSENT);
        if meets == Meets::NoReserveOnceLive {
            until(world, async || world.status(ABSENT).phase == Phase::Live).await;
            is_cut_off.store(true, Relaxed);
        }

        let mut other_payee = member(world, &founded).await;
        other_payee.next_guardian = CHEAT;
        is_spent_twice = select! {
            new_notes = other_payee.spend(&notes) => new_notes.is_some(),
            () = world.sleep(LONG) => false,
        };
    });
    is_spent_twice
}

fn terms() -> RotationTerms {
    RotationTerms { note_fee: NoteFee(Amount(0)), notice_s: 3_600, overlap_s: 0 }
}

/// Has all operators approve `change`, and returns the amendment's id once it is in force.
async fn order(world: &World, change: Change) -> Digest {
    let (mint, monitor) =
        (world.federation.id(), world.setups[usize::from(CHEAT)].controls.monitor());
    let chain = monitor.amendments().chain.clone();
    let amendment = Amendment { previous: chain.head(mint), changes: vec![change] };
    for (operator, setup) in world.federation.guardian_ids().zip(&world.setups) {
        let (key, number) = (&setup.keys.identity, chain.0.len() as u64);
        let ballot = Ballot::sign(key, mint, operator, number, Some(amendment.clone()));
        world.setups[usize::from(CHEAT)].controls.hand_in(ballot);
    }
    until(world, async || monitor.amendments().chain.0.len() > chain.0.len()).await;
    amendment.id()
}

/// Orders the replacement, and has the newcomer get its shares and say so. Returns its key.
async fn get_ready(world: &World, helpers: [u8; 3]) -> SigningKey {
    let rng = &mut ChaCha8Rng::seed_from_u64(1);
    let (key, seating) = Dealt::newcomer(&world.federation, GuardianId(LEAVER), rng);
    let order = order(world, Change::ChangeRoster(seating.into(), terms())).await;
    let controls = &world.setups[usize::from(CHEAT)].controls;
    let is = |so: &dyn Fn(&Replacement) -> bool| {
        controls.monitor().amendments().replacements.current.as_ref().is_none_or(so)
    };
    controls.petition(Petition::sign(&key, order, 1, Plea::Ask(helpers.map(GuardianId).to_vec())));
    until(world, async || is(&|it| inherit(&world.federation, it, &key).is_some())).await;
    controls.petition(Petition::sign(&key, order, 1, Plea::Ready));
    until(world, async || is(&|it| it.is_ready)).await;
    key
}

async fn is_handed_over(world: &World) -> bool {
    world.reserve().minutes().await.unwrap().eras.is_handed_over(Era::FIRST)
}

/// Starts the new era, with the newcomer on the leaver's machine.
async fn seat(world: &mut World, founded: &Federation, identity: SigningKey) {
    for guardian in [CHEAT, HONEST] {
        let exit = async || world.machines[usize::from(guardian)].exit();
        until(world, async || exit().await.is_some()).await;
        assert_eq!(exit().await, Some(Error::Handover.to_string()));
        world.stop(guardian);
        world.setups[usize::from(guardian)].federation = Arc::new(founded.clone());
        world.start(guardian);
    }
    world.stop(LEAVER);
    let setup = &mut world.setups[usize::from(LEAVER)];
    setup.keys = Arc::new(GuardianKeys { identity, shares: [].into() });
    (setup.federation, setup.run_file) = (Arc::new(founded.clone()), RunFile::default());
    world.initialize(LEAVER, founded).await;
    world.start(LEAVER);
}

/// Starts a guardian on a copy of its disk, with its operator's word for that.
fn start_on(
    world: &mut World,
    guardian: u8,
    founded: &Federation,
    (image, reserve): (&Image, SwitchedReserve),
) {
    world.machines[usize::from(guardian)].disk.restore(image);
    let setup = &mut world.setups[usize::from(guardian)];
    (setup.federation, setup.reserve) = (Arc::new(founded.clone()), reserve);
    setup.run_file = RunFile::default();
    assert!(setup.run_file.confirm().unwrap());
    world.start(guardian);
}

/// One who takes the word of the roster that `federation` has now.
async fn member(world: &mut World, federation: &Federation) -> Member {
    let home = world.stranger().await;
    let client = Quorum::start(home.child("client"), Config::new(Arc::new(federation.clone())));
    Member::new(home.child("member"), client, world.reserve().clone(), 0)
}

async fn until(world: &World, is_so: impl AsyncFn() -> bool) {
    for _ in 0..LONG.div_duration_f32(STEP) as u32 {
        if is_so().await {
            return;
        }
        world.sleep(STEP).await;
    }
    panic!("{:#?}", Vec::from_iter((0..4).map(|it| world.status(it).phase)));
}
