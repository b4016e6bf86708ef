//! The server and its client over real sockets, in front of scripted guardians.

#![allow(clippy::unwrap_used)]

#[allow(dead_code, reason = "the client's tests use the rest")]
#[path = "../../client/tests/quorum/fakes.rs"]
mod fakes;
#[path = "../../client/tests/quorum/keys.rs"]
mod keys;

use std::{
    net::SocketAddr,
    sync::Arc,
    time::{Duration, Instant},
};

use commonware_runtime::{Runner, Spawner, Supervisor};
use futures::future::{join_all, select_all};
use harbormint_client::{
    Answer, Error, Mint,
    gateway::{Endpoint, Gateway, Hints, Http, Problem, Response},
};
use harbormint_gateway::serve_on;
use harbormint_http2::multiplexed;
use harbormint_protocol::{
    GuardianId, Nonce, Query, Rejection, Request, TransferId, encode, price,
};
use harbormint_runtime as runtime;
use rustix::process::{Resource, getrlimit};
use tokio::{
    io::{AsyncReadExt, AsyncWriteExt},
    net::{TcpListener, TcpStream},
    time::{sleep, timeout},
};

use crate::{
    fakes::{Conduct, DEPOSIT, Fakes},
    keys::{FEDERATION, damaged, request, rival},
};

struct Scene {
    fakes: Fakes,
    address: SocketAddr,
    gateway: Gateway,
}

fn run(test: impl AsyncFnOnce(Scene)) {
    let unused = tempfile::tempdir().unwrap();
    let settings = runtime::Config::new().with_storage_directory(unused.path());
    runtime::Runner::new(settings).start(|context| async move {
        let (fakes, config) = Fakes::start(&context).await;
        let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
        let address = listener.local_addr().unwrap();
        context.child("gateway").spawn(|context| serve_on(context, listener.into(), config, None));
        let scene = Scene { fakes, address, gateway: Gateway::new(&url(address)).unwrap() };
        until(async || scene.get("/metrics").await.contains("quorum_connected 7")).await;
        until(async || scene.gateway.ready().await.is_ok()).await;
        timeout(Duration::from_secs(120), test(scene)).await.unwrap();
    });
}

fn url(address: SocketAddr) -> String {
    format!("http://{address}/")
}

async fn until(holds: impl AsyncFn() -> bool) {
    while !holds().await {
        sleep(Duration::from_millis(10)).await;
    }
}

impl Scene {
    /// The whole response, with its headers.
    async fn get(&self, path: &str) -> String {
        let mut stream = TcpStream::connect(self.address).await.unwrap();
        let head = format!("GET {path} HTTP/1.0\r\nOrigin: https://wallet.example\r\n\r\n");
        stream.write_all(head.as_bytes()).await.unwrap();
        let mut response = String::new();
        stream.read_to_string(&mut response).await.unwrap();
        response
    }
}

async fn reissue(gateway: &impl Mint, number: u32) -> Answer {
    let answer = gateway.submit(request(number)).await.unwrap();
    assert!(matches!(answer, Answer::Issued(_)));
    assert!(answer.verify(&FEDERATION, &request(number).summary(), &mut keys::rng()));
    answer
}

#[test]
fn every_call_works_in_both_versions_of_http() {
    run(async |scene| {
        make_every_call(scene.gateway, 0).await;
        make_every_call(multiplexed(&url(scene.address)).unwrap(), 1).await;
    });
}

async fn make_every_call(gateway: Gateway<impl Http>, number: u32) {
    gateway.ready().await.unwrap();
    assert_eq!(gateway.federation().await.unwrap().fingerprint(), FEDERATION.fingerprint());
    reissue(&gateway, number).await;
    assert!(matches!(gateway.submit(rival(number)).await, Ok(Answer::Refused(_))));

    let (summary, nonce) = (request(number).summary(), Nonce([number as u8; 32]));
    let collected = gateway.collect(summary.clone()).await.unwrap();
    assert!(collected.verify(&FEDERATION, &summary, &mut keys::rng()));
    let serials = [request(number).inputs.notes()[0].serial];
    let readings = gateway.check(nonce, serials.to_vec()).await.unwrap();
    assert_eq!(readings.spent(&FEDERATION, nonce, &serials), Some(vec![true]));
    let readings = gateway.find(nonce, vec![summary.terms.tag]).await.unwrap();
    assert!(readings.records(&FEDERATION, nonce, &[summary.terms.tag]).unwrap()[0].is_some());
    assert!(gateway.attest_deposit(DEPOSIT.transfer).await.unwrap().verify(&FEDERATION));
}

/// The gateway answers these from their heads alone, perhaps before the caller has ended its call.
#[test]
fn an_answer_that_overtakes_its_call_is_not_lost() {
    run(async |scene| {
        let gateway = multiplexed(&url(scene.address)).unwrap();
        let runtime = tokio::runtime::Handle::current();
        let calls = || {
            // On Linux this is for one thread, which then makes way for any that it wakes.
            rustix::process::setpriority_process(None, 19).unwrap();
            let call = |_| {
                let began = std::time::Instant::now();
                while began.elapsed() < Duration::from_millis(5) {}
                runtime.block_on(gateway.ready()).err()
            };
            (0..30).filter_map(call).collect()
        };
        let count = std::thread::available_parallelism().unwrap().get();
        let errors: Vec<Error> = std::thread::scope(|scope| {
            let callers: Vec<_> = (0..count).map(|_| scope.spawn(calls)).collect();
            callers.into_iter().flat_map::<Vec<_>, _>(|caller| caller.join().unwrap()).collect()
        });
        assert!(errors.is_empty(), "{} calls failed: {}", errors.len(), errors[0]);
    });
}

#[test]
fn bad_input_gets_its_number() {
    run(async |Scene { gateway, .. }| {
        let sound = encode(&request(0));
        for (body, status, rejection) in [
            (sound[..sound.len() - 1].to_vec(), 400, Rejection::Malformed),
            (vec![0; harbormint_protocol::limits::REQUEST_BYTES_MAX + 1], 413, Rejection::TooLarge),
            (vec![0; 16 << 20], 413, Rejection::TooLarge),
            (encode(&keys::spend(0, 0, &[1], &[2])), 400, Rejection::Unbalanced),
            (encode(&damaged(&request(0))), 400, Rejection::BadWitness),
        ] {
            let response =
                gateway.post(Endpoint::Submit, body.into(), Hints::default()).await.unwrap();
            let problem: Problem = serde_json::from_slice(&response.body).unwrap();
            assert_eq!((response.status, problem.code), (status, rejection.code()));
            assert_eq!(response.decode::<Answer>(), Err(rejection.into()));
        }
        reissue(&gateway, 0).await;
    });
}

/// Submits `request`, and hangs up as soon as a guardian has been handed anything.
async fn hang_up_on(Scene { gateway, fakes, .. }: &Scene, request: Arc<Request>) -> bool {
    let before = fakes.submits().len();
    tokio::select! {
        _ = gateway.submit(request) => {}
        () = until(async || fakes.submits().len() > before) => {}
    }
    fakes.submits().len() > before
}

#[test]
fn members_who_give_up_on_a_stalled_mint_do_not_hold_up_their_address() {
    run(async |scene| {
        scene.fakes.state().stalled = true;
        for number in 0..30 {
            assert!(hang_up_on(&scene, request(number)).await);
        }
        scene.fakes.state().stalled = false;
        let proxy = multiplexed(&url(scene.address)).unwrap();
        join_all((30..50).map(|number| reissue(&proxy, number))).await;
    });
}

#[test]
fn a_member_who_hangs_up_gets_no_more_of_the_guardians_than_the_budget() {
    // Sound ones, which the screen would pass.
    let rivals: Vec<_> = (0..120).map(|variant| keys::spend(0, variant, &[0; 256], &[8])).collect();
    run(async |scene| {
        scene.fakes.state().delay = [Duration::from_millis(200); 7];
        let began = Instant::now();
        for (passed, rival) in (1..).zip(rivals) {
            assert!(hang_up_on(&scene, rival).await);
            let allowed = Duration::from_secs(2) + began.elapsed() / 4;
            assert!(price::PAGE * 256 * passed <= allowed, "{passed} requests passed");
        }
    });
}

#[test]
fn after_one_forgery_the_guardians_see_no_more_even_if_its_sender_hung_up() {
    for hangs_up in [false, true] {
        run(async |scene| {
            let verified = async |count| {
                scene.get("/metrics").await.contains(&format!("screen_verified_total {count}\n"))
            };
            reissue(&scene.gateway, 0).await;
            assert!(verified(0).await);
            if hangs_up {
                scene.fakes.state().delay = [Duration::from_secs(1); 7];
                assert!(hang_up_on(&scene, damaged(&request(1))).await);
            } else {
                scene.gateway.submit(damaged(&request(1))).await.unwrap_err();
            }
            until(async || verified(1).await).await;

            let forgeries: Vec<_> = (2..50).map(|number| damaged(&request(number))).collect();
            let answers = join_all(forgeries.iter().map(|it| scene.gateway.submit(it.clone())));
            let (answers, _) = tokio::join!(answers, reissue(&scene.gateway, 50));
            assert!(answers.iter().all(|it| *it == Err(Rejection::BadWitness.into())));
            let is_forged = |it: &Query| matches!(it, Query::Submit(it) if forgeries.contains(it));
            assert!(scene.fakes.asked(is_forged).is_empty());
        });
    }
}

#[test]
fn a_flood_of_questions_waits_at_the_gateway_while_the_guardians_are_slow() {
    run(async |scene| {
        scene.fakes.state().delay = [Duration::from_secs(2); 7];
        let (gateway, began) = (multiplexed(&url(scene.address)).unwrap(), Instant::now());
        let ask = |number| Box::pin(gateway.attest_deposit(TransferId([number; 32])));
        _ = select_all((0..=u8::MAX).map(ask)).await;

        let passed = scene.fakes.asked(|query| matches!(query, Query::AttestDeposit(_))).len() / 7;
        let allowed = Duration::from_millis(50) + began.elapsed() / 8;
        assert!(passed > 0 && price::DEPOSIT * passed as u32 <= allowed, "{passed} passed");
    });
}

#[test]
fn deposits_that_wait_for_the_reserve_keep_no_read_from_its_turn() {
    run(async |scene| {
        (0..7).for_each(|guardian| scene.fakes.set(guardian, Conduct::LacksReserve));
        let gateway = multiplexed(&url(scene.address)).unwrap();
        // One connection, as from a proxy: its calls of one kind take their turns in order.
        let deposits = (0..=u8::MAX).map(|it| gateway.attest_deposit(TransferId([it; 32])));
        let read = async {
            until(async || !scene.fakes.asked(|_| true).is_empty()).await;
            sleep(Duration::from_millis(100)).await;
            gateway.check(Nonce([0; 32]), vec![request(0).inputs.notes()[0].serial]).await
        };
        tokio::select! {
            _ = join_all(deposits) => panic!("the reserve has answered"),
            read = read => drop(read.unwrap()),
        }
    });
}

#[test]
fn the_hint_picks_the_first_guardian_and_a_senseless_one_is_ignored() {
    for hint in [5, 200] {
        run(async |Scene { gateway, fakes, .. }| {
            let (body, first) = (encode(&request(0)).into(), Some(GuardianId(hint)));
            let hints = Hints { first, ..Hints::default() };
            assert_eq!(gateway.post(Endpoint::Submit, body, hints).await.unwrap().status, 200);
            assert!(hint == 200 || fakes.submits()[0] == 5);
        });
    }
}

#[test]
fn without_a_quorum_members_are_told_to_try_later() {
    run(async |scene| {
        (0..3).for_each(|guardian| scene.fakes.set(guardian, Conduct::Dead));
        until(async || matches!(scene.gateway.submit(request(0)).await, Err(Error::Busy { .. })))
            .await;
        let response = scene.get("/ready").await;
        for part in [" 503 ", "retry-after: 1\r", "access-control-allow-origin: *", "\"code\":301"]
        {
            assert!(response.contains(part), "{part} in {response}");
        }
    });
}

#[test]
fn a_gateway_with_all_its_sessions_is_not_ready_while_the_mint_is_stalled_or_silent() {
    run(async |scene| {
        let says = async |words| until(async || scene.get("/ready").await.contains(words)).await;
        (0..2).for_each(|guardian| scene.fakes.set(guardian, Conduct::AlwaysReady));
        scene.fakes.state().stalled = true;
        says("the mint does not serve: 2 guardians are ready").await;
        assert!(matches!(scene.gateway.ready().await, Err(Error::Busy { .. })));
        assert!(scene.get("/metrics").await.contains("\ngateway_mint_ready 0\n"));

        scene.fakes.state().stalled = false;
        says(" 200 ").await;
        assert!(scene.get("/metrics").await.contains("\ngateway_mint_ready 1\n"));
        (0..3).for_each(|guardian| scene.fakes.set(guardian, Conduct::Mute));
        says("the mint does not serve: 4 guardians are ready").await;
    });
}

#[test]
fn a_cheat_that_claims_room_does_not_keep_a_gateway_ready() {
    run(async |scene| {
        (0..7).for_each(|guardian| scene.fakes.set(guardian, Conduct::OnlySigns));
        until(async || scene.get("/ready").await.contains("turns requests away")).await;
        (0..2).for_each(|guardian| scene.fakes.set(guardian, Conduct::Censors));
        let fooled = until(async || scene.gateway.ready().await.is_ok());
        assert!(timeout(Duration::from_secs(20), fooled).await.is_err(), "it believes the cheats");
        scene.fakes.set(2, Conduct::Honest);
        until(async || scene.gateway.ready().await.is_ok()).await;
    });
}

#[test]
fn a_proof_is_published_and_can_be_handed_in() {
    run(async |Scene { gateway, fakes, .. }| {
        fakes.set(2, Conduct::WrongShares(1));
        fakes.state().delay[2] = Duration::ZERO;
        reissue(&gateway, 0).await;
        until(async || !gateway.proofs().await.unwrap().is_empty()).await;
        let proof = gateway.proofs().await.unwrap()[0].decode().unwrap();
        assert_eq!(proof.culprit(&FEDERATION), Some(GuardianId(2)));
        gateway.accuse(proof).await.unwrap();
    });
}

#[test]
fn thousands_of_idle_and_slow_connections_leave_members_served() {
    run(async |scene| {
        // Both ends are in this process, and the gateway has raised the limit as far as it goes.
        let files = getrlimit(Resource::Nofile).current.unwrap_or(u64::MAX);
        let mut held = Vec::new();
        for turn in 0..10_000.min(files / 3) as usize {
            let starts = ["", "POST /sub", "POST /submit HTTP/1.1\r\nContent-Length: 999\r\n\r\n."];
            let mut stream = TcpStream::connect(scene.address).await.unwrap();
            stream.write_all(starts[turn % 3].as_bytes()).await.unwrap();
            held.push(stream);
        }
        join_all((0..20).map(|number| reissue(&scene.gateway, number))).await;

        let mut response = [0; 12];
        held[2].read_exact(&mut response).await.unwrap();
        assert_eq!(&response, b"HTTP/1.1 504", "a body that never ends is not waited for");
    });
}

#[test]
fn a_lying_gateway_can_neither_stall_a_wallet_for_long_nor_write_to_its_terminal() {
    let error = |body: &'static str| Response { status: 503, body: body.into() }.decode::<Answer>();
    let retry_after = Duration::from_secs(10);
    let for_ever = r#"{"code": 301, "message": "", "retry_after_ms": 18446744073709551615}"#;
    assert_eq!(error(for_ever), Err(Error::Busy { retry_after }));
    let backlog = r#"{"code": 303, "message": "", "retry_after_ms": 18446744073709551615}"#;
    assert_eq!(error(backlog), Err(Error::PayoutsBacklogged));
    for body in [r#"{"code": 201, "message": "\u001b[2J"}"#, "<html>"] {
        assert!(matches!(error(body), Err(Error::Unknown(why)) if !why.contains('\u{1b}')));
    }
}
