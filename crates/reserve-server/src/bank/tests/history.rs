//! Draws a bank's true history, writes it as overlapping files, and imports them in any order.

use std::collections::BTreeSet;

use rand::{RngExt, SeedableRng, rngs::StdRng, seq::SliceRandom};

use super::*;

const DAYS: u32 = 12;
const IBANS: [&str; 3] = [PAYER, "NL91ABNA0417164300", "AT611904300234573201"];

/// One entry, as the bank has booked it.
struct Booked {
    day: u32,
    cents: i64,
    is_reversal: bool,
    /// Its `NtryDtls` and charges, as a notification and as a statement show them.
    details: [String; 2],
    /// The claims that it makes, or voids if it is a debit.
    claims: Vec<usize>,
}

struct Bank {
    rng: StdRng,
    /// Whether it writes a reversal in the direction of what that undoes.
    keeps_direction: bool,
    entries: Vec<Booked>,
    /// A member, and what one transfer has brought them.
    claims: Vec<(usize, i64)>,
    fees: i64,
    /// The claims for payouts that came back and were debited anew. Only both debits can show that.
    void: Vec<usize>,
}

fn euros(cents: i64) -> String {
    format!("{}.{:02}", cents.abs() / 100, cents.abs() % 100)
}

fn amount(cents: i64) -> String {
    format!("<Amt Ccy='EUR'>{}</Amt>", euros(cents))
}

fn way(is_credit: bool) -> String {
    format!("<CdtDbtInd>{}</CdtDbtInd>", if is_credit { "CRDT" } else { "DBIT" })
}

pub fn balance(kind: &str, amount: &str, day: &str) -> String {
    format!(
        "<Bal><Tp><CdOrPrtry><Cd>{kind}</Cd></CdOrPrtry></Tp><Amt Ccy='EUR'>{amount}</Amt>{}<Dt><Dt>{day}</Dt></Dt></Bal>",
        way(true)
    )
}

pub fn statement(body: &str) -> String {
    format!(
        "<Document><BkToCstmrStmt><Stmt><Acct><Id><IBAN>{OURS}</IBAN></Id></Acct>{body}</Stmt></BkToCstmrStmt></Document>"
    )
}

fn date(day: u32) -> String {
    format!("2027-01-{day:02}")
}

fn details(transfers: &str) -> String {
    format!("<NtryDtls>{transfers}</NtryDtls>")
}

impl Bank {
    fn book(&mut self, day: u32, cents: i64, details: [String; 2], claims: Vec<usize>) {
        self.entries.push(Booked { day, cents, is_reversal: false, details, claims });
    }

    fn claim(&mut self, member: usize, cents: i64) -> usize {
        self.claims.push((member, cents));
        self.claims.len() - 1
    }

    fn later(&mut self, day: u32) -> u32 {
        self.rng.random_range(day..=DAYS)
    }

    /// Its amount is in one of the three places that the versions have for it.
    fn transfer(&mut self, cents: i64, role: &str, member: usize, id: &str, text: &str) -> String {
        let amount = match self.rng.random_range(0..3) {
            0 => amount(cents),
            1 => format!("<AmtDtls><TxAmt>{}</TxAmt></AmtDtls>", amount(cents)),
            _ => format!("<AmtDtls><InstdAmt>{}</InstdAmt></AmtDtls>", amount(cents)),
        };
        format!(
            "<TxDtls><Refs><EndToEndId>{id}</EndToEndId></Refs>{amount}<RltdPties><{role}><Nm>M</Nm></{role}>\
             <{role}Acct><Id><IBAN>{}</IBAN></Id></{role}Acct></RltdPties><RmtInf><Ustrd>{text}</Ustrd></RmtInf></TxDtls>",
            IBANS[member]
        )
    }

    /// Few amounts are drawn, so that many transfers look alike.
    fn pay_in(&mut self, references: &[String]) -> (usize, i64, String) {
        let (member, cents) = (self.rng.random_range(0..3), self.rng.random_range(1..6) * 500);
        let id = if self.rng.random() {
            format!("E{}", self.rng.random::<u32>())
        } else {
            "NOTPROVIDED".into()
        };
        (member, cents, self.transfer(cents, "Dbtr", member, &id, &references[member]))
    }

    /// It may be reversed or sent back, and then booked anew.
    fn add_transfer(&mut self, mut day: u32, references: &[String]) {
        let (member, cents, transfer) = self.pay_in(references);
        loop {
            let (claim, shown) = (self.claim(member, cents), [(); 2].map(|()| details(&transfer)));
            self.book(day, cents, shown.clone(), vec![claim]);
            if self.rng.random_bool(0.6) {
                return;
            }
            day = self.later(day);
            let (is_reversal, returned) = (self.rng.random_bool(0.7), "<RtrInf/></TxDtls>");
            let details =
                shown.map(|it| if is_reversal { it } else { it.replace("</TxDtls>", returned) });
            self.entries.push(Booked {
                day,
                cents: -cents,
                is_reversal,
                details,
                claims: vec![claim],
            });
            if self.rng.random() {
                return;
            }
        }
    }

    fn add_batch(&mut self, day: u32, references: &[String]) {
        let parts =
            Vec::from_iter((0..self.rng.random_range(2..5)).map(|_| self.pay_in(references)));
        let (count, sum) = (parts.len(), parts.iter().map(|it| it.1).sum::<i64>());
        // The bank takes either nothing or one percent.
        let percent = self.rng.random_range(0..2);
        let charge = format!("<Chrgs><Rcrd>{}</Rcrd></Chrgs>", amount(sum * percent / 100));
        let show = |shown: usize| {
            let transfers = String::from_iter(parts[..shown].iter().map(|it| it.2.as_str()));
            charge.clone()
                + &details(&format!("<Btch><NbOfTxs>{count}</NbOfTxs></Btch>{transfers}"))
        };
        let net = |cents| cents - cents * percent / 100;
        let claims = parts.iter().map(|it| self.claim(it.0, net(it.1))).collect();
        let shown = [0, 1, count][self.rng.random_range(0..3)];
        self.book(day, net(sum), [show(count), show(shown)], claims);
    }

    /// The debits of one export, each of which may come back.
    fn add_payouts(&mut self, day: u32, payouts: &[(usize, i64, String)]) {
        let debits = Vec::from_iter(payouts.iter().map(|(member, cents, id)| {
            let (id, text) =
                if self.rng.random() { (id.as_str(), "") } else { ("NOTPROVIDED", id.as_str()) };
            self.transfer(*cents, "Cdtr", *member, id, text)
        }));
        let sum = -payouts.iter().map(|it| it.1).sum::<i64>();
        let by_file = format!("<Btch><MsgId>{}</MsgId><NbOfTxs>3</NbOfTxs></Btch>", payouts[0].2);
        match self.rng.random_range(0..3) {
            0 => self.book(day, sum, [details(&debits.concat()), String::new()], vec![]),
            1 => self.book(day, sum, [details(&debits.concat()), details(&by_file)], vec![]),
            _ => {
                for (payout, debit) in payouts.iter().zip(&debits) {
                    self.book(day, -payout.1, [(); 2].map(|()| details(debit)), vec![]);
                }
            }
        }
        for (&(member, cents, _), debit) in payouts.iter().zip(&debits) {
            if self.rng.random_bool(0.3) {
                let (day, claim) = (self.later(day), self.claim(member, cents));
                let back = details(&debit.replace("</TxDtls>", "<RtrInf/></TxDtls>"));
                self.book(day, cents, [back.clone(), back], vec![claim]);
                if self.rng.random_bool(0.3) {
                    let day = self.later(day);
                    self.book(day, -cents, [(); 2].map(|()| details(debit)), vec![]);
                    self.void.push(claim);
                }
            }
        }
    }

    fn entry(&self, number: usize, is_statement: bool) -> String {
        let Booked { day, cents, is_reversal, details, .. } = &self.entries[number];
        let way = way((*cents > 0) != (*is_reversal && self.keeps_direction));
        format!(
            "<Ntry>{}{way}<RvslInd>{is_reversal}</RvslInd><Sts>BOOK</Sts><BookgDt><Dt>{}</Dt></BookgDt>\
             <AcctSvcrRef>B{number}</AcctSvcrRef>{}</Ntry>",
            amount(*cents),
            date(*day),
            details[usize::from(is_statement)]
        )
    }

    fn change_until(&self, day: u32) -> i64 {
        self.entries.iter().filter(|it| it.day <= day).map(|it| it.cents).sum()
    }

    /// Each file, with the entries that it shows. Every entry is in a notification, and most are in statements.
    fn files(&mut self, opening: i64) -> Vec<(String, Vec<usize>)> {
        let (mut files, mut first) = (Vec::new(), 1);
        while first <= DAYS - 3 {
            let last = self.later(first).min(first + 3);
            let (first_shown, all) =
                (self.rng.random_range(first.max(3) - 2..=first), 0..self.entries.len());
            let shown = Vec::from_iter(
                all.filter(|it| (first_shown..=last).contains(&self.entries[*it].day)),
            );
            let balances = [("OPBD", first_shown - 1), ("CLBD", last)].map(|(kind, day)| {
                balance(kind, &euros(opening + self.change_until(day)), &date(day))
            });
            let entries = String::from_iter(shown.iter().map(|it| self.entry(*it, true)));
            files.push((statement(&(balances.concat() + &entries)), shown));
            first = last + 1;
        }
        let mut numbers = Vec::from_iter(0..self.entries.len());
        numbers.shuffle(&mut self.rng);
        for shown in numbers.chunks(self.rng.random_range(1..6)) {
            let file = statement(&String::from_iter(shown.iter().map(|it| self.entry(*it, false))));
            let file =
                file.replace("BkToCstmrStmt", "BkToCstmrDbtCdtNtfctn").replace("Stmt>", "Ntfctn>");
            files.push((file, shown.into()));
        }
        files.extend_from_within(..3);
        files.shuffle(&mut self.rng);
        files
    }

    /// What each member may have by the entries that were `shown`.
    fn dues(&self, shown: &BTreeSet<usize>) -> [i64; 3] {
        let claims = |is_credit| {
            let entries =
                shown.iter().map(|it| &self.entries[*it]).filter(|it| (it.cents > 0) == is_credit);
            BTreeSet::from_iter(entries.flat_map(|it| it.claims.clone()))
        };
        let mut dues = [0; 3];
        for &claim in claims(true).difference(&claims(false)) {
            dues[self.claims[claim].0] += self.claims[claim].1;
        }
        dues
    }
}

const MEMBERS: [Account; 3] = [Account([1; 32]), Account([2; 32]), Account([3; 32])];

/// A book that has exported some payouts, its bank's history from then on, and what it began with.
fn draw(seed: u64) -> (Book, Bank, i64) {
    let (mut book, mut rng) = (new_book(), StdRng::seed_from_u64(seed));
    let references = MEMBERS.map(|it| book.reference_of(it));
    let mut bank = Bank {
        keeps_direction: rng.random_bool(0.3),
        rng,
        entries: vec![],
        claims: vec![],
        fees: 0,
        void: vec![],
    };
    // The keeper's own money keeps every balance above zero.
    let mut opening = 1_000_000;
    for export in ["a", "b"] {
        for (member, iban) in MEMBERS.iter().zip(IBANS) {
            let enrolled = book.enrol(*member, Some(Party::new(iban, "M").unwrap())).unwrap();
            let Outcome::Enrolled { cash_out: Some(address), .. } = enrolled else {
                panic!("{enrolled:?}")
            };
            let cents: i64 = bank.rng.random_range(1..6) * 500;
            opening += cents;
            book.post(Direction::Credit, address, Amount(cents.cast_unsigned()), (export, iban))
                .unwrap();
        }
        book.export(export, String::new(), Amount(1), ours()).unwrap();
        let payouts = book.payouts_of(export).unwrap().into_iter().map(
            |(it, _): (harbormint_bank::Payout, _)| {
                let member = IBANS.iter().position(|iban| *iban == it.payee.iban).unwrap();
                (member, it.amount.0.cast_signed(), it.id)
            },
        );
        let day = bank.later(1);
        bank.add_payouts(day, &Vec::from_iter(payouts));
    }
    for _ in 0..12 {
        let day = bank.later(1);
        match bank.rng.random_range(0..6) {
            0 => bank.add_batch(day, &references),
            1 => {
                bank.book(day, -90, Default::default(), vec![]);
                bank.fees += 90;
            }
            _ => bank.add_transfer(day, &references),
        }
    }
    (book, bank, opening)
}

/// Such a book, and its bank's files.
pub fn files(seed: u64) -> (Book, Vec<String>) {
    let (book, mut bank, opening) = draw(seed);
    (book, bank.files(opening).into_iter().map(|it| it.0).collect())
}

fn play(seed: u64) {
    let (mut book, mut bank, opening) = draw(seed);
    let held = |book: &Book| MEMBERS.map(|it| book.tables.balance(it).unwrap().0.cast_signed());
    let mut shown = BTreeSet::new();
    for (file, entries) in bank.files(opening) {
        import(&mut book, &file);
        shown.extend(entries);
        let (held, dues) = (held(&book), bank.dues(&shown));
        assert!(
            held.iter().zip(dues).all(|(held, due)| *held <= due),
            "seed {seed}: {held:?} of {dues:?}"
        );
    }
    let Books { supply, under_way, at_bank, unmatched, .. } = book.books(&ours()).unwrap();
    assert_eq!(under_way, Amount::ZERO, "seed {seed}");
    assert_eq!(at_bank, Some((opening + bank.change_until(DAYS)).into()), "seed {seed}");
    let (held, mut dues) = (held(&book), bank.dues(&shown));
    bank.void.iter().for_each(|&it| dues[bank.claims[it].0] -= bank.claims[it].1);
    let listed = |iban, are_credits| -> i64 {
        let items =
            unmatched.iter().filter(|it| it.is_credit == are_credits && it.transfer.iban == iban);
        items.map(|it| it.transfer.amount.0.cast_signed()).sum()
    };
    for ((held, due), iban) in held.into_iter().zip(dues).zip(IBANS) {
        assert!(held <= due, "seed {seed}: {held} of {due} for {iban}");
        // What is listed beyond a member's due is matched by reversals on the same list.
        let surplus = held + listed(iban, true) - due;
        assert!(
            (0..=listed(iban, false)).contains(&surplus),
            "seed {seed}: {surplus} for {iban}: {unmatched:#?}"
        );
    }
    let on_list: i64 = IBANS.iter().map(|it| listed(it, true)).sum();
    assert_eq!(supply.0.cast_signed(), held.iter().sum::<i64>() + on_list, "seed {seed}");
    assert_eq!(listed("", false), bank.fees, "seed {seed}: {unmatched:#?}");
}

#[test]
fn members_never_hold_more_than_the_bank_and_each_transfer_is_credited_once_or_listed() {
    (0..150).map(harbormint_seeds::shifted).for_each(play);
}
