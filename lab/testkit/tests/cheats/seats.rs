//! Crowds at a guardian's client port that come from a gateway's own address, as all do behind a proxy.
//!
//! Guardian 3 is stopped, so every answer needs guardian 0.

use std::time::Duration;

use commonware_runtime::{Clock, Network, Sink, SinkOf, StreamOf, Supervisor};
use futures::future::{join, join_all, select_all};
use harbormint_client::{Config, Mint, Quorum};
use harbormint_crypto::ed25519::SigningKey;
use harbormint_protocol::{
    limits::{FRAME_BYTES_MAX, FRAME_QUERIES_MAX, READ_ITEMS_MAX},
    *,
};
use harbormint_testkit::simulator::runtime::Context;
use harbormint_transport::{
    session::{self, Receiver, Sender},
    version::VERSION,
};

use crate::{
    member::Member,
    strangers::{largest_deposit, submit},
    world::{WAIT_MAX, World, behind_proxy, simulate},
};

const SEATS: u32 = 1_024;
const KEPT_SEATS: u32 = SEATS / 4;
/// Five times the guardian's seats, and more than all of them between two of a gateway's frames.
const CROWD: u32 = 5_000;
const GAP: Duration = Duration::from_micros(100);
/// More than may be closing, and fewer than may wait to be accepted.
const BURST: u32 = 120;
const TALKER_GAP: Duration = Duration::from_millis(3);

type Session = (Sender<SinkOf<Context>>, Receiver<StreamOf<Context>>);

#[test]
fn connections_that_finish_no_handshake_throw_out_no_session() {
    for opening in [Vec::new(), [*b"hmnt", VERSION.to_le_bytes()].concat()] {
        simulate(4, async |world| {
            let home = world.stranger().await;
            world.stop(3);
            let _kept = take_kept_seats(world).await;
            let gateway = start_gateway(world, &home);
            gateway.wait_connected(3).await.unwrap();
            join(crowd(world, &home, &opening), async {
                for _ in 0..1_000 {
                    world.sleep(Duration::from_millis(1)).await;
                    assert_eq!(gateway.connected(), 3);
                }
                read(&gateway).await;
            })
            .await;
        });
    }
}

#[test]
fn silent_connections_neither_throw_out_a_handshake_nor_hold_it_up() {
    simulate(4, async |world| {
        let home = world.stranger().await;
        world.stop(3);
        let _kept = take_kept_seats(world).await;
        join(crowd(world, &home, &[]), async {
            world.sleep(GAP * CROWD / 2).await;
            let gateway = start_gateway(world, &home);
            let began = home.current();
            read(&gateway).await;
            let took = home.current().duration_since(began).unwrap();
            assert!(took < Duration::from_millis(400), "{took:?}");
        })
        .await;
    });
}

/// Each leaves questions behind that take long to pay for. Such a session still has a socket.
#[test]
fn strangers_who_ask_and_hang_up_do_not_keep_the_guardian_from_accepting() {
    simulate(4, async |world| {
        let (home, den) = (world.stranger().await, world.stranger().await);
        world.stop(3);
        let _kept = take_kept_seats(world).await;
        let frame = encode(&vec![accusation(world); 50]);
        for (mut sender, _) in join_all((0..100).map(|_| dial(world, &den))).await {
            sender.send(frame.clone()).await.unwrap();
        }
        world.sleep(Duration::from_secs(1)).await;
        let call = async |number| {
            world.sleep(GAP * number).await;
            den.dial(behind_proxy(0).parse().unwrap()).await
        };
        let _silent = join_all((0..SEATS).map(call)).await;

        let gateway = start_gateway(world, &home);
        world.sleep(Duration::from_secs(5)).await;
        assert_eq!(gateway.connected(), 3, "the guardian accepts nobody");
        read(&gateway).await;
    });
}

/// A burst is accepted faster than those whom it throws out can close.
#[test]
fn a_newcomer_in_a_burst_waits_and_is_not_hung_up_on() {
    simulate(4, async |world| {
        let (home, den) = (world.stranger().await, world.stranger().await);
        let mut seated = Vec::new();
        for _ in 0..SEATS {
            let (mut sender, receiver) = dial(world, &den).await;
            sender.send(encode(&Vec::<Query>::new())).await.unwrap();
            seated.push((sender, receiver));
        }
        join_all((0..BURST).map(|_| dial(world, &home))).await;
    });
}

/// A gateway that is idle has been silent for longer than a crowd that talks.
#[test]
fn a_crowd_of_sessions_that_talk_throws_out_no_gateway() {
    simulate(4, async |world| {
        let home = world.stranger().await;
        world.stop(3);
        let gateway = start_gateway(world, &home);
        gateway.wait_connected(3).await.unwrap();
        join(talkers(world, &home, SEATS * 3 / 2), stays_connected(world, &gateway, 7_000)).await;
    });
}

#[test]
fn a_gateway_that_comes_after_such_a_crowd_is_served_and_stays_once_it_has_brought_a_request() {
    simulate(4, async |world| {
        let home = world.stranger().await;
        world.stop(3);
        join(talkers(world, &home, SEATS * 4), async {
            world.sleep(TALKER_GAP * SEATS * 5 / 4).await;
            let (gateway, began) = (start_gateway(world, &home), home.current());
            read(&gateway).await;
            let reserve = world.reserve().clone();
            Member::new(home.child("member"), gateway.clone(), reserve, 0).deposit().await;
            let took = home.current().duration_since(began).unwrap();
            assert!(took < WAIT_MAX, "{took:?}");
            world.sleep(Duration::from_secs(1)).await;
            stays_connected(world, &gateway, 5_000).await;
        })
        .await;
    });
}

/// They have seats, and their frames fit in memory. With the queries decoded, they do not.
#[test]
fn queries_that_wait_behind_a_shown_receipt_count_for_their_memory() {
    simulate(4, async |world| {
        let den = world.stranger().await;
        let fact = Acceptance { id: RequestId([0; 32]), position: Position(1), payout: None };
        let receipt = Receipt { fact, attestations: Vec::new() };
        let mut queries = vec![longest_find(); 6];
        queries.push(Query::Show(Box::new(ShownReceipt::from(receipt))));
        queries.resize(FRAME_QUERIES_MAX, Query::Ready);
        let (frame, mut sessions) = (encode(&queries), seated(world, &den, SEATS - 24).await);
        let is_thrown_out = join_all(sessions.iter_mut().map(async |(sender, receiver)| {
            sender.send(frame.clone()).await.unwrap();
            receiver.recv().await.is_err()
        }));
        assert!(is_thrown_out.await.contains(&true), "all are held in memory at once");
    });
}

/// This crowd has addresses of its own. Each holds less than the gateway's requests take together.
#[test]
fn a_crowd_that_fills_the_memory_throws_out_no_gateway_that_has_brought_a_request() {
    crowd_fills_the_memory(None);
}

/// Nothing is left of its earnings then.
#[test]
fn nor_when_the_guardian_has_been_paused_since_that_request() {
    crowd_fills_the_memory(Some(Duration::from_secs(6)));
}

fn crowd_fills_the_memory(pause: Option<Duration>) {
    simulate(4, async |world| {
        let (home, mut dens) = (world.stranger().await, Vec::new());
        for _ in 0..240 {
            dens.push(world.stranger().await);
        }
        world.stop(3);
        let gateway = start_gateway(world, &home);
        submit(&gateway, &largest_deposit(world, &gateway).await).await.unwrap();
        let requests = join_all((0..8).map(|_| largest_deposit(world, &gateway))).await;
        if let Some(pause) = pause {
            world.machines[0].freeze(true);
            world.sleep(pause).await;
            world.machines[0].freeze(false);
            world.sleep(Duration::from_secs(5)).await;
        }

        let frame = encode(&[vec![accusation(world); 50], vec![longest_find(); 12]].concat());
        let mut crowd = Vec::new();
        for dens in dens.chunks(30) {
            let sessions = join_all(dens.iter().map(|den| seated(world, den, 3))).await;
            crowd.extend(sessions.into_iter().flatten());
        }
        join_all(crowd.iter_mut().map(|(sender, _)| sender.send(frame.clone()))).await;
        let hang_ups = crowd.iter_mut().map(|(_, receiver)| Box::pin(receiver.recv()));
        assert!(select_all(hang_ups).await.0.is_err(), "the memory is not full");

        let answers = join_all(requests.iter().map(|request| submit(&gateway, request)));
        let (answers, ()) = join(answers, stays_connected(world, &gateway, 5_000)).await;
        assert!(answers.iter().all(Result::is_ok));
    });
}

/// Leaves only contested seats at guardian 0. A kept one would hide how those are counted.
async fn take_kept_seats(world: &mut World) -> Vec<Session> {
    let elsewhere = world.stranger().await;
    let sessions = seated(world, &elsewhere, KEPT_SEATS).await;
    world.sleep(Duration::from_secs(1)).await;
    sessions
}

/// Sessions with guardian 0 that have each sent one frame.
async fn seated(world: &World, home: &Context, count: u32) -> Vec<Session> {
    let sit = async |number| {
        world.sleep(TALKER_GAP * number).await;
        let (mut sender, receiver) = dial(world, home).await;
        sender.send(encode(&Vec::<Query>::new())).await.unwrap();
        (sender, receiver)
    };
    join_all((0..count).map(sit)).await
}

/// Sessions with guardian 0 that come one after another, and speak more often than an idle gateway.
async fn talkers(world: &World, home: &Context, count: u32) {
    let talk = async |number| {
        world.sleep(TALKER_GAP * number).await;
        let (mut sender, _receiver) = dial(world, home).await;
        for _ in 0..15 {
            let _ = sender.send(encode(&Vec::<Query>::new())).await;
            world.sleep(Duration::from_millis(400)).await;
        }
    };
    join_all((0..count).map(talk)).await;
}

async fn stays_connected(world: &World, gateway: &Quorum, milliseconds: u32) {
    for _ in 0..milliseconds {
        world.sleep(Duration::from_millis(1)).await;
        assert_eq!(gateway.connected(), 3, "the gateway has lost its session");
    }
}

/// It takes 8 KiB.
fn longest_find() -> Query {
    Query::Find { nonce: Nonce([0; 32]), tags: vec![Tag([0; 32]); READ_ITEMS_MAX] }
}

/// A proof that does not hold. It has no answer.
fn accusation(world: &World) -> Query {
    let mark = LedgerHead { position: Position(0), head: Digest([0; 32]) };
    let header = Header { guardian: GuardianId(1), mark };
    let said = vec![Statement::Shares(Shares { id: RequestId([0; 32]), shares: Vec::new() })];
    let forger = SigningKey::from_seed([0; 32]);
    let lie = Bulletin::sign(&forger, world.federation.id(), header, said).attested(0);
    Query::Accuse(Box::new(Proof::Outvoted { lie, others: Vec::new() }))
}

async fn dial(world: &World, home: &Context) -> Session {
    let (namespace, address) = (world.federation.id().0, behind_proxy(0));
    let identity = world.federation.guardian(GuardianId(0)).unwrap().identity;
    let context = home.child("stranger");
    session::dial(context, &namespace, &address, identity, FRAME_BYTES_MAX as u32).await.unwrap()
}

fn start_gateway(world: &World, home: &Context) -> Quorum {
    let mut config = Config { asks_ready: true, ..Config::new(world.federation.clone()) };
    config.addresses.insert(GuardianId(0), behind_proxy(0));
    Quorum::start(home.child("gateway"), config)
}

/// Connections to guardian 0 that send `opening` and then nothing.
async fn crowd(world: &World, home: &Context, opening: &[u8]) -> impl Sized {
    let connect = async |number| {
        world.sleep(GAP * number).await;
        let (mut sink, stream) = home.dial(behind_proxy(0).parse().unwrap()).await.unwrap();
        if !opening.is_empty() {
            let _ = sink.send(opening.to_vec()).await;
        }
        (sink, stream)
    };
    join_all((0..CROWD).map(connect)).await
}

async fn read(gateway: &Quorum) {
    gateway.check(Nonce([0; 32]), vec![Serial([0; 32])]).await.unwrap();
}
