//! Times restores at a running federation, after two kinds of past.
//!
//! `cargo run --release -p harbormint-wallet --example restoring -- INVITE [REQUESTS]`

use std::{
    env,
    error::Error,
    time::{Duration, Instant},
};

use harbormint_protocol::{Amount, Invite};
use harbormint_wallet::{Network, Seed, Wallet, fetch_federation};

const TIMEOUT: Duration = Duration::from_secs(30);

#[tokio::main(flavor = "current_thread")]
async fn main() -> Result<(), Box<dyn Error>> {
    let invite: Invite = env::args().nth(1).ok_or("give an invite code")?.parse()?;
    let requests: u64 = env::args().nth(2).map_or(Ok(1000), |text| text.parse())?;
    let federation = fetch_federation(&invite, TIMEOUT).await?;
    let folder = tempfile::tempdir()?;
    let open = |name: &str, seed: &Seed| {
        Wallet::recall(&folder.path().join(name), &federation, &invite.gateways, seed)
    };

    // A spender has used up most of its notes. A saver has every one left, which is the worst case.
    for name in ["spender", "saver"] {
        let seed = Seed::random(&mut rand::rng());
        let mut wallet = open(name, &seed)?;
        let network = Network::over(wallet.federation(), &invite.gateways, TIMEOUT);
        wallet.faucet(&network, Amount(requests << 20)).await?;
        wallet.deposit(&network, Amount(requests << 16)).await?;
        for _ in 1..requests {
            let price = Amount(rand::random_range(100..1 << 16));
            match name {
                "spender" => wallet.redeem(&network, price, wallet.address()).await?,
                _ => wallet.deposit(&network, price).await?,
            };
        }

        let began = Instant::now();
        let mut restored = open(&format!("{name}-restored"), &seed)?;
        let network = Network::over(restored.federation(), &invite.gateways, TIMEOUT);
        let reissues = restored.restore(&network, None).await?.receipts.len();
        println!("{name}: {:.2?}, with {reissues} reissues", began.elapsed());
        assert_eq!(restored.balance()?, wallet.balance()?);
    }
    Ok(())
}
