//! Finds the deposits that the ledger has credited and the reserve lacks.
//!
//! Totals cannot: any deposit that is not claimed yet would stand in for a lost one. So the reserve
//! is asked about each on the ledger's list, once in each of its runs, and about those that it lacks
//! again and again. Transfers that nobody claims are not on the list, and cost nothing.

use std::{collections::VecDeque, mem, ops::Range};

use harbormint_ledger::Credit;
use harbormint_protocol::{Nonce, TransferId};
use harbormint_reserve::{Holdings, Turnover, limits::INQUIRY_TRANSFERS_MAX};

/// How far the list of credited deposits has been held against the reserve.
#[derive(Default)]
pub(super) struct Reconciliation {
    /// The reserve's run and its deposits, at its last answer.
    last: Option<(Nonce, u128)>,
    /// How many credits have been taken from the list.
    taken: u64,
    /// Those of them that the reserve has yet to answer for.
    unasked: Vec<Credit>,
    /// Those that it lacked, with its deposits then, oldest answer first. They can be made again.
    lost: VecDeque<(Credit, u128)>,
    /// What the others come to.
    confirmed: u128,
}

/// The mint's account at one moment, in the light of the list.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub(super) struct Account {
    pub balance: u64,
    pub turnover: Turnover,
    /// Credited deposits that the reserve is known to have had at that moment,
    pub found: u128,
    /// and to have lacked.
    pub lost: u128,
}

impl Reconciliation {
    /// The part of a list of `count` credits that the next inquiry has room for.
    pub fn wanted(&self, count: u64) -> Range<u64> {
        self.taken..count.min(self.taken + self.room() as u64)
    }

    /// Takes the credits that were [`wanted`](Self::wanted). Returns whether the inquiry is full.
    pub fn take(&mut self, credits: Vec<Credit>) -> bool {
        self.taken += credits.len() as u64;
        self.unasked.extend(credits);
        self.room() == 0
    }

    /// What to ask the reserve about. It made each before it was credited, so a sound one has all.
    pub fn inquiry(&self) -> Vec<TransferId> {
        let credits = self.unasked.iter().chain(self.lost.iter().map(|(credit, _)| credit));
        credits.take(INQUIRY_TRANSFERS_MAX).map(|(transfer, _)| *transfer).collect()
    }

    /// Takes the answer to the [`inquiry`](Self::inquiry).
    pub fn settle(&mut self, holdings: Holdings) -> Account {
        let Holdings { run, balance, turnover, amounts, .. } = holdings;
        let has_kept_all = |(was, deposited)| was == run && deposited <= turnover.deposited;
        if !self.last.is_none_or(has_kept_all) {
            *self = Self::default();
        }
        self.last = Some((run, turnover.deposited));

        let again = self.lost.len().min(INQUIRY_TRANSFERS_MAX - self.unasked.len());
        let mut asked = mem::take(&mut self.unasked);
        asked.extend(self.lost.drain(..again).map(|(credit, _)| credit));
        // Of the rest, as much may have been made again as has been deposited since it was asked about.
        let since = self.lost.front().map_or(0, |(_, deposited)| turnover.deposited - deposited);
        let rest: u128 = self.lost.iter().map(|((_, amount), _)| u128::from(amount.0)).sum();
        let mut lost = rest.saturating_sub(since);
        for (credit @ (_, credited), found) in asked.into_iter().zip(amounts) {
            // A transfer's id covers its amount, so the reserve has all of it or none.
            if found == credited {
                self.confirmed += u128::from(credited.0);
            } else {
                lost += u128::from(credited.0);
                self.lost.push_back((credit, turnover.deposited));
            }
        }
        Account { balance: balance.0, turnover, found: self.confirmed, lost }
    }

    /// Lost credits leave half of an inquiry to new ones, however many they are.
    fn room(&self) -> usize {
        let kept = self.lost.len().min(INQUIRY_TRANSFERS_MAX / 2);
        INQUIRY_TRANSFERS_MAX - kept - self.unasked.len()
    }
}

#[cfg(test)]
mod tests {
    use std::{collections::BTreeMap, sync::LazyLock};

    use harbormint_protocol::{Amount, Dealt, Digest, hash};
    use rand_chacha::ChaCha8Rng;
    use rand_core::{Rng, SeedableRng};

    use super::*;
    use crate::dashboard::{Verdict, backing::Earlier};
    use harbormint_guardian::{Controls, Status};

    /// What a reserve's folder holds.
    #[derive(Clone, Default)]
    struct Folder {
        deposits: BTreeMap<TransferId, Amount>,
        paid: u128,
        stolen: u128,
    }

    struct World {
        rng: ChaCha8Rng,
        books: Status,
        list: Vec<Credit>,
        unclaimed: Vec<Credit>,
        folder: Folder,
        copy: Folder,
        run: u8,
    }

    impl Folder {
        fn turnover(&self) -> Turnover {
            let deposited = self.deposits.values().map(|it| u128::from(it.0)).sum();
            Turnover { deposited, paid: self.paid + self.stolen }
        }

        fn balance(&self) -> u128 {
            self.turnover().deposited - self.turnover().paid
        }
    }

    fn is_true(verdict: Verdict, lacking: u128) -> bool {
        match verdict {
            Verdict::Backed(_) => lacking == 0,
            Verdict::Within(gap) => lacking <= gap,
            Verdict::Short(by) => lacking >= by,
            Verdict::Doubtful | Verdict::Unknown => false,
        }
    }

    impl World {
        fn new(seed: u64) -> Self {
            static DEALT: LazyLock<Dealt> =
                LazyLock::new(|| Dealt::new(4, &mut ChaCha8Rng::seed_from_u64(0), |_| ()).unwrap());
            Self {
                rng: ChaCha8Rng::seed_from_u64(seed),
                books: Controls::new(&DEALT.federation).monitor().status(),
                list: Vec::new(),
                unclaimed: Vec::new(),
                folder: Folder::default(),
                copy: Folder::default(),
                run: 0,
            }
        }

        fn credit(&mut self, count: usize) {
            for _ in 0..count {
                self.deposit();
                self.claim();
            }
        }

        fn below(&mut self, bound: usize) -> usize {
            self.rng.next_u32() as usize % bound
        }

        /// Small amounts, so that unclaimed deposits often come to just what is lost.
        fn deposit(&mut self) {
            let credit =
                (TransferId(hash("id", &self.rng.next_u64()).0), Amount(1 + self.below(2) as u64));
            self.folder.deposits.extend([credit]);
            self.unclaimed.push(credit);
        }

        fn claim(&mut self) {
            if let Some(credit) = self.unclaimed.pop() {
                self.list.push(credit);
                self.books.credits += 1;
                self.books.deposited += u128::from(credit.1.0);
            }
        }

        fn trade(&mut self) {
            let has_notes = self.books.deposited > self.books.redeemed;
            match self.below(6) {
                0 | 1 => self.deposit(),
                2 => self.claim(),
                3 if has_notes && self.folder.balance() > 0 => {
                    self.books.redeemed += 1;
                    self.folder.paid += 1;
                }
                _ => {}
            }
        }

        fn upset(&mut self, may_lose: bool) {
            match self.below(8) {
                0 => self.run += 1,
                1 => self.copy = self.folder.clone(),
                2 | 3 if may_lose => {
                    (self.folder, self.run) = (self.copy.clone(), self.run + 1);
                    self.unclaimed.retain(|it| self.folder.deposits.contains_key(&it.0));
                }
                4 => self.folder.deposits.extend(self.list.iter().copied()),
                _ => {}
            }
        }

        /// What the reserve should hold, by the sets and not by the rule under test.
        fn owed(&self) -> u128 {
            let all: BTreeMap<_, _> =
                self.list.iter().copied().chain(self.folder.deposits.clone()).collect();
            all.values().map(|it| u128::from(it.0)).sum::<u128>() - self.folder.paid
        }

        /// One reading, with so many `trades` before and after. Also returns what was lacking then.
        fn read(&mut self, credits: &mut Reconciliation, trades: usize) -> (Verdict, u128) {
            let wanted = credits.wanted(self.books.credits);
            credits.take(self.list[wanted.start as usize..wanted.end as usize].to_vec());
            let earlier = Earlier::from(&self.books);
            (0..trades).for_each(|_| self.trade());
            let inquiry = credits.inquiry();
            assert!(inquiry.len() <= INQUIRY_TRANSFERS_MAX);
            let amount = |id| self.folder.deposits.get(id).copied().unwrap_or_default();
            let account = credits.settle(Holdings {
                inquiry: Digest([0; 32]),
                run: Nonce([self.run; 32]),
                balance: Amount(self.folder.balance() as u64),
                turnover: self.folder.turnover(),
                amounts: inquiry.iter().map(amount).collect(),
            });
            let lacking = self.owed() - self.folder.balance();
            (0..trades).for_each(|_| self.trade());
            (Verdict::new(earlier, account, &self.books), lacking)
        }
    }

    #[test]
    fn more_lost_deposits_than_fill_a_call_hide_no_later_ones() {
        for seed in 0..20 {
            let mut world = World::new(seed);
            world.credit(600);
            world.folder = Folder::default();
            world.credit(300);
            let mut credits = Reconciliation::default();
            for reading in 0..20 {
                if (reading, seed % 2) == (12, 1) {
                    world.folder.deposits.extend(world.list[..500].iter().copied());
                }
                world.deposit();
                let (verdict, lacking) = world.read(&mut credits, 2);
                assert!(is_true(verdict, lacking), "seed {seed}: {verdict:?}, lacking {lacking}");
            }
            let (verdict, lacking) = [(); 5].map(|()| world.read(&mut credits, 0))[4];
            assert_eq!(verdict, Verdict::Short(lacking), "seed {seed}");
        }
    }

    #[test]
    fn no_verdict_is_false_and_a_quiet_mint_gets_an_exact_one() {
        let mut short_worlds = 0;
        for seed in 0..2_000 {
            let mut world = World::new(seed);
            // Some lists take several calls.
            world.credit(if seed % 10 < 3 { 600 } else { 2 });
            world.copy = world.folder.clone();
            world.folder.stolen = u128::from(seed % 4 == 1);
            let mut credits = Reconciliation::default();
            for _ in 0..20 {
                world.upset(seed % 4 > 1);
                (0..world.below(8)).for_each(|_| world.trade());
                let trades = world.below(3);
                let (verdict, lacking) = world.read(&mut credits, trades);
                assert!(is_true(verdict, lacking), "seed {seed}: {verdict:?}, lacking {lacking}");
            }
            let (verdict, lacking) = [(); 5].map(|()| world.read(&mut credits, 0))[4];
            short_worlds += usize::from(lacking > 0);
            let exact =
                if lacking > 0 { Verdict::Short(lacking) } else { Verdict::Backed(world.owed()) };
            assert_eq!(verdict, exact, "seed {seed}");
        }
        assert!(short_worlds > 500, "{short_worlds}");
    }
}
