//! Alice deposits play money, and pays Bob once although she asks twice.
//!
//! Start `harbormint dev`, and run `cargo run -p harbormint-wallet --example paying -- INVITE`.

use std::{env, error::Error, time::Duration};

use harbormint_protocol::{Amount, Invite};
use harbormint_transport::http::proxy::Proxy;
use harbormint_wallet::{
    Label, Network, Operation, Payment, Progress, Recipient, Seed, Wallet, fetch_federation,
};

#[tokio::main(flavor = "current_thread")]
async fn main() -> Result<(), Box<dyn Error>> {
    let invite: Invite = env::args().nth(1).ok_or("give the mint's invite code")?.parse()?;
    let (folder, proxy, timeout) =
        (tempfile::tempdir()?, Proxy::from_env()?, Duration::from_secs(30));
    let federation = fetch_federation(&invite, &proxy, timeout).await?;
    let join = async |name| {
        let (folder, seed) = (folder.path().join(name), Seed::random(&mut rand::rng()));
        let wallet = Wallet::join(&folder, &federation, &invite.gateways, &seed)?;
        let network = Network::over(wallet.federation(), &wallet.gateways(), &proxy, timeout);
        network.follow_amendments(timeout).await;
        wallet.keep_amendments().map(|()| (wallet, network))
    };

    let (mut alice, network) = join("alice").await?;
    done(alice.faucet(&network, Amount(1000)).await?)?;
    done(alice.deposit(&network, Amount(1000)).await?)?;
    let label = Label { key: "invoice-17".into(), memo: "Beans".into() };
    let payment = Payment { label, to: Recipient::Bearer, amount: Amount(250) };
    done(alice.pay_once(&network, &payment).await?)?;
    let paid = done(alice.pay_once(&network, &payment).await?)?;
    let token = alice.token(paid.number)?.to_string();

    let (mut bob, network) = join("bob").await?;
    done(bob.receive(&network, &token.parse()?).await?)?;
    println!("Alice has {}, and Bob {}.", alice.balance()?.spendable, bob.balance()?.spendable);
    Ok(())
}

/// An operation that is pending has not failed. A real program would call `resume` later.
fn done(progress: Progress) -> Result<Operation, String> {
    match progress {
        Progress::Done(operation) => Ok(operation),
        other => Err(other.to_string()),
    }
}
