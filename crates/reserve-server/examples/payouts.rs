//! How many payouts a second the reserve makes and acknowledges, over HTTP and onto a disk.
//!
//! `cargo run --release -p harbormint-reserve-server --example payouts -- [PAYOUTS] [ROUND_TRIP_MS]`
//!
//! Seven guardians work off one backlog, each delivering until it holds the reserve's word for all.
//! Every payout goes to another account. The database is in the folder for temporary files.

#[path = "../tests/common/mod.rs"]
mod common;

use std::{
    env,
    error::Error,
    sync::Arc,
    time::{Duration, Instant},
};

use common::{Cast, redemption};
use harbormint_protocol::{Acceptance, Account, Amount, Payout, hash};
use harbormint_reserve::{Accounts, Reserve, Terms, limits::DELIVERY_PAYOUTS_MAX};
use tokio::{task::JoinSet, time::sleep};

#[tokio::main]
async fn main() -> Result<(), Box<dyn Error>> {
    let argument = |index, default| env::args().nth(index).map_or(Ok(default), |text| text.parse());
    let (payouts, round_trip) = (argument(1, 200_000)?, Duration::from_millis(argument(2, 80)?));

    let (cast, folder) = (Arc::new(Cast::new(1)), tempfile::tempdir()?);
    let (reserve, ..) = common::start_alone(Terms::PLAY, &cast, folder.path()).await;
    reserve.transfer(cast.faucet(payouts, 0)).await?;
    reserve.transfer(cast.deposit(payouts, 0)).await?;

    let backlog: Arc<[_]> = (1..=payouts).map(to_a_new_account).collect();
    let (began, mut guardians) = (Instant::now(), JoinSet::new());
    for guardian in 0..7 {
        let (cast, reserve, backlog) = (cast.clone(), reserve.clone(), backlog.clone());
        guardians.spawn(async move {
            let mut due = &backlog[..];
            while !due.is_empty() {
                let delivery = &due[..due.len().min(DELIVERY_PAYOUTS_MAX)];
                let paid = reserve.endorse(cast.endorsements(guardian, delivery)).await;
                due = &due[paid.map_or(0, |paid| paid.requests.len())..];
                sleep(round_trip).await;
            }
        });
    }
    guardians.join_all().await;
    let seconds = began.elapsed().as_secs_f64();

    assert_eq!(reserve.balance(cast.dealt.federation.account()).await?, Amount::ZERO);
    println!("{payouts} payouts in {seconds:.1} s: {:.0} a second", payouts as f64 / seconds);
    Ok(())
}

fn to_a_new_account(position: u64) -> Acceptance {
    let payout = Payout { account: Account(hash("account", &position).0), amount: Amount(1) };
    Acceptance { payout: Some(payout), ..redemption(position, 1) }
}
