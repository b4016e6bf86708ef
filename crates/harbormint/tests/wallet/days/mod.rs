//! Random days of members whose commands are killed, interrupted and left without answers, and whose
//! wallets are copied and restored.
//!
//! In the evening `judge.rs` holds every status and line of history against where the money is. A seed
//! fixes the steps and the mishaps, but not the wallets' own random choices. So it runs only on request:
//!
//! ```sh
//! WALLET_SEEDS=100..140 cargo test -p harbormint --test wallet days -- --ignored
//! ```

mod judge;
mod link;

use std::{collections::BTreeMap, env};

use harbormint_protocol::{Account, Address};
use link::{Harm, Link, Mishap};
use rand::{RngExt, SeedableRng, seq::IndexedRandom};
use rand_chacha::ChaCha20Rng;
use rustix::process::Signal;

use super::*;

const STEPS: u64 = 100;
const FUNDS: u64 = 10_000_000;
const FIRST_DEPOSIT: u64 = 1_000_000;

#[test]
#[ignore = "each run takes another path"]
fn no_money_is_lost_and_every_status_and_line_of_history_is_true() {
    let seeds = env::var("WALLET_SEEDS").unwrap_or("1..3".into());
    let (first, end) = seeds.split_once("..").unwrap();
    for seed in first.parse().unwrap()..end.parse().unwrap() {
        println!("seed {seed}");
        let folder = tempfile::tempdir().unwrap();
        let mut day = Day::new(folder.path(), seed);
        // Each amount is used once, so that it names its payment in every history.
        (0..STEPS).for_each(|step| day.step(100 + 7 * step));
        day.judge();
    }
}

/// One of two members, who pay each other.
struct Person {
    words: String,
    /// The last is the one in use, though the others still work.
    devices: Vec<Member>,
}

/// All that was tried with one amount.
struct Payment {
    payer: usize,
    verb: &'static str,
    statuses: Vec<Option<i32>>,
    tokens: Vec<String>,
    was_recalled: bool,
}

struct Day {
    local: Local,
    link: Link,
    dice: ChaCha20Rng,
    has_images: bool,
    people: [Person; 2],
    payments: BTreeMap<u64, Payment>,
    /// Tokens on their way, each with its payee.
    mail: Vec<(usize, String)>,
    /// For each payer, the amounts and requests that it has tried to pay.
    bills: [Vec<(u64, String)>; 2],
}

impl Day {
    fn new(folder: &Path, seed: u64) -> Self {
        let local = charging(folder, seed % 2 * 3);
        let people = ["alice", "bob"].map(|name| {
            let device = Member::join(&local, folder.join(name));
            device.succeeds(&format!("faucet {FUNDS}"));
            device.succeeds(&format!("deposit {FIRST_DEPOSIT}"));
            Person { words: text(&device.succeeds("words")["words"]), devices: vec![device] }
        });
        Self {
            local,
            link: Link::open(),
            dice: ChaCha20Rng::seed_from_u64(seed),
            has_images: seed % 4 >= 2,
            people,
            payments: BTreeMap::new(),
            mail: Vec::new(),
            bills: Default::default(),
        }
    }

    fn step(&mut self, amount: u64) {
        let who = self.dice.random_range(0..2);
        let (device, payee) = (self.device(who), self.device(1 - who));
        let offline = if self.dice.random_bool(0.4) { " --offline" } else { "" };
        let name = format!("device{amount}");
        match self.dice.random_range(0..20) {
            0 => _ = self.pay((who, &device), "deposit", amount, &amount.to_string()),
            1..=2 => {
                _ = self.pay(
                    (who, &device),
                    "redeem",
                    amount,
                    &format!("{amount} --to {}", account_for(amount)),
                )
            }
            3..=5 => {
                let said = self.pay((who, &device), "send", amount, &format!("{amount}{offline}"));
                if said["token"].is_string() && self.dice.random_bool(0.3) {
                    self.payments.get_mut(&amount).unwrap().was_recalled = true;
                    self.run(&device, &format!("take-back {}", said["operation"]["number"]), "");
                }
            }
            6 => {
                let to = text(&payee.succeeds("address")["address"]);
                self.pay((who, &device), "lock", amount, &format!("{amount} --to {to}"));
            }
            7..=9 => {
                let request = payee.request(amount);
                for option in [offline, ""] {
                    self.pay((who, &device), "pay", amount, &format!("{request}{option}"));
                }
                // Bug 255: a restore does not know what was paid offline.
                self.bills[who].extend(offline.is_empty().then_some((amount, request)));
            }
            10..=15 if !self.mail.is_empty() => {
                let at = self.dice.random_range(0..self.mail.len());
                let is_shown_again = self.dice.random_bool(0.2);
                let (to, token) =
                    if is_shown_again { self.mail[at].clone() } else { self.mail.remove(at) };
                let device = self.device(to);
                self.run(&device, &format!("receive{offline}"), &token);
            }
            16 => {
                let copy =
                    if self.has_images { device.image(&name) } else { device.copy_to(&name) };
                self.people[who].devices.insert(0, copy);
            }
            17 => {
                let oldest = self.people[who].devices.remove(0);
                self.run(&oldest, "restore", "");
                self.people[who].devices.push(oldest);
            }
            18 => self.replace(who, Member(device.0.with_file_name(name))),
            _ => _ = self.run(&device, "check", ""),
        }
    }

    /// Restores the words on a `new` device, which then goes through all the bills again.
    fn replace(&mut self, who: usize, new: Member) {
        let (restore, words) = (self.restore_command(), self.people[who].words.clone());
        if self.run(&new, &restore, &words).0 == Some(0) {
            for (amount, request) in self.bills[who].clone() {
                self.pay((who, &new), "pay", amount, &request);
            }
        }
        if harbormint_wallet::Wallet::exists(&new.0) {
            self.people[who].devices.push(new);
        }
    }

    fn restore_command(&self) -> String {
        format!(
            "restore {}",
            Invite::new(self.local.federation(), vec![self.local.url(Node::Gateway(0))])
        )
    }

    fn device(&mut self, who: usize) -> Member {
        let devices = &self.people[who].devices;
        let device = if self.dice.random_bool(0.25) {
            devices.choose(&mut self.dice)
        } else {
            devices.last()
        };
        Member(device.unwrap().0.clone())
    }

    fn pay(
        &mut self,
        (payer, device): (usize, &Member),
        verb: &'static str,
        amount: u64,
        rest: &str,
    ) -> Value {
        let (status, said) = self.run(device, &format!("{verb} {rest}"), "");
        let new =
            Payment { payer, verb, statuses: Vec::new(), tokens: Vec::new(), was_recalled: false };
        let payment = self.payments.entry(amount).or_insert(new);
        payment.statuses.push(status);
        if let Some(token) = said["token"].as_str() {
            payment.tokens.push(token.into());
            self.mail.push((1 - payer, token.into()));
        }
        said
    }

    fn run(&mut self, device: &Member, arguments: &str, input: &str) -> (Option<i32>, Value) {
        use Harm::*;
        let (kill, interrupt) = (Send(Signal::KILL), Send(Signal::INT));
        let harms = [kill, kill, interrupt, interrupt, LoseOneAnswer, LoseAllAnswers];
        let calls_max = if arguments.starts_with("restore") { 25 } else { 7 };
        let mishap = self.dice.random_bool(0.6).then(|| Mishap {
            after_calls: self.dice.random_range(1..calls_max),
            is_delivered: self.dice.random_bool(0.6),
            harm: *harms.choose(&mut self.dice).unwrap(),
        });
        let (status, said) = self.link.run(device, (arguments, input), mishap);
        let (name, code) = (device.0.file_name().unwrap(), &said["error"]["code"]);
        println!(
            "{name:?} {arguments:.24} {mishap:?}: {status:?} {code} {}",
            said["operation"]["amount"]
        );
        assert!(matches!(status, None | Some(0 | 1 | 3)) && *code != 704, "{said}");
        (status, said)
    }
}

/// The account to which this amount is redeemed, and nothing else.
fn account_for(amount: u64) -> Address {
    Address(Account(std::array::from_fn(|at| amount.to_le_bytes()[at % 8])))
}

fn text(json: &Value) -> String {
    json.as_str().unwrap().into()
}
