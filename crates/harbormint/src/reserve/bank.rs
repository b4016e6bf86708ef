//! The keeper's commands for money that comes and goes through a bank.

use std::{
    fs::File,
    io::{self, BufReader, Write},
    path::{Path, PathBuf},
};

use anyhow::{Context, Result, bail, ensure};
use clap::{Args, Subcommand};
use harbormint_bank::{
    Party, Transfer,
    balance::Closing,
    camt, currency,
    orders::{Books, Decision, Item, Order, Outcome, Tally},
    pain, reference,
};
use harbormint_protocol::{Address, Amount, Unit};
use harbormint_reserve::{Holding, Keeper, Status};

use super::entry::{self, Access, OTHER_ANSWER, parse_reference};
use crate::operator::say;

/// Transfers after which an import sends a call. Members' calls wait behind it.
const CALL_TRANSFERS: usize = 1000;

#[derive(Subcommand)]
pub enum Command {
    /// Name the bank account that holds the reserve's money.
    Bank {
        /// Its IBAN.
        iban: String,
        /// Its holder, as the bank knows them.
        #[arg(long)]
        name: String,
        #[command(flatten)]
        options: Options,
    },
    /// Give a member a reference for transfers to the reserve, and an address that pays out to their bank.
    Enrol {
        /// What the member's `wallet account` prints.
        account: Address,
        /// The member's IBAN, for cashing out.
        #[arg(long, requires = "name")]
        iban: Option<String>,
        /// Its holder, as the bank knows them.
        #[arg(long, requires = "iban")]
        name: Option<String>,
        #[command(flatten)]
        options: Options,
    },
    /// Credit what has come in by a camt.053 or camt.054 file. No entry is credited twice.
    Import(Statement),
    /// List the transfers that matched nobody, and the payouts that the bank has yet to book.
    Unmatched(Options),
    /// Say whose money something is that `unmatched` lists. A credit goes to them, and a reversal undoes theirs.
    Assign {
        /// What `unmatched` calls it.
        id: String,
        /// What the member's `wallet account` prints.
        account: Address,
        #[command(flatten)]
        options: Options,
    },
    /// Return a transfer that matched nobody to its payer, with the next export.
    SendBack(Listed),
    /// Take a transfer off the list that is no member's, such as the bank's fee.
    Dismiss(Listed),
    /// Say which payouts a debit has made, if the bank's files do not.
    Book {
        /// What `unmatched` calls the debit.
        id: String,
        /// The ids of the payouts, or the name of an export for all of its open ones.
        #[arg(required_unless_present = "none")]
        payouts: Vec<String>,
        /// It has made none, so that they can be cancelled.
        #[arg(long, conflicts_with = "payouts")]
        none: bool,
        #[command(flatten)]
        options: Options,
    },
    /// Print a pain.001 file that pays what members have cashed out.
    Export {
        /// Your name for this file, such as today's date. The same name prints the same file again.
        #[arg(value_parser = parse_reference)]
        name: String,
        #[command(flatten)]
        options: Options,
    },
    /// Let a reserve export again after a restore, by showing it the files that it has exported since its backup.
    ResumeExports {
        /// Every pain.001 file that may be later than the backup. Earlier ones do no harm.
        #[arg(required_unless_present = "none")]
        files: Vec<PathBuf>,
        /// The bank has been given no such file, or statements that you have imported show all their debits.
        #[arg(long, conflicts_with = "files")]
        none: bool,
        #[command(flatten)]
        options: Options,
    },
    /// Undo an exported payout that the bank has rejected, and will never make.
    Cancel(Listed),
    /// Import a camt.053 file, and hold its closing balance against all accounts.
    Reconcile(Statement),
}

#[derive(Args)]
pub struct Options {
    #[command(flatten)]
    access: Access,
    /// This repeats a command that the reserve has lost. One that runs from a backup takes no other.
    #[arg(long)]
    from_records: bool,
}

#[derive(Args)]
pub struct Statement {
    /// The bank's XML file.
    file: PathBuf,
    #[command(flatten)]
    options: Options,
}

#[derive(Args)]
pub struct Listed {
    /// What `unmatched` calls it.
    id: String,
    #[command(flatten)]
    options: Options,
}

/// The running reserve.
struct Session<'a> {
    keeper: Keeper<'a>,
    status: Status,
    is_replay: bool,
    unit: Unit,
    currency_decimals: u8,
}

impl Command {
    pub async fn run(&self) -> Result<()> {
        let Options { access, from_records } = self.options();
        let identity = &access.key()?;
        let (keeper, status) = access.greet(identity).await?;
        access.check_tables()?;
        let unit = status.unit.clone().context("the reserve's mints name no common unit")?;
        let currency_decimals = currency::decimals(&unit)
            .with_context(|| format!("{} is no currency that banks know", unit.code))?;
        let session = Session { keeper, status, is_replay: *from_records, unit, currency_decimals };
        let tidy = |id: &str| id.trim().to_uppercase();
        let settle = |id, decision| Order::Settle { id: tidy(id), decision };
        let (order, news) = match self {
            Self::Enrol { account, iban, name, .. } => {
                let payee = iban.as_ref().zip(name.as_ref()).map(|it| Party::new(it.0, it.1));
                return session.enrol(*account, payee.transpose()?).await;
            }
            Self::Import(it) => return session.import(&it.file).await.map(drop),
            Self::Unmatched(_) => return session.list().await,
            Self::Export { name, .. } => return session.export(name).await,
            Self::ResumeExports { files, .. } => {
                session.recall(files).await?;
                session.send(Order::ResumeExports).await?;
                say("The reserve knows its exports, and can export again.")?;
                return session.books().await?.is_successor.then_some(BY_SUMS).map_or(Ok(()), say);
            }
            Self::Reconcile(it) => return session.reconcile(&it.file).await,
            Self::Bank { iban, name, .. } => {
                (Order::Connect(Party::new(iban, name)?), "The reserve has its bank account.")
            }
            Self::Assign { id, account, .. } => {
                let order = match id.parse() {
                    Ok(Address(address)) => Order::Release { address, member: account.0 },
                    Err(_) => settle(id, Decision::Assign(account.0)),
                };
                (order, "It is assigned.")
            }
            Self::Book { id, payouts, .. } => {
                let payouts = payouts.iter().map(|it| it.trim().into()).collect();
                (Order::Book { id: tidy(id), payouts }, "It is booked, and off the list.")
            }
            Self::SendBack(it) => {
                (settle(&it.id, Decision::SendBack), "It goes back with the next export.")
            }
            Self::Dismiss(it) => (settle(&it.id, Decision::Dismiss), "It is off the list."),
            Self::Cancel(it) => {
                (Order::Cancel { id: tidy(&it.id) }, "It is undone. Never upload its file again.")
            }
        };
        session.send(order).await?;
        say(news)
    }

    fn options(&self) -> &Options {
        match self {
            Self::Bank { options, .. }
            | Self::Enrol { options, .. }
            | Self::Assign { options, .. }
            | Self::Book { options, .. }
            | Self::Export { options, .. }
            | Self::ResumeExports { options, .. }
            | Self::Unmatched(options) => options,
            Self::Import(it) | Self::Reconcile(it) => &it.options,
            Self::SendBack(it) | Self::Dismiss(it) | Self::Cancel(it) => &it.options,
        }
    }
}

const BY_SUMS: &str = "Payouts of the lost key were set against old cash-out addresses by their sums alone. \
    One that came from a member's own account may thus have taken another's waiting cash-out. For each \
    such payout in your records, run `harbormint reserve assign ID THEIR-ADDRESS --from-records`.";

impl Session<'_> {
    async fn send(&self, order: Order) -> Result<Outcome> {
        entry::send(self.keeper, &self.status, self.is_replay, order).await
    }

    async fn account(&self) -> Result<Party> {
        let Outcome::Account(account) = self.send(Order::Account).await? else {
            bail!(OTHER_ANSWER)
        };
        Ok(account)
    }

    async fn books(&self) -> Result<Books> {
        let Outcome::Books(books) = self.send(Order::Review).await? else { bail!(OTHER_ANSWER) };
        Ok(books)
    }

    async fn enrol(&self, Address(member): Address, payee: Option<Party>) -> Result<()> {
        let Party { iban, name } = self.account().await?;
        let order = Order::Enrol { member, payee: payee.clone() };
        let Outcome::Enrolled { reference, cash_out } = self.send(order).await? else {
            bail!(OTHER_ANSWER)
        };
        let [iban, reference] = [iban, reference].map(|it| reference::printed(&it));
        say(&format!("To pay in, transfer to {name}, {iban}, with the reference: {reference}"))?;
        cash_out.zip(payee).map_or(Ok(()), |(account, Party { iban, name })| {
            let iban = reference::printed(&iban);
            say(&format!("To cash out to {name}, {iban}, redeem to: {}", Address(account)))
        })
    }

    /// Returns the file's closing balance.
    async fn import(&self, file: &Path) -> Result<Option<Closing>> {
        let account = self.account().await?;
        let read = || {
            anyhow::Ok(camt::read(BufReader::new(File::open(file)?), &account.iban, &self.unit)?)
        };
        let mut history =
            read().with_context(|| format!("nothing of {} was imported", file.display()))?;
        let mut are_known = Vec::new();
        for part in history.entries.chunks(10 * CALL_TRANSFERS) {
            let references = part.iter().map(|it| (it.is_credit, it.reference.clone())).collect();
            match self.send(Order::Known(references)).await? {
                Outcome::Known(answers) if answers.len() == part.len() => are_known.extend(answers),
                _ => bail!(OTHER_ANSWER),
            }
        }
        history.put_known_first(are_known);
        let (mut entries, mut all) = (history.entries.into_iter().peekable(), Tally::default());
        while entries.peek().is_some() {
            let (mut part, mut transfers) = (Vec::new(), 0);
            while let Some(entry) = entries.next_if(|_| transfers < CALL_TRANSFERS) {
                transfers += entry.size();
                part.push(entry);
            }
            let Outcome::Imported(tally) = self.send(Order::Import(part)).await? else {
                bail!(OTHER_ANSWER)
            };
            all.credited += tally.credited;
            all.paid += tally.paid;
            all.unmatched += tally.unmatched;
            all.known += tally.known;
            all.reversed += tally.reversed;
        }
        if let Some(closing) = history.closing.clone() {
            let today = jiff::Zoned::now().date().to_string();
            self.send(Order::Close(closing.drawn_by(&today))).await?;
        }
        let Tally { credited, paid, unmatched, known, reversed } = all;
        say(&format!(
            "Credited: {credited}. Payouts booked: {paid}. Unmatched: {unmatched}. Imported before: {known}."
        ))?;
        if reversed > 0 {
            say(&format!("Not credited, since the bank has reversed them: {reversed}."))?;
        }
        if unmatched > 0 {
            say("`harbormint reserve unmatched` lists what matched nobody.")?;
        }
        Ok(history.closing)
    }

    async fn list(&self) -> Result<()> {
        let books = self.books().await?;
        let Books { unmatched_count, unmatched, payouts, without_payee, waiting_debits, .. } =
            books;
        say(&format!("Unmatched: {unmatched_count}."))?;
        for Item { id, date, is_credit, transfer, reason, shown, .. } in &unmatched {
            let way = if *is_credit { "from" } else { "paid to" };
            let tell = |Transfer { amount, name, iban, text, .. }: &Transfer| {
                format!("{amount} {way} {name:?} {iban} {text:?}")
            };
            let shown = Vec::from_iter(shown.iter().map(tell)).join(", ");
            let shown = if shown.is_empty() { shown } else { format!(" The file shows {shown}.") };
            say(&format!("{id} {date} {}: {reason}.{shown}", tell(transfer)))?;
        }
        if unmatched_count > unmatched.len() as u64 {
            say("The rest are shown once these are settled.")?;
        }
        waiting_debits.iter().try_for_each(|it| say(&it.to_string()))?;
        for (account, amount) in without_payee
            .into_iter()
            .filter(|it| waiting_debits.iter().all(|debit| debit.account != it.0))
        {
            let way_out = match books.is_successor {
                true => {
                    "If that address is older than the reserve's key, see \"After a lost key\" in docs/bank.md"
                }
                false => {
                    "It is exported once its member has entered that IBAN and name in their wallet again"
                }
            };
            let address = Address(account);
            let fate = match Holding::of(account) {
                Some(Holding::Counter) => "for a member who may not have collected that cash",
                _ => "for an IBAN that the reserve has lost",
            };
            say(&format!("{address} holds {amount} {fate}. {way_out}."))?;
        }
        for it in &books.inherited {
            say(&format!(
                "{} {} to {:?} {}: exported under the lost key, and no account is debited for it. See \
                 \"After a lost key\" in docs/bank.md.",
                it.id, it.amount, it.payee.name, it.payee.iban
            ))?;
        }
        if books.payouts_count > payouts.len() as u64 {
            say(&format!(
                "Open payouts: {}. The rest are shown once these are booked.",
                books.payouts_count
            ))?;
        }
        payouts.iter().try_for_each(|it| {
            say(&format!(
                "{} {} to {:?} {}: exported as {:?}, and not booked yet.",
                it.id, it.amount, it.payee.name, it.payee.iban, it.batch
            ))
        })
    }

    async fn export(&self, name: &str) -> Result<()> {
        let created = jiff::Zoned::now().strftime("%Y-%m-%dT%H:%M:%S").to_string();
        let step = currency::step(&self.unit).unwrap_or(Amount(1));
        let order = Order::Export { name: name.into(), created, step };
        let (batch, is_repeat) = match self.send(order).await? {
            Outcome::Exported(batch) => (batch.context("nothing waits to be paid out")?, false),
            Outcome::ExportedBefore(batch) => (batch, true),
            _ => bail!(OTHER_ANSWER),
        };
        let is_full = batch.payouts.len() == pain::PAYOUTS_MAX;
        let waiting = if is_full { self.books().await?.waiting_count } else { 0 };
        let (file, mut output) =
            (pain::write(&batch, &self.unit, self.currency_decimals), io::stdout());
        let written = output.write_all(file.as_bytes()).and_then(|()| output.flush());
        written.context("the file is not whole: repeat the command with the same name")?;
        for payout in &batch.payouts {
            eprintln!("{} pays {} to {:?}.", payout.id, payout.amount, payout.payee.name);
        }
        if waiting > 0 {
            eprintln!("This file is full, and {waiting} more wait: export again under a new name.");
        }
        match is_repeat {
            true => eprintln!(
                "This is the file of {} again: do not upload it if the bank has it. Later payouts need a new name.",
                batch.created
            ),
            false => {
                eprintln!("Upload the file once, and keep it: a restored reserve asks for it.")
            }
        }
        Ok(())
    }

    async fn recall(&self, files: &[PathBuf]) -> Result<()> {
        for file in files {
            let recall = async {
                let transfers = pain::read(BufReader::new(File::open(file)?), &self.unit)?;
                self.send(Order::Recall(transfers)).await
            };
            recall.await.with_context(|| format!("{} was not entered", file.display()))?;
        }
        Ok(())
    }

    async fn reconcile(&self, file: &Path) -> Result<()> {
        let closing = self.import(file).await?;
        let Closing { date, amount, .. } =
            closing.context("the file has no closing balance: give a camt.053")?;
        let Books { supply, under_way, at_bank, .. } = self.books().await?;
        let (balance, at_bank) = (i128::from(amount), at_bank.context(OTHER_ANSWER)?);
        let spare = at_bank - i128::from(supply.0) - i128::from(under_way.0);
        say(&format!("At the bank on {date}: {}", signed(balance)))?;
        say(&format!("Booked since: {}", signed(at_bank - balance)))?;
        say(&format!("In all accounts, with what is unmatched: {supply}"))?;
        say(&format!("Exported, and not booked yet: {under_way}"))?;
        ensure!(spare >= 0, "the bank holds {} less than the reserve owes", signed(-spare));
        say(&format!("The bank covers all accounts, with {} to spare.", signed(spare)))
    }
}

fn signed(count: i128) -> String {
    let size = Amount(u64::try_from(count.unsigned_abs()).unwrap_or(u64::MAX));
    format!("{}{size}", if count < 0 { "-" } else { "" })
}
