//! `harbormint demo`: the mint's whole job, on real processes, with every step checked.

use std::{
    env, fs,
    path::Path,
    process,
    sync::Arc,
    time::{Duration, Instant},
};

use anyhow::{Context, Result, bail, ensure};
use clap::Args;
use futures::future::try_join_all;
use harbormint_bank::pain;
use harbormint_client::{self as client, Answer, Config, Quorum};
use harbormint_devnet::{Layout, Local, LocalShop, Node, Ports, draft::Draft};
use harbormint_protocol::{Address, Amount, GuardianId, Invite, PaymentRequest, Token, Unit};
use harbormint_reserve::{BankAccount, HttpReserve};
use harbormint_runtime as runtime;
use harbormint_transport::http::proxy::Proxy;
use harbormint_wallet::{
    Delivery, Destination, Failure, Network, Progress, Route, Seed, Wallet, Written,
    fetch_federation,
};
use serde_json::json;

use crate::audit::in_unit;

/// Start seven guardians on this machine, and show what the mint does.
#[derive(Args)]
pub struct Command {}

const GUARDIANS: usize = 7;
/// Both are the examples that banks print.
const MINTS_IBAN: &str = "DE02120300000000202051";
const BOBS_IBAN: &str = "DE89370400440532013000";
const BANK_DAY: &str = "2027-01-08";
const PATIENCE: Duration = Duration::from_secs(60);

impl Command {
    pub fn run(self) -> Result<()> {
        let began = Instant::now();
        let folder = tempfile::Builder::new().prefix("harbormint-demo-").tempdir()?;
        if let Err(error) = tell(folder.path()) {
            let logs = folder.keep().join("logs");
            return Err(error.context(format!("the demo failed (logs are in {})", logs.display())));
        }
        println!("\nEvery check passed, in {:.1} s.", began.elapsed().as_secs_f64());
        println!("To try it yourself, run `harbormint dev`.");
        Ok(())
    }
}

fn tell(folder: &Path) -> Result<()> {
    let local = found(folder)?;
    let direct = Config::new(Arc::new(local.federation().clone()));
    runtime::without_disk(2, |context| async move {
        let mut story = Story::join(local, folder).await?;
        story.deposit().await?;
        let token = story.pay_offline().await?;
        story.reissue(&token).await?;
        story.race(Quorum::start(context, direct)).await?;
        story.sell().await?;
        let dead = story.lose_two_guardians().await?;
        story.cash_out().await?;
        story.audit(dead).await
    })?
}

fn found(folder: &Path) -> Result<Local> {
    chapter("Seven guardians found a mint");
    let (program, layout) = (env::current_exe()?, Layout::new(folder));
    let mut local = Local::found(&program, layout, Ports::any()?, GUARDIANS, |charter| {
        charter.unit = Some(euros());
    })?;
    done("Seven processes made the keys together. None holds a whole key; any five can sign.");
    local.start_all()?;
    done("The guardians, a gateway and the reserve are running, each as a process of its own.");
    Ok(local)
}

struct Story {
    local: Local,
    network: Network<Route, HttpReserve>,
    alice: Wallet,
    bob: Wallet,
    /// What the made-up bank has booked, as XML.
    bank_entries: String,
}

impl Story {
    async fn join(local: Local, folder: &Path) -> Result<Self> {
        let invite = Invite::new(local.federation(), vec![local.url(Node::Gateway(0))]);
        let federation = Arc::new(fetch_federation(&invite, &Proxy::default(), PATIENCE).await?);
        let join = |name| {
            let seed = Seed::random(&mut rand::rng());
            Wallet::join(&folder.join(name), &federation, &invite.gateways, &seed)
        };
        let (alice, bob) = (join("alice")?, join("bob")?);
        done(format!("Alice and Bob joined with the invite code {}", abridged(&invite)));
        let network = Network::over(&federation, &invite.gateways, &Proxy::default(), PATIENCE);
        Ok(Self { local, network, alice, bob, bank_entries: String::new() })
    }

    async fn deposit(&mut self) -> Result<()> {
        chapter("Alice brings 10.00 EUR from her bank");
        self.keeper(&["bank", MINTS_IBAN, "--name", "Harbor Community"])?;
        let reference = self.alice.enrol(&self.network, None).await?.reference;
        done(format!("Her wallet shows the IBAN, and her reference {reference}."));
        self.bank_entries =
            bank_entry("CRDT", "10.00", &format!("<RmtInf><Ustrd>{reference}</Ustrd></RmtInf>"));
        for _ in 0..2 {
            self.reconcile("10.00")?;
        }
        let held = self.network.reserve_balances(&[self.alice.address()]).await?;
        let says = "The keeper imports the bank's statement, twice. She is credited once.";
        check(held == [Amount(1000)], says)?;
        finished(self.alice.deposit(&self.network, Amount(1000)).await?)?;
        check(
            self.backing().await? == Amount(1000),
            "The mint's account at the reserve holds 10.00.",
        )?;
        let says = "Alice has 10.00 in notes, which the guardians signed without seeing them.";
        check(spendable(&self.alice)? == 1000, says)
    }

    async fn pay_offline(&mut self) -> Result<Token> {
        chapter("She pays Bob 3.00, with no network");
        self.alice.make_change(&self.network, Amount(300)).await?;
        let text = saved(self.alice.send(Amount(300))?)?.1.to_string();
        done(format!("She hands him the token {}", abridged(&text)));
        let token: Token = text.parse()?;

        let mut forged = token.clone();
        forged.notes[0].note.signature = token.notes[1].note.signature;
        let Err(error) = self.bob.verify(&forged) else { bail!("a forged token passed") };
        done(format!("A doctored copy gets error {}: {error}.", error.code()));

        saved(self.bob.receive_offline(&token)?)?;
        let says = "Bob verifies the real one from public keys alone. Alice could still spend it.";
        check(self.bob.balance()?.unconfirmed == Amount(300), says)?;
        Ok(token)
    }

    async fn reissue(&mut self, token: &Token) -> Result<()> {
        chapter("Back online, Bob reissues the notes");
        let ended = self.bob.resume(&self.network).await?;
        let receipt = ended.iter().flat_map(|operation| &operation.receipts).next();
        let saved = receipt.is_some_and(|receipt| receipt.verify(self.local.federation()));
        let says = "He has 3.00 in new notes, and a receipt that five guardians signed.";
        check(saved && spendable(&self.bob)? == 300, says)?;

        let Progress::Failed(_, error @ Failure::Spent { .. }) =
            self.alice.receive(&self.network, token).await?
        else {
            bail!("Alice was not refused the notes that she had paid away");
        };
        let says = format!("Alice tries her copy, and gets error {}: {error}.", error.code());
        check(spendable(&self.alice)? == 700, says)
    }

    async fn race(&mut self, guardians: Quorum) -> Result<()> {
        chapter("Alice sends one note to three guardians at once");
        let federation = guardians.federation();
        self.alice.make_change(&self.network, Amount(1)).await?;
        let (_, Token { notes, .. }) = saved(self.alice.send(Amount(1))?)?;
        let drafts = [0, 3, 6].map(|number| {
            (GuardianId(number), Draft::replacing(federation, &notes, &mut rand::rng()))
        });
        guardians.wait_connected(GUARDIANS).await?;
        let answers = try_join_all(drafts.iter().map(|(guardian, draft)| {
            guardians.submit_via(draft.spend(&notes), client::Route::Exactly(*guardian))
        }));

        let mut won = Vec::new();
        for ((guardian, draft), answer) in drafts.iter().zip(answers.await?) {
            let verdict = match answer {
                Answer::Issued(issued) => {
                    won.extend(draft.notes(&issued.signatures)?);
                    format!("accepted, at position {}", issued.receipt.fact.position)
                }
                Answer::Refused(refusal) => {
                    format!("refused for good, with error {}", refusal.fact.conflict.code())
                }
            };
            println!("    The request to guardian {guardian} is {verdict}.");
        }
        check(won.len() == 1, "Exactly one wins, and she has gained nothing.")?;
        finished(
            self.alice
                .receive(
                    &self.network,
                    &Token { root: None, federation: federation.id(), notes: won },
                )
                .await?,
        )?;
        Ok(())
    }

    async fn sell(&mut self) -> Result<()> {
        chapter("A shop sells Alice a biscuit for 0.35");
        let mut shop = LocalShop::new(&self.local)?;
        shop.restart()?;
        let (api, proxy) = (&shop.api, Proxy::default());
        let order =
            api.post("/v1/orders", None, &json!({ "id": "A-1", "amount": 35, "memo": "Biscuit" }))?;
        let request: PaymentRequest = order["request"].as_str().unwrap_or_default().parse()?;
        done(format!(
            "Its program makes an order through the JSON API, and shows her {}",
            abridged(&request)
        ));

        self.alice.make_change(&self.network, Amount(35)).await?;
        let (payment, token) = saved(self.alice.pay_by_token(&request, &proxy)?)?;
        let delivery =
            self.alice.deliver(&self.network, (&proxy, PATIENCE), payment.number).await?;
        let is_paid =
            matches!(delivery, Delivery::Paid(_)) && api.get("/v1/orders/A-1")?["status"] == "paid";
        check(
            is_paid,
            "Her wallet posts a token. The shop reissues it, and only then is the order paid.",
        )?;

        api.post(
            "/pay",
            None,
            &json!({ "request": order["request"], "token": token.to_string() }),
        )?;
        check(
            api.get("/v1/balance")?["spendable"] == 35,
            "Posted again, the token pays nothing more.",
        )?;

        let refund = api.post("/v1/orders/A-1/refunds", Some("stale"), &json!({ "all": true }))?;
        let id = refund["id"].as_str().unwrap_or_default();
        let refund = api.get(&format!("/v1/orders/A-1/refunds/{id}?wait=60"))?;
        let token = refund["token"].as_str().unwrap_or_default().parse()?;
        finished(self.alice.receive(&self.network, &token).await?)?;
        check(spendable(&self.alice)? == 700, "The biscuit is stale, and the shop refunds it.")
    }

    async fn lose_two_guardians(&mut self) -> Result<[Node; 2]> {
        chapter("Two guardians are killed, and payments go on");
        let leader = self.local.settled_status()?.leader.context("no guardian leads")?;
        let dead = [leader, GuardianId((leader.0 + 1) % GUARDIANS as u8)].map(Node::Guardian);
        let mut times = Vec::new();
        for payment in 0..20 {
            if payment == 5 {
                dead.into_iter().try_for_each(|node| self.local.kill(node))?;
                done(format!(
                    "Five payments in: kill -9 for {}, the leader, and {}.",
                    dead[0], dead[1]
                ));
            }
            let began = Instant::now();
            self.alice.make_change(&self.network, Amount(10)).await?;
            finished(
                self.bob.receive(&self.network, &saved(self.alice.send(Amount(10))?)?.1).await?,
            )?;
            times.push(began.elapsed().as_millis());
        }
        times.sort_unstable();
        let (median, slowest) = (times[times.len() / 2], times[times.len() - 1]);
        let says =
            format!("Bob got all 20 payments of 0.10: median {median} ms, slowest {slowest} ms.");
        check((spendable(&self.alice)?, spendable(&self.bob)?) == (500, 500), says)?;
        Ok(dead)
    }

    async fn cash_out(&mut self) -> Result<()> {
        chapter("Bob cashes out 4.50 to his bank");
        let payee = BankAccount { iban: BOBS_IBAN.into(), name: "Bob".into() };
        let enrolled = self.bob.enrol(&self.network, Some(&payee)).await?;
        let to = enrolled.cash_out.context("he has no cash-out address")?.account;
        finished(self.bob.redeem(&self.network, Amount(450), Destination::Account(to)).await?)?;
        let held = self.network.reserve_balances(&[Address(to)]).await?;
        let says = "On five guardians' signatures, the reserve sets 4.50 aside for his IBAN.";
        check(held == [Amount(450)], says)?;
        let transfers = pain::read(self.keeper(&["export", "today"])?.as_bytes(), &euros())?;
        let [transfer] = &transfers[..] else { bail!("the file has other transfers") };
        let is_his = (transfer.iban.as_str(), transfer.amount) == (BOBS_IBAN, Amount(450));
        check(is_his, "The keeper exports that transfer, as a file for the bank.")?;
        let id = format!("<Refs><EndToEndId>{}</EndToEndId></Refs>", transfer.ids[0]);
        self.bank_entries += &bank_entry("DBIT", "4.50", &id);
        self.reconcile("5.50")?;
        done("The next statement shows it paid, and 5.50 at the bank: just what the reserve owes.");
        Ok(())
    }

    async fn audit(&mut self, dead: [Node; 2]) -> Result<()> {
        chapter("The books match the reserve");
        self.local.start_all()?;
        let books = self.local.settled_status()?;
        done(format!("{} and {} restarted from their own disks.", dead[0], dead[1]));
        let (position, head) = (books.mark.position, abridged(&books.mark.head));
        done(format!("All seven have the same history: {position} changes, ending in {head}"));

        let outstanding = u64::try_from(books.outstanding.values().sum::<u128>())?;
        let figures = [
            ("deposited, less redeemed", (books.deposited - books.redeemed).try_into()?),
            ("notes outstanding, by the ledger", outstanding),
            ("notes in Alice's and Bob's wallets", spendable(&self.alice)? + spendable(&self.bob)?),
            ("in the mint's account at the reserve", self.backing().await?.0),
        ];
        figures.iter().for_each(|(name, figure)| {
            println!("    {:>9}  {name}", in_unit(self.local.federation(), (*figure).into()))
        });
        check(figures.iter().all(|(_, figure)| *figure == 550), "Every note is backed.")
    }

    /// Runs a command of the reserve's keeper, and returns what it printed.
    fn keeper(&self, command: &[&str]) -> Result<String> {
        let output = process::Command::new(env::current_exe()?)
            .arg("reserve")
            .args(command)
            .args(["--url", &self.local.url(Node::Reserve), "--data"])
            .arg(self.local.layout().data(Node::Reserve))
            .output()?;
        ensure!(output.status.success(), "{}", String::from_utf8_lossy(&output.stderr));
        Ok(String::from_utf8(output.stdout)?)
    }

    /// Hands the keeper the bank's statement, and fails unless the books agree with it to the cent.
    fn reconcile(&self, closing: &str) -> Result<()> {
        let file = self.local.layout().root().join("statement.xml");
        let statement = format!(
            "<Document><BkToCstmrStmt><Stmt><Acct><Id><IBAN>{MINTS_IBAN}</IBAN></Id></Acct><Bal><Tp>\
             <CdOrPrtry><Cd>CLBD</Cd></CdOrPrtry></Tp><Amt Ccy='EUR'>{closing}</Amt><CdtDbtInd>CRDT\
             </CdtDbtInd><Dt><Dt>{BANK_DAY}</Dt></Dt></Bal>{}</Stmt></BkToCstmrStmt></Document>",
            self.bank_entries
        );
        fs::write(&file, statement)?;
        let said = self.keeper(&["reconcile", &file.to_string_lossy()])?;
        ensure!(said.contains("with 0.00 EUR to spare"), said);
        Ok(())
    }

    async fn backing(&self) -> Result<Amount> {
        Ok(self.network.reserve_balances(&[Address(self.local.federation().account())]).await?[0])
    }
}

fn euros() -> Unit {
    Unit { code: "EUR".into(), decimals: 2 }
}

fn bank_entry(direction: &str, amount: &str, details: &str) -> String {
    format!(
        "<Ntry><Amt Ccy='EUR'>{amount}</Amt><CdtDbtInd>{direction}</CdtDbtInd><Sts>BOOK</Sts>\
         <BookgDt><Dt>{BANK_DAY}</Dt></BookgDt><AcctSvcrRef>{direction}-1</AcctSvcrRef>\
         <NtryDtls><TxDtls>{details}</TxDtls></NtryDtls></Ntry>"
    )
}

fn finished(progress: Progress) -> Result<()> {
    let Progress::Done(_) = progress else { bail!("{progress}") };
    Ok(())
}

fn saved<T>(written: Written<T>) -> Result<T> {
    written.saved().or_else(|in_doubt| bail!("{in_doubt}"))
}

fn spendable(wallet: &Wallet) -> Result<u64> {
    Ok(wallet.balance()?.spendable.0)
}

fn chapter(title: &str) {
    println!("\n{title}");
}

fn check(holds: bool, claim: impl AsRef<str>) -> Result<()> {
    ensure!(holds, "this is not so: {}", claim.as_ref());
    done(claim);
    Ok(())
}

fn done(what: impl AsRef<str>) {
    println!("  ✓ {}", what.as_ref());
}

fn abridged(text: &impl ToString) -> String {
    text.to_string().chars().take(20).chain(['…']).collect()
}
