//! Workers on other machines take a guardian's curve work, and no fault of theirs holds up a member.

use std::{num::NonZeroUsize, sync::Arc, time::Duration};

use commonware_macros::select;
use commonware_runtime::Supervisor;
use harbormint_crypto::ed25519::SigningKey;
use harbormint_protocol::limits::FRAME_BYTES_MAX;
use harbormint_testkit::simulator::runtime::Stop;
use harbormint_transport::session;
use harbormint_worker::Remote;

use crate::world::{World, behind_proxy, simulate};

const MOMENT: Duration = Duration::from_secs(2);

fn key(number: u8) -> SigningKey {
    SigningKey::from_seed([number; 32])
}

/// Starts a worker with this key, which dials guardian 0 and expects `guardian`. Returns its machine.
async fn start_worker(world: &mut World, number: u8, guardian: usize) -> usize {
    let roster = &world.federation.charter().guardians;
    let remote = Remote {
        other_address: None,
        federation: world.federation.id(),
        guardian: roster[guardian].identity,
        address: behind_proxy(0),
        key: Arc::new(key(number)),
        cores: NonZeroUsize::MIN,
    };
    world.stranger().await;
    let machine = world.machines.last_mut().unwrap();
    machine.stop(Stop::Kill);
    machine.start(async move |context| match remote.run(context).await {});
    world.sleep(MOMENT).await;
    world.machines.len() - 1
}

/// Guardian 0 lists the key 1 and has that worker. Every receipt and every note needs guardian 0.
async fn with_needed_worker(world: &mut World) -> usize {
    world.workers.send_replace([(key(1).public(), "one".into())].into());
    world.stop(3);
    let worker = start_worker(world, 1, 0).await;
    assert_eq!(connected(world), 1);
    world.pay(2).await;
    worker
}

fn connected(world: &World) -> u64 {
    world.metric_max("workers_connected")
}

fn late(world: &World) -> u64 {
    world.metric_max("workers_late_total")
}

#[test]
fn a_worker_that_hangs_dies_and_comes_back_loses_nothing() {
    simulate(4, async |world| {
        let worker = with_needed_worker(world).await;
        assert_eq!(late(world), 0);
        for (round, is_back_in_time) in [(1, true), (2, false)] {
            world.machines[worker].freeze(true);
            world.pay_promptly(1).await;
            // So it was being given the work.
            assert_eq!(late(world), round);
            if !is_back_in_time {
                world.sleep(4 * MOMENT).await;
                assert_eq!(connected(world), 0);
            }
            world.machines[worker].freeze(false);
            world.pay_promptly(2).await;
            world.sleep(MOMENT).await;
            assert_eq!(connected(world), 1);
        }
        world.machines[worker].stop(Stop::PowerCut);
        world.pay_promptly(2).await;
        world.assert_convicted(&[]).await;
    });
}

#[test]
fn a_slow_worker_delays_members_once_and_not_again() {
    simulate(4, async |world| {
        let worker = with_needed_worker(world).await;
        world.delay(worker as u8, Duration::from_millis(900));
        world.pay_promptly(8).await;
        assert_eq!((connected(world), late(world)), (1, 1));
    });
}

#[test]
fn a_worker_works_only_while_its_key_is_listed() {
    simulate(4, async |world| {
        start_worker(world, 1, 0).await;
        assert_eq!(connected(world), 0);
        for (listed, expected) in [(2, 0), (1, 1), (2, 0)] {
            world.workers.send_replace([(key(listed).public(), "one".into())].into());
            world.sleep(2 * MOMENT).await;
            assert_eq!(connected(world), expected);
        }
    });
}

#[test]
fn a_worker_works_for_no_other_guardian_than_its_own() {
    simulate(4, async |world| {
        world.workers.send_replace([(key(1).public(), "one".into())].into());
        start_worker(world, 1, 1).await;
        assert_eq!(connected(world), 0);
    });
}

#[test]
fn a_stranger_who_speaks_like_a_worker_is_told_only_that_it_is_unreadable() {
    simulate(4, async |world| {
        with_needed_worker(world).await;
        let (home, guardian) =
            (world.stranger().await, world.federation.charter().guardians[0].clone());
        let (namespace, stranger, address) = (world.federation.id().0, key(2), behind_proxy(0));
        let dial = session::dial_as(
            home.child("dial"),
            &namespace,
            &stranger,
            &address,
            guardian.identity,
            FRAME_BYTES_MAX as u32,
        );
        let (mut sender, mut receiver) = dial.await.unwrap();
        let hello = (format!("{}/1", env!("CARGO_PKG_VERSION")), 64_u16);
        sender.send(harbormint_protocol::encode(&hello)).await.unwrap();
        let mut heard = 0;
        select! {
            () = async { while let Ok(frame) = receiver.recv().await { heard += frame.len() } } => {},
            () = world.pay_promptly(2) => {},
        }
        assert!((1..32).contains(&heard), "{heard}");
        assert_eq!(connected(world), 1);
    });
}
