//! `wallet pay-many`, from the start of its process to the end.

use std::{fs, time::Instant};

use anyhow::{Context, Result, ensure};
use clap::Args;
use harbormint_protocol::{Account, Address, LockedToken, Salt};
use harbormint_wallet::Seed;

use super::mint::Mint;

/// Pay wages of 1,500.00 to 4,500.00, each to another payee.
#[derive(Args)]
pub struct Payroll {
    #[arg(long, default_value_t = 1_000)]
    rows: u64,

    /// Pay accounts at the reserve, in place of locking tokens.
    #[arg(long)]
    accounts: bool,
}

impl Payroll {
    pub fn run(&self, mint: Mint) -> Result<()> {
        let office = mint.member("office")?;
        office.deposit(self.rows * 500_000)?;
        let keys = Seed::random(&mut rand::rng()).keys(mint.local.federation().id());
        let payee = || match self.accounts {
            true => Address(Account(keys.payee_key(Salt(rand::random())).public().0)).to_string(),
            false => keys.payee(Salt(rand::random())).to_string(),
        };
        let wages: Vec<_> =
            (0..self.rows).map(|_| (payee(), rand::random_range(150_000..450_000u64))).collect();
        let rows: String = wages.iter().map(|(payee, wage)| format!("{payee},{wage}\n")).collect();
        let file = mint.local.layout().root().join("wages.csv");
        fs::write(&file, format!("payee,amount\n{rows}"))?;
        let before = office.open()?.0.balance()?.spendable.0;

        let began = Instant::now();
        let paid = office.run(&format!("pay-many {}", file.display()))?;
        let took_s = began.elapsed().as_secs_f64();

        ensure!(
            paid["went_direct"].is_null(),
            "the wallet went past the gateway, and took {took_s:.2} s"
        );
        let (wallet, _) = office.open()?;
        for (at, (payee, wage)) in wages.iter().enumerate() {
            let row = &paid["payments"][at];
            let got = if let Some(token) = row["token"].as_str() {
                let token: LockedToken = token.parse()?;
                (token.payee.to_string(), wallet.verify_locked(&token)?.0)
            } else {
                let operation = wallet.operation(row["operation"].as_u64().unwrap_or(0))?;
                let payout =
                    operation.and_then(|it| it.payouts().next()).context("a row is not paid")?;
                (Address(payout.account).to_string(), payout.amount.0)
            };
            ensure!(got == (payee.clone(), *wage), "row {at} is paid wrongly");
        }
        let fees =
            before - wallet.balance()?.spendable.0 - wages.iter().map(|it| it.1).sum::<u64>();
        ensure!(paid["plan"]["fees"] == fees, "the fees were {fees}, and not as quoted");
        println!("{} wages in {took_s:.2} s, for fees of {fees}", self.rows);
        Ok(())
    }
}
