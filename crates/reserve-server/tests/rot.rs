//! A database that rots under a running reserve.

mod common;

use common::{Cast, redemption};
use harbormint_protocol::ReserveCursor;
use harbormint_reserve::{Accounts, Error, HttpReserve, Reserve, Subject, Terms};
use rusqlite::Connection;

/// What the reserve says to each of some calls that are safe to repeat.
async fn answers(cast: &Cast, reserve: &HttpReserve) -> Vec<Result<String, Error>> {
    fn text(answer: impl std::fmt::Debug) -> String {
        format!("{answer:?}")
    }
    let deposit = cast.deposit(40, 1);
    vec![
        reserve.transfer(cast.faucet(50, 0)).await.map(text),
        reserve.transfer(cast.deposit(51, 0)).await.map(text),
        reserve.transfer(cast.faucet(50, 1)).await.map(text),
        reserve.transfer(deposit).await.map(text),
        reserve.present(cast.receipt(0..5, redemption(1, 7))).await.map(text),
        reserve.balance(cast.account()).await.map(text),
        reserve.balance(cast.dealt.federation.account()).await.map(text),
        reserve.deposit(deposit.transfer.id(&cast.dealt.reserve.public())).await.map(text),
        reserve.transfers(cast.account(), 0).await.map(text),
        (reserve.excerpt(ReserveCursor::default(), Subject::Extension { hashes: 9 }).await)
            .map(|it| text((it.head, it.finding))),
        reserve.journal(0).await.map(text),
    ]
}

#[tokio::test]
async fn rot_stops_a_running_reserve_before_it_changes_an_answer() {
    let cast = Cast::new(1);
    for rot in [
        "UPDATE balances SET amount = amount + 64",
        "UPDATE balances SET account = randomblob(32)",
        "UPDATE refusals SET id = zeroblob(32)",
        "UPDATE refusals SET refusal = x'00'",
        "UPDATE journal SET id = zeroblob(32) WHERE number = 3",
        "UPDATE journal SET id = zeroblob(32) WHERE number = 4",
        "UPDATE journal SET movement = unhex(replace(hex(movement), '2800000000000000', '2900000000000000'))",
        "UPDATE transfers_by_payer SET number = 1",
        "UPDATE transfers_by_payer SET payer = zeroblob(32)",
        "UPDATE chain SET hash = zeroblob(32) WHERE number = 2",
        "DELETE FROM chain WHERE number = 4",
    ] {
        let folder = tempfile::tempdir().unwrap();
        let (reserve, _, server) = common::start_alone(Terms::PLAY, &cast, folder.path()).await;

        answers(&cast, &reserve).await;
        common::mirror(&cast, &reserve, folder.path()).await;
        let sound = answers(&cast, &reserve).await;
        Connection::open(folder.path().join("reserve.sqlite")).unwrap().execute(rot, ()).unwrap();
        for (now, before) in answers(&cast, &reserve).await.into_iter().zip(sound) {
            if matches!(now, Err(Error::Unknown(_))) {
                break;
            }
            assert_eq!(now, before, "{rot}");
        }
        let error = server.await.unwrap().unwrap_err();
        assert!(error.to_string().contains("has rotted"), "{rot}: {error}");
    }
}
