//! The server and its client, over real sockets.

mod common;

use std::{
    net::IpAddr,
    path::Path,
    sync::{
        Arc,
        atomic::{AtomicUsize, Ordering::Relaxed},
    },
    time::Duration,
};

use axum::{Router, extract::Request};
use common::{Cast, PAYEE, listen, redemption, start_alone};
use futures::future::join_all;
use harbormint_protocol::{
    Acceptance, Amount, Federation, Finding, GuardianId, JournalHead, Paid, Position,
    ReserveCursor, TransferId, encode, hash,
};
use harbormint_reserve::{
    Accounts, Error, HttpReserve, Movement, Refusal, Rejection, Reserve, Subject, Terms, Turnover,
    limits::{DELIVERY_PAYOUTS_MAX, INQUIRY_TRANSFERS_MAX},
    wire::Hex,
};
use harbormint_reserve_server::{identity, save_identity, serve_on};
use rusqlite::Connection;
use tokio::time::sleep;

async fn start(cast: &Cast, folder: &Path) -> (HttpReserve, String) {
    start_on(Terms::PLAY, cast, folder).await
}

async fn start_on(terms: Terms, cast: &Cast, folder: &Path) -> (HttpReserve, String) {
    let (reserve, url, _) = start_alone(terms, cast, folder).await;
    (reserve, url)
}

/// A man in the middle, who gives this one answer to every call.
async fn impostor(federation: &Federation, answer: String) -> HttpReserve {
    let (listener, url) = listen().await;
    let routes = Router::new().fallback(async move |_: Request| answer);
    tokio::spawn(axum::serve(listener, routes).into_future());
    HttpReserve::new(federation, Some(&url))
}

#[tokio::test]
async fn racing_deposits_spend_each_unit_once() {
    let (cast, folder) = (Cast::new(1), tempfile::tempdir().unwrap());
    let (reserve, _) = start(&cast, folder.path()).await;
    reserve.transfer(cast.faucet(50, 0)).await.unwrap();
    reserve.transfer(cast.deposit(1, 0)).await.unwrap();
    let deposits = (0..200).map(|number| reserve.transfer(cast.deposit(1, number / 2)));
    let outcomes = join_all(deposits).await;
    assert!(outcomes.chunks(2).all(|copies| copies[0] == copies[1]));
    assert_eq!(outcomes.iter().filter(|outcome| outcome.is_ok()).count(), 100);
    assert!(outcomes.contains(&Err(Refusal::InsufficientFunds.into())));
    assert_eq!(reserve.balance(cast.dealt.federation.account()).await, Ok(Amount(50)));
}

/// A man in the middle, who answers `call` with what the reserve at `url` says to `recorded` now.
async fn replayer(federation: &Federation, url: &str, call: String, recorded: &str) -> HttpReserve {
    let fetch = async |url: String| {
        let answer = reqwest::get(url).await.expect("the reserve is up");
        answer.text().await.expect("it answers")
    };
    let (recording, url) = (fetch(format!("{url}{recorded}")).await, url.to_owned());
    let routes = Router::new().fallback(async move |request: Request| match request.uri() {
        uri if *uri == *call => recording,
        uri => fetch(format!("{url}{uri}")).await,
    });
    let (listener, url) = listen().await;
    tokio::spawn(axum::serve(listener, routes).into_future());
    HttpReserve::new(federation, Some(&url))
}

#[tokio::test]
async fn a_page_that_was_true_earlier_cannot_hide_a_deposit() {
    let (cast, folder) = (Cast::new(1), tempfile::tempdir().unwrap());
    let (reserve, url) = start(&cast, folder.path()).await;
    reserve.transfer(cast.faucet(3, 0)).await.unwrap();
    let call = format!("/accounts/{}/transfers?after=0", cast.account());
    let replayer = replayer(&cast.dealt.federation, &url, call.clone(), &call).await;
    assert_eq!(replayer.transfers(cast.account(), 0).await, Ok(vec![]));
    reserve.transfer(cast.deposit(3, 0)).await.unwrap();
    assert!(matches!(replayer.transfers(cast.account(), 0).await, Err(Error::Unknown(_))));
}

#[tokio::test]
async fn an_account_lists_the_transfers_that_it_made_and_no_others() {
    let (cast, folder) = (Cast::new(1), tempfile::tempdir().unwrap());
    let (reserve, url) = start(&cast, folder.path()).await;
    reserve.transfer(cast.faucet(3, 0)).await.unwrap();
    for (amount, number) in [(1, 0), (9, 1), (2, 2)] {
        _ = reserve.transfer(cast.deposit(amount, number)).await;
    }
    let made = [cast.deposit(1, 0).transfer, cast.deposit(2, 2).transfer];
    assert_eq!(reserve.transfers(cast.account(), 0).await.unwrap(), made);
    assert_eq!(reserve.transfers(cast.account(), 1).await.unwrap(), made[1..]);
    assert_eq!(reserve.transfers(cast.account(), u64::MAX).await.unwrap(), []);
    assert_eq!(reserve.transfers(PAYEE, 0).await.unwrap(), []);

    for other in [format!("{PAYEE}/transfers"), format!("{}/transfers?after=2", cast.account())] {
        let call = format!("/accounts/{}/transfers?after=0", cast.account());
        let empty = format!("/accounts/{other}");
        let impostor = replayer(&cast.dealt.federation, &url, call, &empty).await;
        assert!(impostor.transfers(cast.account(), 0).await.is_err());
    }
}

#[tokio::test]
async fn what_was_answered_is_in_the_files() {
    let (cast, first, second) = (Cast::new(1), tempfile::tempdir(), tempfile::tempdir());
    let (first, second) = (first.unwrap(), second.unwrap());
    let (reserve, _) = start(&cast, first.path()).await;
    let facts: Vec<_> =
        (1..=DELIVERY_PAYOUTS_MAX as u64).map(|position| redemption(position, 1)).collect();
    reserve.transfer(cast.faucet(1, 0)).await.unwrap();
    reserve.transfer(cast.deposit(2, 1)).await.unwrap_err();
    reserve.transfer(cast.faucet(20_000, 0)).await.unwrap();
    let id = reserve.transfer(cast.deposit(10_000, 0)).await.unwrap();
    for guardian in 0..4 {
        reserve.endorse(cast.endorsements(guardian, &facts)).await.unwrap();
    }
    let paid = reserve.endorse(cast.endorsements(4, &facts)).await.unwrap();
    assert_eq!(paid.requests.len(), facts.len());
    let journal = reserve.journal(0).await.unwrap();

    // The files of a running server are what `kill -9` would leave.
    copy(first.path(), second.path());
    let (reserve, _) = start(&cast, second.path()).await;
    assert_eq!(reserve.deposit(id).await.unwrap().unwrap().amount, Amount(10_000));
    assert_eq!(reserve.endorse(cast.endorsements(5, &facts)).await, Ok(paid));
    assert_eq!(reserve.present(cast.receipt(0..5, facts[0])).await, Ok(true));
    assert_eq!(reserve.transfer(cast.deposit(2, 1)).await, Err(Refusal::InsufficientFunds.into()));
    assert_eq!(reserve.balance(PAYEE).await, Ok(Amount(facts.len() as u64)));
    assert_eq!(reserve.journal(0).await, Ok(journal));
}

#[tokio::test]
async fn holdings_are_fresh_and_after_a_restart_differ_only_in_their_run() {
    let (cast, first, second) = (Cast::new(1), tempfile::tempdir(), tempfile::tempdir());
    let (first, second, federation) = (first.unwrap(), second.unwrap(), &cast.dealt.federation);
    let (reserve, url) = start(&cast, first.path()).await;
    let faucet = reserve.transfer(cast.faucet(100, 0)).await.unwrap();
    let mut asked = vec![faucet, TransferId([0; 32])];
    for _ in 0..2 {
        asked.push(reserve.transfer(cast.deposit(30, 0)).await.unwrap());
        reserve.transfer(cast.deposit(999, 1)).await.unwrap_err();
        assert_eq!(reserve.present(cast.receipt(0..5, redemption(1, 7))).await, Ok(true));
    }
    let before = reserve.holdings(asked.clone()).await.unwrap();
    copy(first.path(), second.path());
    let after = start(&cast, second.path()).await.0.holdings(asked).await.unwrap();
    assert_ne!(before.run, after.run);
    assert_eq!(before.run, reserve.holdings(vec![]).await.unwrap().run);
    for it in [before, after] {
        assert_eq!((it.balance, it.turnover), (Amount(23), Turnover { deposited: 30, paid: 7 }));
        assert_eq!(it.amounts, [0, 0, 30, 30].map(Amount));
    }
    assert!(reserve.holdings(vec![faucet; INQUIRY_TRANSFERS_MAX]).await.is_ok());
    let too_many = reserve.holdings(vec![faucet; INQUIRY_TRANSFERS_MAX + 1]).await;
    assert_eq!(too_many, Err(Rejection::Malformed.into()));

    let call = reqwest::Client::new().post(format!("{url}/mints/{}/holdings", federation.id()));
    let call = call.json(&serde_json::json!({ "nonce": "00".repeat(32), "transfers": [] }));
    let recording = call.send().await.unwrap().error_for_status().unwrap().text().await.unwrap();
    let replayed = impostor(federation, recording).await.holdings(vec![]).await;
    assert!(matches!(replayed, Err(Error::Unknown(_))), "{replayed:?}");
}

#[tokio::test]
async fn a_man_in_the_middle_cannot_invent_a_deposit_or_a_verdict() {
    let (cast, folder) = (Cast::new(1), tempfile::tempdir().unwrap());
    let (reserve, url) = start(&cast, folder.path()).await;
    let federation = &cast.dealt.federation;
    reserve.transfer(cast.faucet(100, 0)).await.unwrap();
    let id = reserve.transfer(cast.deposit(30, 0)).await.unwrap();
    let seen = reqwest::get(format!("{url}/mints/{}/deposits/{id}", federation.id())).await;
    let seen = seen.unwrap().text().await.unwrap();
    assert!(impostor(federation, seen.clone()).await.deposit(id).await.unwrap().is_some());

    let mut charter = federation.charter().clone();
    charter.name = "another mint at the same reserve".into();
    let neighbour = Federation::new(charter, federation.keyset_specs().to_vec()).unwrap();
    assert_eq!(HttpReserve::new(&neighbour, Some(&url)).deposit(id).await, Ok(None));

    let claim = cast.deposit(30, 0).transfer.claim.unwrap().to_string();
    for (federation, answer, asked) in [
        (federation, seen.replace("\"amount\":30", "\"amount\":31"), id),
        (federation, seen.replace(&claim, &PAYEE.to_string()), id),
        (federation, seen.clone(), TransferId([0; 32])),
        (&neighbour, seen.clone(), id),
    ] {
        let answer = impostor(federation, answer).await.deposit(asked).await;
        assert!(matches!(answer, Err(Error::Unknown(_))), "{answer:?}");
    }

    let call = reqwest::Client::new().post(format!("{url}/transfers"));
    let refusal = call.json(&cast.deposit(999, 1)).send().await.unwrap().text().await.unwrap();
    let replayer = impostor(federation, refusal).await;
    assert!(matches!(replayer.transfer(cast.deposit(999, 1)).await, Err(Error::Refused(_))));
    assert!(matches!(replayer.transfer(cast.deposit(30, 0)).await, Err(Error::Unknown(_))));

    let fact = redemption(1, 1);
    let unsigned = format!(r#"{{"requests":["{}"],"signature":"{}"}}"#, fact.id, "11".repeat(64));
    let another = Paid::sign(&cast.dealt.reserve, federation.id(), vec![redemption(2, 1).id]);
    for answer in [unsigned, serde_json::to_string(&another).unwrap()] {
        let impostor = impostor(federation, answer).await;
        let answer = impostor.endorse(cast.endorsements(0, &[fact])).await;
        assert!(matches!(answer, Err(Error::Unknown(_))));
        assert!(matches!(impostor.present(cast.receipt(0..5, fact)).await, Err(Error::Unknown(_))));
    }
}

#[tokio::test]
async fn a_flood_of_dear_calls_waits_outside_the_line_for_the_book() {
    let (cast, folder) = (Cast::new(1), tempfile::tempdir().unwrap());
    let (reserve, _) = start(&cast, folder.path()).await;
    reserve.balance(PAYEE).await.unwrap();
    // This holds the book up as a slow disk would, until the flood and then the transfer have come.
    let database = rusqlite::Connection::open(folder.path().join("reserve.sqlite")).unwrap();
    database.execute_batch("BEGIN IMMEDIATE").unwrap();
    let flood = join_all((0..150).map(|_| reserve.journal(0)));
    let transfer = async {
        sleep(Duration::from_millis(500)).await;
        reserve.transfer(cast.faucet(1, 0)).await.unwrap()
    };
    let release = async {
        sleep(Duration::from_secs(1)).await;
        drop(database);
    };
    let (pages, ..) = tokio::join!(flood, transfer, release);
    let ahead = pages.into_iter().filter(|page| page.as_ref().unwrap().length == 0).count();
    assert!(ahead < 100, "{ahead} pages were read ahead of the transfer");
}

fn client_at(address: [u8; 4]) -> reqwest::Client {
    reqwest::Client::builder().local_address(IpAddr::from(address)).build().expect("it is plain")
}

/// Without merit, each of its calls would wait for one of every stranger's.
#[tokio::test]
async fn a_guardian_is_not_lost_in_a_crowd_whatever_cheats_and_members_show() {
    const STRANGERS: u8 = 60;
    let (cast, folder) = (Cast::new(1), tempfile::tempdir().unwrap());
    let (reserve, url) = start(&cast, folder.path()).await;
    let (mint, keys) = (cast.dealt.federation.id(), &cast.dealt.guardians);
    reserve.transfer(cast.faucet(100, 0)).await.unwrap();
    reserve.transfer(cast.deposit(100, 0)).await.unwrap();

    // A member hands in the guardians' word on his redemptions. A cheat signs an old one ever anew.
    let members = (1..10).flat_map(|at| (0..7).map(move |guardian| (guardian, redemption(at, 1))));
    let cheats = (2..50).map(|at| (6, Acceptance { position: Position(at), ..redemption(1, 1) }));
    let (other, path) = (client_at([127, 0, 2, 0]), format!("{url}/mints/{mint}/endorsements"));
    for (guardian, fact) in members.chain(cheats) {
        let body = [hex::encode(encode(&cast.bulletin(guardian, &[fact]).into_bulletin()))];
        other.post(&path).json(&body).send().await.unwrap().error_for_status().unwrap();
    }
    // The cheat shows its pass from many addresses, and the crowd shows one that it has forged.
    let pass_of = |guardian| {
        let holder = (mint, GuardianId(guardian));
        hex::encode(encode(&(holder, keys[6].identity.sign(&hash("harbormint/1/pass", &holder).0))))
    };
    for host in 1..50 {
        let call = client_at([127, 0, 2, host]).get(format!("{url}/ready"));
        call.header("harbormint-pass", pass_of(6)).send().await.unwrap();
    }
    let reserve = reserve.of_guardian(GuardianId(0), &keys[0].identity);

    let served = Arc::new(AtomicUsize::new(0));
    for host in 0..STRANGERS {
        let stranger = client_at([127, 0, 1, 1 + host]);
        let (page, forged, served) = (format!("{url}/journal"), pass_of(0), served.clone());
        tokio::spawn(async move {
            while let Ok(answer) =
                stranger.get(&page).header("harbormint-pass", &forged).send().await
            {
                _ = answer.bytes().await;
                served.fetch_add(1, Relaxed);
            }
        });
    }
    while served.load(Relaxed) < 2 * usize::from(STRANGERS) {
        sleep(Duration::from_millis(10)).await;
    }
    let before = served.load(Relaxed);
    for _ in 0..10 {
        reserve.journal(0).await.unwrap();
    }
    let ahead = (served.load(Relaxed) - before) / 10;
    assert!(ahead < usize::from(STRANGERS) / 2, "{ahead} calls came between two of its");
}

#[tokio::test]
async fn bad_calls_get_a_number() {
    let (cast, folder) = (Cast::new(1), tempfile::tempdir().unwrap());
    let (_, url) = start(&cast, folder.path()).await;
    let http = reqwest::Client::new();
    for call in [
        http.post(format!("{url}/transfers")).json("nonsense"),
        http.post(format!("{url}/transfers")).body("{"),
        http.get(format!("{url}/accounts/beef")),
        http.get(format!("{url}/journal?after=-1")),
    ] {
        let problem: serde_json::Value = call.send().await.unwrap().json().await.unwrap();
        assert_eq!(problem["code"], 621);
    }
}

#[tokio::test]
async fn a_folder_has_one_key_and_one_server() {
    let (cast, folder) = (Cast::new(1), tempfile::tempdir().unwrap());
    let (reserve, _) = start(&cast, folder.path()).await;
    reserve.balance(PAYEE).await.unwrap();
    assert_eq!(identity(folder.path()).unwrap().public(), cast.dealt.reserve.public());
    save_identity(folder.path(), &cast.member).unwrap_err();
    serve_on(listen().await.0, folder.path().into(), Vec::new(), Terms::PLAY).await.unwrap_err();
}

#[tokio::test]
async fn only_the_operator_opens_a_mints_account() {
    let (cast, folder) = (Cast::new(1), tempfile::tempdir().unwrap());
    save_identity(folder.path(), &cast.dealt.reserve).unwrap();
    let foreign = vec![Cast::new(2).dealt.federation];
    serve_on(listen().await.0, folder.path().into(), foreign, Terms::PLAY).await.unwrap_err();

    let (listener, url) = listen().await;
    tokio::spawn(serve_on(listener, folder.path().into(), Vec::new(), Terms::PLAY));
    let call = reqwest::Client::new().post(format!("{url}/mints")).json(&cast.dealt.federation);
    assert!(!call.send().await.is_ok_and(|answer| answer.status().is_success()));
    let reserve = HttpReserve::new(&cast.dealt.federation, Some(&url));
    assert_eq!(reserve.transfer(cast.deposit(1, 0)).await, Err(Rejection::UnknownMint.into()));
}

#[test]
fn a_strangers_transfers_do_not_fill_the_disk() {
    let (cast, runtime) = (Cast::new(1), tokio::runtime::Runtime::new().unwrap());
    for transfer in [Cast::deposit, Cast::faucet] {
        let folder = tempfile::tempdir().unwrap();
        let (reserve, _) = runtime.block_on(start_on(Terms::default(), &cast, folder.path()));
        let pages_after = |round: u64| {
            runtime.block_on(async {
                for first in (round * 1_000..).step_by(100).take(10) {
                    let calls = (first..first + 100).map(|it| transfer(&cast, 1, it));
                    join_all(calls.map(|it| reserve.transfer(it))).await;
                }
            });
            let database = Connection::open(folder.path().join("reserve.sqlite")).unwrap();
            database.pragma_query_value(None, "page_count", |row| row.get::<_, u32>(0)).unwrap()
        };
        let [first, second] = [0, 1].map(pages_after);
        assert!(second <= first + 2, "it goes on growing: {first} pages, and then {second}");
    }
}

/// Or whoever sits on the way could pause a mint, or keep it from pausing.
#[tokio::test]
async fn an_excerpt_answers_only_its_own_question() {
    let (cast, folder) = (Cast::new(1), tempfile::tempdir().unwrap());
    let (reserve, _) = start(&cast, folder.path()).await;
    let mut heads = vec![JournalHead::EMPTY];
    for transfer in [cast.faucet(9, 0), cast.deposit(9, 0)] {
        reserve.transfer(transfer).await.unwrap();
        heads.push(heads[heads.len() - 1].then(&Movement::Transfer(transfer)));
    }
    common::mirror(&cast, &reserve, folder.path()).await;
    let (subject, unknown) = (Subject::Extension { hashes: 1 }, JournalHead::EMPTY.then(&0));
    for (head, finding) in [
        (heads[0], Finding::Extends(vec![heads[1].hash])),
        (heads[2], Finding::Extends(vec![])),
        (unknown, Finding::Diverged),
        (JournalHead { length: u64::MAX, ..heads[2] }, Finding::Diverged),
    ] {
        let pin = ReserveCursor { generation: None, head };
        let excerpt = reserve.excerpt(pin, subject.clone()).await.unwrap();
        assert_eq!((excerpt.head, &excerpt.finding), (heads[2], &finding));
        let recording = serde_json::to_string(&Hex(excerpt)).unwrap();
        let liar = impostor(&cast.dealt.federation, recording).await;
        assert!(matches!(liar.excerpt(pin, subject.clone()).await, Err(Error::Unknown(_))));
    }
    let greedy =
        reserve.excerpt(ReserveCursor::default(), Subject::Extension { hashes: u32::MAX }).await;
    assert_eq!(greedy, Err(Rejection::Malformed.into()));
}

fn copy(from: &Path, to: &Path) {
    for name in ["identity.key", "commits", "reserve.sqlite", "reserve.sqlite-wal"] {
        std::fs::copy(from.join(name), to.join(name)).expect("it is there");
    }
    harbormint_reserve_server::confirm(to).expect("it is whole");
}
