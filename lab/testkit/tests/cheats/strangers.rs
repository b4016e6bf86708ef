//! What clients get of a guardian, by what they have brought it. Processors are free in simulated
//! time, so only the prices hold a flood back.

use std::{
    cell::Cell,
    sync::{
        Arc,
        atomic::{AtomicU32, Ordering::Relaxed},
    },
    time::Duration,
};

use commonware_runtime::{Spawner, Supervisor};
use futures::future::{join, join_all, select_all};
use harbormint_client::{Answer, Config, Error, Mint, Quorum, Route};
use harbormint_crypto::ed25519::SigningKey;
use harbormint_protocol::{
    limits::{FRAME_BYTES_MAX, OUTPUTS_MAX, READ_ITEMS_MAX},
    *,
};
use harbormint_reserve::{Accounts, Transfer, limits::INQUIRY_TRANSFERS_MAX};
use harbormint_testkit::simulator::runtime::Context;
use harbormint_transport::{price as wire, session};
use rand::RngExt;

use crate::world::{FREE_TIME_PER_SECOND, World, behind_proxy, simulate};

const TARGET: GuardianId = GuardianId(0);

#[test]
fn a_flood_of_collects_gets_only_the_free_time() {
    simulate(4, async |world| {
        let request = largest_deposit(world, &world.client).await;
        submit(&world.client, &request).await.unwrap();
        flood(world, Query::Collect(request.summary()), price::shares(&request.terms)).await;
    });
}

#[test]
fn a_flood_of_reads_from_the_disk_gets_only_the_free_time() {
    simulate(4, async |world| {
        let request = largest_deposit(world, &world.client).await;
        submit(&world.client, &request).await.unwrap();
        let sealed = world.status(0).epoch + 2;
        while world.status(0).certified_epoch < sealed {
            world.pay(1).await;
        }
        let find =
            Query::Find { nonce: Nonce([0; 32]), tags: vec![request.terms.tag; READ_ITEMS_MAX] };
        flood(world, find, price::PAGE * READ_ITEMS_MAX as u32).await;
    });
}

/// Others would have to wait until the overdraft was made up for.
#[test]
fn replies_that_are_far_longer_than_their_questions_do_not_overdraw_the_free_time() {
    simulate(4, async |world| {
        let (machine, request) =
            (world.stranger().await, largest_deposit(world, &world.client).await);
        submit(&world.client, &request).await.unwrap();
        world.wait_until_level().await;
        // The record is still in memory, so no page is paid for.
        let find =
            Query::Find { nonce: Nonce([0; 32]), tags: vec![request.terms.tag; READ_ITEMS_MAX] };
        let (frame, start) = (encode(&vec![find; 30]), machine.inner().true_time());
        let (federation, got) = (&world.federation, Cell::new(Duration::ZERO));
        let ask = async |_| {
            let (namespace, target) = (federation.id().0, federation.guardian(TARGET).unwrap());
            let (address, bytes_max) = (&target.client_address, FRAME_BYTES_MAX as u32);
            let context = machine.child("stranger");
            let dial = session::dial(context, &namespace, address, target.identity, bytes_max);
            let (mut sender, mut receiver) = dial.await.unwrap();
            sender.send(frame.clone()).await.unwrap();
            loop {
                let reply = receiver.recv().await.unwrap();
                got.set(got.get() + wire::bytes(reply.len()));
                let seconds = (machine.inner().true_time() - start).as_secs_f64();
                let free = FREE_TIME_PER_SECOND.mul_f64(seconds + 1.0);
                assert!(got.get() <= free, "strangers got {:?} of {free:?}", got.get());
                if got.get() > 2 * FREE_TIME_PER_SECOND {
                    break;
                }
            }
        };
        select_all((0..40).map(ask).map(Box::pin)).await;
    });
}

#[test]
fn a_session_that_has_earned_it_shares_batches_until_its_forgeries_have_used_that_up() {
    simulate(4, async |world| {
        let [honest, turncoat] = [client(world).await, client(world).await];
        let world = &*world;
        let deposit = async |client| submit(client, &largest_deposit(world, client).await).await;
        let shared_by = async |work: &mut (dyn Future<Output = ()> + Unpin)| {
            let before = world.requests("shared");
            work.await;
            world.requests("shared") - before
        };
        let sound = |client| Box::pin(async move { assert!(deposit(client).await.is_ok()) });
        let forged = || async {
            let rejected = submit(&turncoat, &forgery(world)).await;
            assert!(
                matches!(rejected, Err(Error::Rejected(Rejection::ForgedNote))),
                "{rejected:?}"
            );
        };
        assert_eq!(shared_by(&mut sound(&honest)).await, 0);
        // Earnings would fade while these waited for the pin, so they are attested beforehand.
        let last = join(largest_deposit(world, &turncoat), largest_deposit(world, &honest)).await;
        let claim = |client, request| {
            Box::pin(async move { assert!(submit(client, request).await.is_ok()) })
        };

        join_all([&honest, &turncoat].repeat(72).into_iter().map(sound)).await;
        // A receipt takes only t guardians. The last has yet to return the stakes.
        world.sleep(Duration::from_secs(1)).await;
        let both = async { join(forged(), sound(&honest)).await.0 };
        assert!(shared_by(&mut Box::pin(both)).await >= 2, "they did not share");

        let many = async { drop(join_all((0..60).map(|_| forged())).await) };
        let earned = price::reward(&last.1) * 72;
        let shared = shared_by(&mut Box::pin(many)).await;
        assert!(price::SEARCH * shared as u32 <= earned / 2, "{shared} forgeries were shared");
        assert_eq!(shared_by(&mut claim(&turncoat, &last.0)).await, 0);
        assert_eq!(shared_by(&mut claim(&honest, &last.1)).await, 1);
    });
}

/// The members have reached the guardian through its cheat's proxy, so that address has all merit.
#[test]
fn a_new_session_from_where_the_accepted_requests_came_gets_half_of_each_budget_in_a_crowd() {
    for (asks_the_reserve, restarts) in [(false, false), (true, false), (false, true)] {
        simulate(4, async |world| {
            let request = largest_deposit(world, &world.client).await;
            submit(&world.client, &request).await.unwrap();
            if restarts {
                // It forgets all merit, and hears of the request only after the decision.
                world.stop(TARGET.0);
                world.start(TARGET.0);
                world.wait_until_live().await;
            }
            let queries = match &request.inputs {
                // They are answered many at once, so it takes more to keep each session waiting.
                Inputs::Deposit(it) if asks_the_reserve => {
                    vec![Query::AttestDeposit(it.fact.transfer); 2 * INQUIRY_TRANSFERS_MAX]
                }
                _ => vec![Query::Collect(request.summary()); 8],
            };
            let proxy = world.federation.guardian(TARGET).unwrap().client_address.clone();
            let [merited, crowd] = [(); 2].map(|()| Arc::new(AtomicU32::new(0)));
            let machine = world.stranger().await;
            pester(world, &machine, &proxy, queries.clone(), &merited);
            world.sleep(Duration::from_secs(restarts.into())).await;
            for _ in 0..10 {
                let machine = world.stranger().await;
                pester(world, &machine, &behind_proxy(TARGET.0), queries.clone(), &crowd);
            }
            world.sleep(Duration::from_secs(2)).await;
            [&merited, &crowd].iter().for_each(|it| it.store(0, Relaxed));
            world.sleep(Duration::from_secs(4)).await;
            let [merited, crowd] = [merited, crowd].map(|it| it.load(Relaxed));
            assert!(crowd / 2 < merited && merited < 2 * crowd, "{merited} against {crowd}");
        });
    }
}

/// Has 40 strangers put `query` as fast as they are let, while members need the same guardian.
/// All reach it through its cheat's proxy, and so from one address, which is the hardest case.
async fn flood(world: &mut World, query: Query, price: Duration) {
    world.stop(3);
    let (machine, answers) = (world.stranger().await, Arc::new(AtomicU32::new(0)));
    let start = machine.inner().true_time();
    let proxy = &world.federation.guardian(TARGET).unwrap().client_address;
    (0..40).for_each(|_| pester(world, &machine, proxy, vec![query.clone(); 4], &answers));
    world.sleep(Duration::from_secs(2)).await;
    world.pay_promptly(3).await;

    let seconds = (machine.inner().true_time() - start).as_secs_f64();
    let (got, free) = (price * answers.load(Relaxed), FREE_TIME_PER_SECOND.mul_f64(seconds + 1.0));
    assert!(free / 2 < got && got <= free, "strangers got {got:?} of {free:?}");
}

/// Has one session put `queries` again after each reply, and counts the answers.
fn pester(world: &World, from: &Context, to: &str, queries: Vec<Query>, answers: &Arc<AtomicU32>) {
    pester_guardian(world, from, (TARGET, to), queries, answers);
}

pub fn pester_guardian(
    world: &World,
    from: &Context,
    (guardian, to): (GuardianId, &str),
    queries: Vec<Query>,
    answers: &Arc<AtomicU32>,
) {
    let (federation, answers) = (world.federation.clone(), answers.clone());
    let (address, frame) = (to.to_owned(), encode(&queries));
    from.child("stranger").spawn(async move |context| {
        let (namespace, target) = (federation.id().0, federation.guardian(guardian).unwrap());
        let bytes_max = FRAME_BYTES_MAX as u32;
        let dial = session::dial(context, &namespace, &address, target.identity, bytes_max);
        let (mut sender, mut receiver) = dial.await.unwrap();
        loop {
            sender.send(frame.clone()).await.unwrap();
            if let Ok(Reply::Bulletin(bulletin)) = decode(&receiver.recv().await.unwrap()) {
                let is_answer = |it: &&Statement| !matches!(it, Statement::Accepted(_));
                let count = bulletin.statements.iter().filter(is_answer).count();
                answers.fetch_add(count as u32, Relaxed);
            }
        }
    });
}

async fn client(world: &mut World) -> Quorum {
    Quorum::start(world.stranger().await, Config::new(world.federation.clone()))
}

/// Insists while the guardians are busy.
pub async fn submit(client: &Quorum, request: &Arc<Request>) -> Result<Answer, Error> {
    loop {
        match client.submit_via(request.clone(), Route::Exactly(TARGET)).await {
            Err(Error::Busy { .. }) => {}
            answer => return answer,
        }
    }
}

/// A sound request with as many outputs as there can be.
pub async fn largest_deposit(world: &World, client: &Quorum) -> Arc<Request> {
    let (federation, amount) = (&world.federation, Amount(OUTPUTS_MAX as u64));
    let (bank, [owner, claim]) =
        (federation.charter().reserve.identity, [(); 2].map(|()| key(world)));
    let pay_in = Transfer::deposit(owner.public(), federation.account(), amount, claim.public());
    for transfer in [Transfer::faucet(owner.public(), amount, Nonce([0; 32])), pay_in] {
        world.reserve().transfer(transfer.sign(&bank, &owner)).await.unwrap();
    }
    let (terms, tag) = terms(world, OUTPUTS_MAX);
    let deposit = client.attest_deposit(pay_in.id(&bank)).await.unwrap();
    Arc::new(Request::deposit(federation.id(), deposit, &claim, terms, &tag))
}

/// A request that is sound in all but its note's signature, which is a valid point.
fn forgery(world: &World) -> Arc<Request> {
    let ((terms, tag), key) = (terms(world, 1), key(world));
    let (denomination, signature) = (terms.outputs[0].denomination, terms.outputs[0].blinded);
    let note = Note { keyset: terms.keyset, denomination, serial: Serial::of(&key), signature };
    Arc::new(Request::spend(world.federation.id(), &[OwnedNote { note, key }], terms, &tag))
}

/// Terms that ask so many `times` for one note, and their tag's key. A `Draft` would follow no seed.
fn terms(world: &World, times: usize) -> (Terms, SigningKey) {
    let seed = world.runtime.child("secret").random();
    let output = OutputSecret::from_seed(Denomination::new(0).unwrap(), &seed).output();
    let (tag, keyset) = (key(world), world.federation.active_keyset().id());
    (Terms { tag: Tag::of(&tag), keyset, outputs: vec![output; times], payout: None }, tag)
}

fn key(world: &World) -> SigningKey {
    SigningKey::random(&mut world.runtime.child("key"))
}
