//! The audit's decision in a made-up world, in which anything may happen between any two answers.
//!
//! The reserve is honest, but may have lost a deposit, or be of a history that the ledger has lost. Guardians lag, and the first f lie or are silent.
//! Thieves make any receipt.

use std::collections::{BTreeMap, VecDeque};

use harbormint_ledger::Settled;
use harbormint_protocol::{Acceptance, Account, Amount, Dealt, Payout, RequestId, TransferId};
use rand::{RngExt, SeedableRng, rngs::StdRng};

use super::*;

const SEEDS: u64 = 20_000;
const MINT: Account = Account([0; 32]);

#[tokio::test(start_paused = true)]
async fn a_sound_mint_is_cleared_whatever_f_guardians_say() {
    for federation in [4, 7].map(federation) {
        for seed in 0..SEEDS {
            let mut world = World::new(&federation, seed, Trouble::None);
            let verdict = decide(&mut world, &federation, Duration::from_secs(30)).await;
            assert!(verdict.as_ref().is_ok_and(Findings::is_backed), "seed {seed}: {verdict:?}");
        }
    }
}

#[tokio::test(start_paused = true)]
async fn no_theft_from_before_the_audit_is_hidden_by_what_thieves_do_during_it() {
    for federation in [4, 7].map(federation) {
        let (mut robbed, mut found) = (0, 0);
        for seed in 0..SEEDS {
            let mut world = World::new(&federation, seed, Trouble::Thieves);
            if world.loss() > 0 {
                let verdict = decide(&mut world, &federation, Duration::from_secs(30)).await;
                assert!(!verdict.as_ref().is_ok_and(Findings::is_backed), "seed {seed}");
                (robbed, found) = (robbed + 1, found + u64::from(verdict.is_ok()));
            }
        }
        assert!(robbed > SEEDS / 4 && found > robbed / 10 * 9, "{found} of {robbed}");
    }
}

#[tokio::test(start_paused = true)]
async fn a_lost_deposit_is_found_to_the_unit_whatever_deposits_are_on_their_way() {
    for federation in [4, 7].map(federation) {
        for seed in 0..SEEDS {
            let mut world = World::new(&federation, seed, Trouble::LostDeposit);
            let verdict = decide(&mut world, &federation, Duration::from_secs(30)).await;
            assert!(
                verdict.as_ref().is_ok_and(|it| it.shortfall() == 2),
                "seed {seed}: {verdict:?}"
            );
        }
    }
}

/// Of those who answer, only one honest guardian may have seen the deposit.
#[tokio::test(start_paused = true)]
async fn a_lost_deposit_is_not_hidden_if_f_lie_and_f_more_are_missing() {
    for federation in [4, 7].map(federation) {
        let mut found = 0;
        for seed in 0..SEEDS {
            let mut world = World::new(&federation, seed, Trouble::LostDeposit);
            world.missing = world.f..2 * world.f;
            if let Ok(findings) = decide(&mut world, &federation, Duration::from_secs(30)).await {
                assert_eq!(findings.shortfall(), 2, "seed {seed}");
                found += 1;
            }
        }
        assert!(found > SEEDS / 4, "{found}");
    }
}

#[test]
fn money_that_is_gone_with_no_movement_fails_the_audit_although_the_fees_cover_it() {
    let federation = federation(4);
    let empty = Totals::from(&harbormint_ledger::Books::new(federation.id()));
    let totals = Totals { deposited: 100, fees: 10, outstanding: 90, ..empty };
    let answer =
        |guardian| Answer { guardian, totals, is_halted: false, pin: None, certified: None };
    let answers = Vec::from_iter(federation.guardian_ids().map(answer));
    for strays in [0, 10] {
        let journal = Journal { deposits: 100, vanished: 7, strays, ..Journal::default() };
        let findings = Findings::new(&federation, &answers, &journal, &Credits::default());
        assert_eq!((findings.shortfall(), findings.is_backed()), (0, false));
    }
}

#[test]
fn the_fees_since_a_checkpoint_cover_a_loss_from_before_it() {
    let federation = federation(4);
    let empty = Totals::from(&harbormint_ledger::Books::new(federation.id()));
    let then = Totals { deposited: 100, fees: 1, outstanding: 99, ..empty };
    let totals = Totals { fees: 10, outstanding: 90, ..then };
    let answer =
        |guardian| Answer { guardian, totals, is_halted: false, pin: None, certified: None };
    let answers = Vec::from_iter(federation.guardian_ids().map(answer));
    let journal = Journal { deposits: 100, vanished: 30, ..Journal::default() };
    let now = Findings::new(&federation, &answers, &journal, &Credits::default());
    let reckoning = Reckoning::new(then, &journal, 0);
    let checkpoint = Some(CheckpointFindings { epoch: 1, signers: 3, reckoning, fees_since: 9 });
    assert_eq!(Findings { checkpoint, ..now }.shortfall(), 20);
}

#[tokio::test(start_paused = true)]
async fn a_reserve_of_a_lost_history_is_sized_to_the_unit() {
    for federation in [4, 7].map(federation) {
        let mut short = 0;
        for seed in 0..SEEDS {
            let mut world = World::new(&federation, seed, Trouble::LostHistory);
            let loss = world.loss();
            let findings = decide(&mut world, &federation, Duration::from_secs(30)).await.unwrap();
            assert!(!findings.is_lower_bound && findings.shortfall() == loss, "seed {seed}");
            assert!(loss == 0 || !findings.is_backed(), "seed {seed}");
            short += u64::from(loss > 0);
        }
        assert!(short > SEEDS / 2, "{short}");
    }
}

#[tokio::test(start_paused = true)]
async fn a_shortfall_is_called_exact_or_a_lower_bound_only_if_it_is() {
    for federation in [4, 7].map(federation) {
        let (mut short, mut exact) = (0, 0);
        for seed in 0..SEEDS {
            let mut world = World::new(&federation, seed, Trouble::Thieves);
            world.steals_from_receipts = true;
            (0..seed % 3).for_each(|_| world.take_fee());
            let verdict = decide(&mut world, &federation, Duration::from_secs(30)).await;
            let Some(it) = verdict.ok().filter(|it| it.shortfall() > 0) else { continue };
            let is_true = |loss: &u128| match it.precision {
                Precision::Exact => *loss == it.shortfall(),
                Precision::AtLeast => *loss >= it.shortfall(),
                Precision::Estimate => true,
            };
            assert!(world.losses.iter().any(is_true), "seed {seed}: {:?}, {it:?}", world.losses);
            (short, exact) = (short + 1, exact + u64::from(it.precision == Precision::Exact));
        }
        assert!(short > SEEDS / 8 && exact > short / 4, "{exact} of {short}");
    }
}

#[tokio::test(start_paused = true)]
async fn a_guardian_that_hangs_is_waited_out_only_once_more_to_size_a_shortfall() {
    let (federation, timeout) = (federation(7), Duration::from_secs(30));
    let (delay, mut sized) = (limits::STRAGGLERS_TIMEOUT, 0);
    for seed in 0..SEEDS / 10 {
        let [mut twin, mut world] = [(); 2]
            .map(|()| World { delay, ..World::new(&federation, seed, Trouble::LostHistory) });
        // Rounds that go by before any shortfall shows are for the verdict, so leave those worlds out.
        let mut inexact = None;
        let first_round = examine(&mut twin, &federation, timeout, &mut inexact);
        _ = tokio::time::timeout(delay + ROUND_INTERVAL / 2, first_round).await;
        if inexact.is_some() {
            decide(&mut world, &federation, timeout).await.unwrap();
            // The journal is read at the start, and in each round.
            assert!(world.losses.len() <= 3, "seed {seed}: {:?}", world.losses);
            sized += 1;
        }
    }
    assert!(sized > 20, "{sized}");
}

fn federation(n: usize) -> Federation {
    Dealt::new(n, &mut StdRng::seed_from_u64(0), |_| ()).unwrap().federation
}

#[derive(PartialEq)]
enum Trouble {
    None,
    Thieves,
    /// Of 2.
    LostDeposit,
    /// The reserve lacks some of the ledger's payouts, and has some with other positions or ids.
    LostHistory,
}

enum Movement {
    Deposit(Credit),
    Payout(Acceptance),
}

struct World {
    rng: StdRng,
    f: usize,
    trouble: Trouble,
    /// Honest guardians that answer nothing.
    missing: Range<usize>,
    /// How long a round of reports takes.
    delay: Duration,
    /// The books at each position.
    history: Vec<Totals>,
    queue: VecDeque<Acceptance>,
    redemptions: BTreeMap<RequestId, Position>,
    credits: Vec<Credit>,
    unclaimed: Vec<Credit>,
    /// How far each guardian has come.
    reached: Vec<usize>,
    movements: Vec<Movement>,
    made: BTreeMap<RequestId, Payout>,
    balance: u128,
    /// What members have redeemed, and not been paid.
    due: u128,
    /// What the reserve lacked each time that its journal was read.
    losses: Vec<u128>,
    /// Whether thieves learn a request's id only from its receipt. No audit can know of it sooner.
    steals_from_receipts: bool,
}

impl World {
    fn new(federation: &Federation, seed: u64, trouble: Trouble) -> Self {
        let mut world = Self {
            rng: StdRng::seed_from_u64(seed),
            f: federation.f(),
            trouble,
            missing: 0..0,
            delay: Duration::ZERO,
            history: vec![Totals::from(&harbormint_ledger::Books::new(federation.id()))],
            queue: VecDeque::new(),
            redemptions: BTreeMap::new(),
            credits: Vec::new(),
            unclaimed: Vec::new(),
            reached: vec![0; federation.n()],
            movements: Vec::new(),
            made: BTreeMap::new(),
            balance: 0,
            due: 0,
            losses: Vec::new(),
            steals_from_receipts: false,
        };
        world.transfer(20);
        world.claim();
        world.go_on(30);
        if world.trouble == Trouble::LostDeposit {
            world.lose_deposit(2);
        }
        if world.trouble == Trouble::LostHistory {
            world.swap_reserve();
        }
        world
    }

    fn books(&self) -> Totals {
        self.history[self.history.len() - 1]
    }

    /// What the reserve truly lacks.
    fn loss(&self) -> u128 {
        let unclaimed: u128 = self.unclaimed.iter().map(|(_, it)| u128::from(it.0)).sum();
        (self.books().outstanding + unclaimed + self.due).saturating_sub(self.balance)
    }

    fn go_on(&mut self, steps_max: usize) {
        for _ in 0..self.rng.random_range(0..=steps_max) {
            match self.rng.random_range(0..13) {
                0 => self.transfer(2),
                12 => self.claim(),
                1..=2 => self.redeem(),
                3..=5 => self.deliver(),
                6..=10 => self.settle(),
                _ if self.trouble == Trouble::Thieves => self.forge(),
                _ => {}
            }
        }
    }

    fn advance(&mut self, books: Totals) {
        let position = Position(self.history.len() as u64);
        let oldest_unpaid = self.queue.front().map(|it| (it.id, it.position, it.payout.unwrap()));
        let unpaid = self.queue.iter().map(amount).sum();
        self.history.push(Totals { position, unpaid, oldest_unpaid, ..books });
    }

    fn transfer(&mut self, amount: u64) {
        let credit = (TransferId(self.rng.random()), Amount(amount));
        self.movements.push(Movement::Deposit(credit));
        self.balance += u128::from(amount);
        self.unclaimed.push(credit);
    }

    fn claim(&mut self) {
        if let Some(credit) = self.unclaimed.pop() {
            self.credit(credit);
        }
    }

    fn credit(&mut self, credit @ (_, amount): Credit) {
        let mut books = self.books();
        self.credits.push(credit);
        books.credits += 1;
        books.deposited += u128::from(amount.0);
        books.outstanding += u128::from(amount.0);
        self.advance(books);
    }

    fn take_fee(&mut self) {
        let books = self.books();
        if let Some(outstanding) = books.outstanding.checked_sub(1) {
            self.advance(Totals { outstanding, fees: books.fees + 1, ..books });
            self.sign(self.books().position);
        }
    }

    fn lose_deposit(&mut self, amount: u64) {
        let transfer = TransferId(self.rng.random());
        self.credit((transfer, Amount(amount)));
        self.sign(self.books().position);
    }

    fn swap_reserve(&mut self) {
        let end = self.books().position;
        self.sign(end);
        let is_payout = |it: &mut Movement| matches!(it, Movement::Payout(_));
        for movement in self.movements.extract_if(.., is_payout).collect::<Vec<_>>() {
            let Movement::Payout(mut fact) = movement else { continue };
            self.made.remove(&fact.id);
            self.balance += amount(&fact);
            self.due += amount(&fact);
            if self.rng.random() {
                fact.position = Position(self.rng.random_range(1..=end.0));
                self.due -= amount(&fact);
                self.balance -= amount(&fact);
                self.made.insert(fact.id, fact.payout.unwrap());
                self.movements.push(Movement::Payout(fact));
            }
        }
        for _ in 0..self.rng.random_range(0..4) {
            let position = Position(self.rng.random_range(1..=end.0));
            let (id, payout) = (RequestId(self.rng.random()), self.any_payout());
            self.pay(Acceptance { id, position, payout });
        }
    }

    /// The liars are among the signers of a receipt, and the last f are not.
    fn sign(&mut self, position: Position) {
        for reached in self.reached.iter_mut().rev().skip(self.f) {
            *reached = (*reached).max(position.0 as usize);
        }
    }

    /// Amounts are few, so that sums often agree by chance.
    fn any_payout(&mut self) -> Option<Payout> {
        // A payout to the mint itself would make the loss good.
        let first = u8::from(matches!(self.trouble, Trouble::LostDeposit | Trouble::LostHistory));
        let account = Account([self.rng.random_range(first..4); 32]);
        Some(Payout { account, amount: Amount(self.rng.random_range(1..=2)) })
    }

    fn any_waiting(&mut self) -> Option<Acceptance> {
        self.queue.get(self.rng.random_range(0..self.queue.len().max(1))).copied()
    }

    fn redeem(&mut self) {
        let (mut books, position) = (self.books(), Position(self.history.len() as u64));
        let it =
            Acceptance { id: RequestId(self.rng.random()), position, payout: self.any_payout() };
        if books.outstanding >= amount(&it) {
            books.outstanding -= amount(&it);
            books.redeemed += amount(&it);
            self.due += amount(&it);
            self.queue.push_back(it);
            self.redemptions.insert(it.id, position);
            self.advance(books);
        }
    }

    /// Guardians deliver the oldest, and members any.
    fn deliver(&mut self) {
        let oldest = self.queue.iter().find(|it| !self.made.contains_key(&it.id)).copied();
        let fact = if self.rng.random() { oldest } else { self.any_waiting() };
        let Some(fact) = fact else { return };
        self.sign(fact.position);
        self.pay(fact);
    }

    /// A cheat also orders the word that thieves were given for another payout under that id.
    fn settle(&mut self) {
        if let Some(fact) = self.queue.pop_front_if(|it| self.made.contains_key(&it.id)) {
            let books = self.books();
            self.advance(Totals { settled: books.settled.then(&fact), ..books });
        }
    }

    fn forge(&mut self) {
        let end = self.history.len() as u64;
        let dates = [1, self.rng.random_range(0..end), end + self.rng.random_range(0..9), 1 << 40];
        let position = Position(dates[self.rng.random_range(0..dates.len())]);
        let (id, payout) = (RequestId(self.rng.random()), self.any_payout());
        let fact = match (self.any_waiting(), self.rng.random_range(0..4)) {
            (Some(waiting), 0) => Acceptance { position, ..waiting },
            (Some(waiting), 1) => Acceptance { payout, ..waiting },
            (Some(waiting), 2) => Acceptance { id, ..waiting },
            _ => Acceptance { id, position, payout },
        };
        if let Some(&at) = self.redemptions.get(&fact.id).filter(|_| self.steals_from_receipts) {
            self.sign(at);
        }
        self.pay(fact);
    }

    fn pay(&mut self, fact: Acceptance) {
        let payout = fact.payout.unwrap();
        if self.made.contains_key(&fact.id) || self.balance < amount(&fact) {
            return;
        }
        self.made.insert(fact.id, payout);
        self.movements.push(Movement::Payout(fact));
        if payout.account != MINT {
            self.balance -= amount(&fact);
        }
        if self.queue.iter().any(|it| it.id == fact.id && it.payout == fact.payout) {
            self.due -= amount(&fact);
        }
    }

    /// Nothing, old books, grave ones, or those that fit the journal best.
    fn lie(&mut self) -> Option<Totals> {
        let (books, mut journal) = (self.books(), Journal::default());
        self.copy_to(&mut journal);
        let position = [books.position, Position(u64::MAX)][self.rng.random_range(0..2)];
        let (redeemed, settled) = (journal.sum_to(position), journal.chain_to(position));
        let fitting =
            Totals { position, redeemed, settled, unpaid: 0, oldest_unpaid: None, ..books };
        match self.rng.random_range(0..5) {
            0 => None,
            1 => Some(self.history[self.rng.random_range(0..self.history.len())]),
            2 => {
                let settled = Settled::default();
                Some(Totals { unpaid: u128::MAX, credits: u64::MAX, settled, ..books })
            }
            _ => Some(Totals { outstanding: 0, credits: 0, ..fitting }),
        }
    }

    fn copy_to(&self, journal: &mut Journal) {
        for movement in &self.movements[journal.length as usize..] {
            match movement {
                Movement::Deposit((transfer, amount)) => {
                    journal.deposits += u128::from(amount.0);
                    journal.deposited.insert(*transfer, *amount);
                }
                Movement::Payout(fact) => {
                    journal.pay(*fact);
                    if fact.payout.is_some_and(|it| it.account == MINT) {
                        journal.strays += amount(fact);
                    }
                }
            }
            journal.length += 1;
        }
    }
}

impl Sources for World {
    async fn read_on(&mut self, journal: &mut Journal) -> Result<(), Error> {
        self.copy_to(journal);
        self.losses.push(self.loss());
        self.go_on(20);
        Ok(())
    }

    async fn ask(&mut self) -> Result<Vec<Answer>, Error> {
        tokio::time::advance(self.delay).await;
        let (mut answers, began_at) = (Vec::new(), self.history.len() - 1);
        for number in 0..self.reached.len() {
            let reached = &mut self.reached[number];
            if self.rng.random_ratio(4, 5) {
                *reached = self.rng.random_range(began_at.max(*reached)..self.history.len());
            }
            let truth = self.history[*reached];
            let totals = if number < self.f { self.lie() } else { Some(truth) };
            let guardian = GuardianId(number as u8);
            let answer =
                |totals| Answer { guardian, totals, is_halted: false, pin: None, certified: None };
            answers.extend(totals.filter(|_| !self.missing.contains(&number)).map(answer));
            self.go_on(2);
        }
        let is_quorum = answers.len() >= self.reached.len() - self.f;
        is_quorum.then_some(answers).ok_or(Error::TooFewGuardians(Vec::new()))
    }

    /// The liars answer first and alike, to hide a loss or to invent one.
    fn credits(&mut self, range: Range<u64>) -> impl Stream<Item = Vec<Credit>> {
        let (start, end) = (range.start as usize, range.end as usize);
        let lie = (TransferId([0; 32]), Amount(self.rng.random_range(0..2)));
        let mut pages = vec![vec![lie; end - start]; self.f];
        for reached in &mut self.reached[self.f.max(self.missing.end)..] {
            if self.rng.random_ratio(4, 5) {
                *reached = self.history.len() - 1;
            }
            let known = &self.credits[..self.history[*reached].credits as usize];
            pages.extend(known.get(start..end).map(<[_]>::to_vec));
        }
        self.go_on(5);
        futures::stream::iter(pages)
    }

    /// The liars own every payout, or none.
    fn redemptions(
        &mut self,
        end: Position,
        ids: &[RequestId],
    ) -> impl Stream<Item = Vec<Option<Position>>> {
        let lie = self.rng.random::<bool>().then_some(end);
        let mut pages = vec![vec![lie; ids.len()]; self.f];
        let find = |id| self.redemptions.get(id).copied().filter(|it| *it <= end);
        for reached in &mut self.reached[self.f..] {
            if self.rng.random_ratio(4, 5) {
                *reached = self.history.len() - 1;
            }
            pages.extend((*reached as u64 >= end.0).then(|| ids.iter().map(find).collect()));
        }
        self.go_on(5);
        futures::stream::iter(pages)
    }
}

fn amount(fact: &Acceptance) -> u128 {
    fact.payout.map_or(0, |it| it.amount.0.into())
}
