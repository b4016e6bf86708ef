//! `harbormint reserve statement`: the reserve's books for a period, as CSV.

use std::{
    collections::BTreeMap,
    io::{self, BufWriter},
};

use anyhow::{Context, Result, bail, ensure};
use clap::Args;
use harbormint_bank::orders::{Line, Order, Outcome};
use harbormint_protocol::{Account, Address, Amount, Federation};
use harbormint_reserve::{Holding, Keeper, Status};
use harbormint_sheet::{self as sheet, amount_cell, date, text_cell, time_cell};
use jiff::{civil::Date, tz::TimeZone};

use super::entry::{Access, OTHER_ANSWER, send};

#[derive(Args)]
pub struct Command {
    /// The first day, such as 2027-01-01, in this machine's time zone.
    #[arg(long, value_name = "DATE", value_parser = date, conflicts_with = "balances")]
    from: Option<Date>,
    /// The last day, which is included.
    #[arg(long, value_name = "DATE", value_parser = date)]
    to: Option<Date>,
    /// Only this account's movements. `in`, `out` and `balance` are then its own, and not the reserve's.
    #[arg(long, value_name = "ADDRESS")]
    account: Option<Address>,
    /// List what each account holds at the end of the last day.
    #[arg(long, conflicts_with = "account")]
    balances: bool,
    #[command(flatten)]
    access: Access,
}

const COLUMNS: [&str; 10] =
    ["line", "time", "kind", "from", "to", "amount", "in", "out", "balance", "details"];

struct Journal<'a> {
    keeper: Keeper<'a>,
    status: Status,
}

impl Command {
    pub async fn run(self) -> Result<()> {
        let (identity, zone) = (self.access.key()?, TimeZone::system());
        let period = sheet::period(self.from, self.to, &zone).context("--to is before --from")?;
        let (keeper, status) = self.access.greet(&identity).await?;
        self.access.check_tables()?;
        let journal = Journal { keeper, status };
        let (end, closing) = journal.standing_before(period.end).await?;
        let output = BufWriter::new(io::stdout().lock());
        if self.balances {
            return journal.print_balances(end, &self.access.mints(), output).await;
        }
        let (start, mut balance) = match self.from {
            Some(_) => journal.standing_before(period.start).await?,
            None => (0, Amount::ZERO),
        };
        let account = self.account.map(|it| it.0);
        // For the reserve as a whole, money comes in from no account, and goes out to none.
        let flows = |it: &Line| {
            let sides = if account.is_some() { [it.to, it.from] } else { [it.from, it.to] };
            sides.map(|side| if side == account { it.amount } else { Amount::ZERO })
        };
        let after =
            |balance: Amount, [came, went]: [Amount; 2]| balance.try_add(came)?.try_sub(went);
        if account.is_some() {
            balance = Amount::ZERO;
            journal
                .read(0, start, |it| Ok(after(balance, flows(&it)).map(|it| balance = it)?))
                .await?;
        }
        let standing = |kind: &str, balance| {
            let balance = amount_cell(balance);
            ["", "", kind, "", "", "", "", "", &balance, ""].map(String::from)
        };
        let mut rows = sheet::Writer::new(output, COLUMNS)?;
        rows.add(standing("opening balance", balance))?;
        let print = |it: Line| {
            if it.amount == Amount::ZERO
                || account.is_some() && ![it.from, it.to].contains(&account)
            {
                return Ok(());
            }
            balance = after(balance, flows(&it))?;
            let [came, went] = flows(&it).map(amount_cell);
            let [from, to] =
                [it.from, it.to].map(|it| it.map(|it| Address(it).to_string()).unwrap_or_default());
            let time = it.time_s.map(|it| time_cell(it, &zone)).unwrap_or_default();
            let ([amount, balance], details) =
                ([it.amount, balance].map(amount_cell), text_cell(&it.details));
            Ok(rows.add([
                it.number.to_string(),
                time,
                it.kind,
                from,
                to,
                amount,
                came,
                went,
                balance,
                details,
            ])?)
        };
        journal.read(start, end, print).await?;
        ensure!(
            account.is_some() || balance == closing,
            "the lines add up to {balance}, and the reserve has noted {closing}: its table of times is damaged"
        );
        rows.add(standing("closing balance", balance))?;
        Ok(rows.finish()?)
    }
}

impl Journal<'_> {
    async fn standing_before(&self, time_s: i64) -> Result<(u64, Amount)> {
        match send(self.keeper, &self.status, false, Order::StandingBefore { time_s }).await? {
            Outcome::Standing { length, supply } => Ok((length, supply)),
            _ => bail!(OTHER_ANSWER),
        }
    }

    /// Shows `visit` the lines after the first `after`, up to the one with the number `end`.
    async fn read(
        &self,
        mut after: u64,
        end: u64,
        mut visit: impl FnMut(Line) -> Result<()>,
    ) -> Result<()> {
        while after < end {
            let Outcome::Lines(lines) =
                send(self.keeper, &self.status, false, Order::Lines { after }).await?
            else {
                bail!(OTHER_ANSWER)
            };
            after = lines.last().context("the reserve's journal ends too early")?.number;
            lines.into_iter().filter(|it| it.number <= end).try_for_each(&mut visit)?;
        }
        Ok(())
    }

    async fn print_balances(
        &self,
        end: u64,
        mints: &[Federation],
        output: impl io::Write,
    ) -> Result<()> {
        let mut balances = BTreeMap::<Account, Amount>::new();
        let mut kinds = BTreeMap::from_iter(mints.iter().map(|it| (it.account(), "mint")));
        let count = |Line { from, to, amount, kind, .. }| {
            if let Some(balance) = to.map(|it| balances.entry(it).or_default()) {
                *balance = balance.try_add(amount)?;
            }
            if let Some(payer) = from {
                let left = balances.remove(&payer).unwrap_or_default().try_sub(amount)?;
                balances.extend((left > Amount::ZERO).then_some((payer, left)));
            }
            kinds.extend(to.filter(|_| kind == "deposit").map(|mint| (mint, "mint")));
            Ok(())
        };
        self.read(0, end, count).await?;
        let mut rows = sheet::Writer::new(output, ["account", "kind", "balance"])?;
        for (account, balance) in balances {
            let kind = match Holding::of(account) {
                Some(Holding::Bank) => "waits for the bank, or is unmatched",
                Some(Holding::Counter) => "waits at the counter",
                None => kinds.get(&account).copied().unwrap_or("member"),
            };
            rows.add([Address(account).to_string(), kind.into(), amount_cell(balance)])?;
        }
        Ok(rows.finish()?)
    }
}
