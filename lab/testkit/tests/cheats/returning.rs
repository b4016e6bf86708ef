//! A guardian comes back while a gateway is busy. Processors are free in simulated time, so what
//! slows a member here would slow it on any machine.

use std::{sync::Arc, time::Duration};

use commonware_runtime::{Clock, Supervisor};
use futures::future::{join, join_all};
use harbormint_client::{Answer, Config, Mint, Quorum, Route};
use harbormint_crypto::ed25519::SigningKey;
use harbormint_protocol::{
    Amount, Denomination, GuardianId, Nonce, Note, OutputSecret, OwnedNote, Query, Request, Serial,
    Tag, Terms,
};
use harbormint_reserve::{Accounts, Transfer};
use rand::RngExt;

use crate::{
    strangers::{largest_deposit, pester_guardian, submit},
    world::{SEED, World, behind_proxy, simulate, simulate_one_epoch_on},
};

/// A fiftieth of the peak rate, and of the free time of a guardian with eight cores.
const RATE: u32 = 300;
const FREE_TIME_PER_SECOND: Duration = Duration::from_millis(10);

const FLOOD_ADDRESSES: usize = 120;

const SECONDS: u32 = 9;

/// It goes live in the fifth second, and the gateway hands it requests from the eighth.
const SECONDS_BEFORE_ITS_PART: usize = 7;

#[test]
fn a_guardian_that_goes_live_slows_no_request() {
    let waits = come_back_under_load(SEED, SECONDS);
    assert_no_second_is_slower(&waits[..SECONDS_BEFORE_ITS_PART * RATE as usize], 100, 1.2);
    assert_no_second_is_slower(&waits, 90, 1.2);
    assert_no_second_is_slower(&waits, 100, 1.5);
}

/// Its gateway's earnings there are small, and must not go on batches of its own.
#[test]
fn a_guardian_with_little_free_time_slows_no_request_later_on_either() {
    for seed in SEED..SEED + 6 {
        assert_no_second_is_slower(&come_back_under_load(seed, SECONDS + 5), 100, 1.2);
    }
}

#[test]
fn a_listed_gateway_has_its_full_rate_from_its_first_second() {
    let [key, other] = [1, 2].map(|byte| Arc::new(SigningKey::from_seed([byte; 32])));
    simulate(4, async |world| {
        for number in 0..4 {
            world.stop(number);
            let setup = &mut world.setups[usize::from(number)];
            (setup.free_time_per_second, setup.gateways) =
                (FREE_TIME_PER_SECOND, vec![key.public()]);
            world.start(number);
            world.wait_until_live().await;
        }
        deposit(world).await;
        let mut quick = Vec::new();
        for identity in [key, other] {
            quick.extend(quick_at_a_new_gateway(world, Some(identity), 1).await);
        }
        assert_eq!(quick, [RATE; 2], "listed, and not listed");
    });
}

/// Until its first request is verified, nothing tells it from the flood. It may take that second.
#[test]
fn a_new_gateway_in_a_flood_has_its_full_rate_from_its_second_second() {
    simulate_one_epoch_on(SEED, 4, async |world| {
        for number in 0..4 {
            world.stop(number);
            world.setups[usize::from(number)].free_time_per_second = 3 * FREE_TIME_PER_SECOND;
            world.start(number);
            world.wait_until_live().await;
        }
        deposit(world).await;
        let request = largest_deposit(world, &world.client).await;
        submit(&world.client, &request).await.unwrap();
        let (queries, answers) = (vec![Query::Collect(request.summary()); 2], Arc::default());
        for _ in 0..FLOOD_ADDRESSES {
            let machine = world.stranger().await;
            for number in 0..4 {
                let to = (GuardianId(number), &*behind_proxy(number));
                pester_guardian(world, &machine, to, queries.clone(), &answers);
            }
        }
        world.sleep(Duration::from_secs(2)).await;
        let quick = quick_at_a_new_gateway(world, None, 4).await;
        assert_eq!(quick[1..], [RATE; 3], "{quick:?}");
    });
}

/// How many of each second's requests it serves within 600 ms, from a new address.
async fn quick_at_a_new_gateway(
    world: &mut World,
    identity: Option<Arc<SigningKey>>,
    seconds: u32,
) -> Vec<u32> {
    let mut config = Config { identity, ..Config::new(world.federation.clone()) };
    config.addresses.extend((0..4).map(|it| (GuardianId(it), behind_proxy(it))));
    let gateway = Quorum::start(world.stranger().await, config);
    gateway.wait_connected(4).await.unwrap();
    let requests: Vec<_> = (0..RATE * seconds).map(|_| reissue(world)).collect();
    let clock = &world.runtime;
    let is_quick = async |(number, request)| {
        clock.sleep(Duration::from_secs(1) * number / RATE).await;
        let due = clock.current() + Duration::from_millis(600);
        u32::from(gateway.submit(request).await.is_ok() && clock.current() < due)
    };
    let all = join_all((0..).zip(requests).map(is_quick)).await;
    all.chunks(RATE as usize).map(|second| second.iter().sum()).collect()
}

/// In the first second the gateway has earned nothing anywhere. The next is the measure.
fn assert_no_second_is_slower(waits: &[Duration], percent: usize, factor: f64) {
    let seconds = waits.chunks(RATE as usize).skip(1);
    let seconds = Vec::from_iter(seconds.map(|it| harbormint_seeds::percentile(it, percent)));
    assert!(seconds.iter().all(|it| *it <= seconds[0].mul_f64(factor)), "p{percent}: {seconds:?}");
}

/// Returns how long each request took.
fn come_back_under_load(seed: u64, seconds: u32) -> Vec<Duration> {
    let mut waits = Vec::new();
    simulate_one_epoch_on(seed, 4, async |world| {
        world.machines.iter().for_each(|it| it.disk.set_sync_time(Duration::from_millis(1)));
        let away = (world.leader() + 3) % 4;
        world.stop(away);
        world.setups[usize::from(away)].free_time_per_second = FREE_TIME_PER_SECOND;
        deposit(world).await;
        world.sleep(Duration::from_secs(3)).await;

        let requests: Vec<_> = (0..RATE * seconds).map(|_| reissue(world)).collect();
        let (clock, client) = (world.runtime.child("members"), world.client.clone());
        let pay = async |(number, request)| {
            clock.sleep(Duration::from_secs(1) * number / RATE).await;
            let since = clock.current();
            assert!(matches!(client.submit_via(request, Route::Any).await, Ok(Answer::Issued(_))));
            clock.current().duration_since(since).unwrap()
        };
        let come_back = async {
            world.sleep(Duration::from_secs(2)).await;
            world.start(away);
        };
        (waits, ()) = join(join_all((0..).zip(requests).map(pay)), come_back).await;
        assert!(world.requests_at(away, "admitted") > u64::from(RATE) / 4, "it was passed over");
    });
    waits
}

/// Of all pairs, the leader and its successor cost most.
#[test]
fn a_guardian_that_came_back_by_a_checkpoint_is_of_use_at_once_when_two_others_die() {
    simulate(7, async |world| {
        world.machines.iter().for_each(|it| it.disk.set_sync_time(Duration::from_millis(2)));
        world.stop(6);
        deposit(world).await;
        while world.status(0).certified_epoch < 6 {
            world.pay(1).await;
        }
        world.start(6);
        world.wait_until_live().await;
        world.sleep(Duration::from_secs(4)).await;

        let requests: Vec<_> = (0..300).map(|_| reissue(world)).collect();
        let (clock, client) = (world.runtime.child("members"), world.client.clone());
        let pay = async |(number, request)| {
            clock.sleep(Duration::from_millis(10) * number).await;
            let since = clock.current();
            assert!(matches!(client.submit_via(request, Route::Any).await, Ok(Answer::Issued(_))));
            clock.current().duration_since(since).unwrap()
        };
        let die = async {
            world.sleep(Duration::from_secs(1)).await;
            let leader = world.leader();
            assert!(leader < 5);
            world.stop(leader);
            world.stop(leader + 1);
        };
        let (waits, ()) = join(join_all((0..).zip(requests).map(pay)), die).await;
        let slowest = waits.into_iter().max().unwrap();
        assert!(slowest < Duration::from_secs(1), "a member waited {slowest:?}");
    });
}

/// Enough to back all the notes that [`reissue`] makes up.
async fn deposit(world: &mut World) {
    let [owner, claim] = [(); 2].map(|()| SigningKey::random(&mut world.runtime));
    let (terms, tag) = terms(world, &[Denomination::new(16).unwrap()]);
    let federation = &world.federation;
    let (bank, amount) = (federation.charter().reserve.identity, Amount(1 << 16));
    let pay_in = Transfer::deposit(owner.public(), federation.account(), amount, claim.public());
    for transfer in [Transfer::faucet(owner.public(), amount, Nonce([0; 32])), pay_in] {
        world.reserve().transfer(transfer.sign(&bank, &owner)).await.unwrap();
    }
    let attested = world.client.attest_deposit(pay_in.id(&bank)).await.unwrap();
    let request = Arc::new(Request::deposit(federation.id(), attested, &claim, terms, &tag));
    assert!(matches!(world.client.submit_via(request, Route::Any).await, Ok(Answer::Issued(_))));
}

/// Of about retail size.
fn reissue(world: &mut World) -> Arc<Request> {
    let keyset = world.federation.active_keyset().id();
    let notes = [(); 6].map(|()| {
        let key = SigningKey::random(&mut world.runtime);
        let (serial, denomination) = (Serial::of(&key), Denomination::new(0).unwrap());
        let signature = world.mint_keys[0].sign_message(&serial.0);
        OwnedNote { note: Note { keyset, denomination, serial, signature }, key }
    });
    let (terms, tag) = terms(world, &notes.each_ref().map(|it| it.note.denomination));
    Arc::new(Request::spend(world.federation.id(), &notes, terms, &tag))
}

fn terms(world: &mut World, wanted: &[Denomination]) -> (Terms, SigningKey) {
    let (keyset, tag) =
        (world.federation.active_keyset().id(), SigningKey::random(&mut world.runtime));
    let output = |it: &Denomination| OutputSecret::from_seed(*it, &world.runtime.random()).output();
    (
        Terms {
            tag: Tag::of(&tag),
            keyset,
            outputs: wanted.iter().map(output).collect(),
            payout: None,
        },
        tag,
    )
}
