//! Makes a past of 1,000 requests at a running federation, and times its restore.
//!
//! `cargo run --release -p harbormint-wallet --example restoring -- INVITE spender|saver [--words]`
//!
//! A spender has used up most of its notes. A saver has every one left, which is the worst case.
//! With `--words` it prints the 12 words instead of restoring, for another wallet to be timed.

use std::{
    env,
    error::Error,
    time::{Duration, Instant},
};

use harbormint_protocol::{Amount, Invite};
use harbormint_transport::http::proxy::Proxy;
use harbormint_wallet::{
    Destination, Network, Operation, Progress, Seed, Wallet, fetch_federation,
};

const REQUESTS: u64 = 1000;
const TIMEOUT: Duration = Duration::from_secs(120);

#[tokio::main(flavor = "current_thread")]
async fn main() -> Result<(), Box<dyn Error>> {
    let invite: Invite = env::args().nth(1).ok_or("give an invite code")?.parse()?;
    let is_given = |word: &str| env::args().any(|argument| argument == word);
    let federation = fetch_federation(&invite, &Proxy::default(), TIMEOUT).await?;
    let (folder, seed) = (tempfile::tempdir()?, Seed::random(&mut rand::rng()));

    let mut wallet = Wallet::join(&folder.path().join("old"), &federation, &[], &seed)?;
    let network = Network::over(wallet.federation(), &invite.gateways, &Proxy::default(), TIMEOUT);
    done(wallet.faucet(&network, Amount(REQUESTS << 20)).await?)?;
    done(wallet.deposit(&network, Amount(REQUESTS << 16)).await?)?;
    for _ in 1..REQUESTS {
        let price = Amount(rand::random_range(100..1 << 16));
        if is_given("saver") {
            done(wallet.deposit(&network, price).await?)?;
        } else {
            done(wallet.redeem(&network, price, Destination::Own).await?)?;
        }
    }
    if is_given("--words") {
        println!("{}", *seed.words());
        return Ok(());
    }

    let began = Instant::now();
    let mut restored = Wallet::recall(&folder.path().join("new"), &federation, &[], &seed)?;
    let network =
        Network::over(restored.federation(), &invite.gateways, &Proxy::default(), TIMEOUT);
    let reissues = done(restored.restore(&network, &[]).await?)?.receipts.len();
    println!("{:.2?}, with {reissues} reissues", began.elapsed());
    assert_eq!(restored.balance()?, wallet.balance()?);
    Ok(())
}

fn done(progress: Progress) -> Result<Operation, String> {
    if let Progress::Done(operation) = progress { Ok(operation) } else { Err(progress.to_string()) }
}
