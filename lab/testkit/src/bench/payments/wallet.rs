//! Each of the wallet's calls and commands, after a short past and after a long one.

use std::{
    collections::BTreeMap,
    time::{Duration, Instant},
};

use anyhow::{Result, ensure};
use clap::Args;
use futures::{StreamExt, TryStreamExt, stream};
use harbormint_devnet::LocalShop;
use harbormint_protocol::Amount;
use harbormint_wallet::{Label, Payment, Recipient};

use super::{
    commands, library,
    mint::{Member, Mint},
};

const RUNS: usize = 5;

/// Time each call at two lengths of history: 60% tokens and 30% locks, none seen claimed, and 10% receipts.
#[derive(Args)]
pub struct Past {
    #[arg(long, default_values_t = [100, 100_000])]
    operations: Vec<u64>,
}

/// How long each run of each call took.
#[derive(Default)]
pub struct Times(BTreeMap<&'static str, Vec<Duration>>);

impl Past {
    pub async fn run(&self, mint: Mint) -> Result<()> {
        let other = mint.member("other")?;
        other.deposit(1 << 40)?;
        let mut shop = LocalShop::new(&mint.local)?;
        shop.launch.arguments.push(format!("--gateway={}", mint.gateway).into());
        shop.restart()?;
        let mut rows = BTreeMap::<_, String>::new();
        for &count in &self.operations {
            let (mut times, payee) = (Times::default(), Recipient::Payee(other.open()?.0.payee()?));
            let member = times.of("(making the past)", aged(&mint, count, payee)).await?;
            for _ in 0..RUNS {
                library::time(&mut times, &mint, &shop.api, &member, &other).await?;
                commands::time(&mut times, &member, &other).await?;
            }
            let before = member.open()?.0.balance()?;
            times.of("restore", async { member.run("restore") }).await?;
            ensure!(member.open()?.0.balance()? == before, "a restore has changed the balance");
            library::time_restore(&mut times, &member).await?;
            for (call, mut runs) in times.0 {
                runs.sort_unstable();
                let [median, slowest] =
                    [runs.len() / 2, runs.len() - 1].map(|at| runs[at].as_secs_f64() * 1e3);
                *rows.entry(call).or_default() +=
                    &format!("{:>20}", format!("{median:.1} ({slowest:.0})"));
            }
        }
        println!("median (slowest) in ms, after {:?} operations", self.operations);
        rows.iter().for_each(|(call, cells)| println!("{call:<36}{cells}"));
        Ok(())
    }
}

impl Times {
    pub async fn of<T>(&mut self, name: &'static str, call: impl Future<Output = T>) -> T {
        let began = Instant::now();
        let result = call.await;
        self.0.entry(name).or_default().push(began.elapsed());
        result
    }
}

async fn aged(mint: &Mint, count: u64, payee: Recipient) -> Result<Member> {
    let member = mint.member(&format!("past-{count}"))?;
    member.deposit(1 << 30)?;
    let (wallet, network) = member.open()?;
    let payment = |number: u64| Payment {
        label: Label { key: number.to_string(), memo: String::new() },
        to: if number.is_multiple_of(3) { payee } else { Recipient::Bearer },
        amount: Amount(3 << (number % 10)),
    };
    wallet.pay_many(&network, &Vec::from_iter((0..count * 9 / 10).map(payment))).await?;
    let receive = async |_| {
        let offer = mint.offer(mint.token(rand::random_range(1..4096)))?;
        wallet.receive_many(&network, &[offer]).await?;
        anyhow::Ok(())
    };
    stream::iter(0..count / 10).map(Ok).try_for_each_concurrent(16, receive).await?;
    Ok(member)
}
