//! The mint's account, replayed from the reserve's journal.

use std::collections::{BTreeMap, BTreeSet};

use harbormint_ledger::{Credit, Settled};
use harbormint_protocol::{Acceptance, Amount, Payout, Position, RequestId, TransferId};

use crate::{
    Error,
    chain::Chain,
    entry::{Entry, Inflow, Outflow},
};

/// All that has gone in and out. Each amount is below 2^64, so no sum of them overflows.
#[derive(Default)]
pub struct Journal {
    /// Movements read, of any account.
    pub length: u64,
    /// Came in with a claim key.
    pub deposits: u128,
    /// Came in without one, so nobody can claim it.
    pub strays: u128,
    /// Went out on good receipts, in the order of their positions.
    pub payouts: BTreeMap<(Position, RequestId), Payout>,
    /// Went out with no redemption behind it.
    pub unordered: u128,
    /// Is missing from the balance that the reserve signs, with no movement to show for it.
    pub vanished: u128,
    /// Each of the deposits.
    pub deposited: BTreeMap<TransferId, Amount>,
    /// The payouts by id, and also those that are disowned.
    pub paid: BTreeMap<RequestId, Payout>,
    /// Where each deposit is among the movements, counting from 1.
    pub numbers: BTreeMap<TransferId, u64>,
    /// Each of the strays, after its number.
    pub top_ups: Vec<(u64, u128)>,
    pub(crate) chain: Chain,
    /// The payouts whose requests the guardians have found.
    pub(crate) traced: BTreeSet<RequestId>,
    /// Where the receipts of the disowned payouts have put them.
    pub(crate) disowned: BTreeMap<RequestId, Position>,
}

impl Journal {
    /// Adds the next movement, or says why it cannot be that.
    pub fn enter(&mut self, Entry { hash, outflow, inflow }: Entry) -> Result<(), &'static str> {
        match outflow {
            Some(Outflow::Paid(fact, _)) if !self.paid.contains_key(&fact.id) => self.pay(fact),
            Some(Outflow::Paid(_, amount) | Outflow::Unordered(amount)) => {
                self.unordered += u128::from(amount.0);
            }
            None => {}
        }
        match inflow {
            Some(Inflow::Deposit(id, amount)) => {
                if self.deposited.insert(id, amount).is_some() {
                    return Err("a deposit comes twice");
                }
                self.deposits += u128::from(amount.0);
                self.numbers.insert(id, self.length + 1);
            }
            Some(Inflow::Stray(amount)) => {
                self.strays += u128::from(amount.0);
                self.top_ups.push((self.length + 1, amount.0.into()));
            }
            None => {}
        }
        self.length += 1;
        self.chain.push(hash);
        Ok(())
    }

    /// The error for a next movement that has this `flaw`.
    pub fn unsound(&self, flaw: &'static str) -> Error {
        Error::Unsound { number: self.length + 1, flaw }
    }

    /// Counts as unordered what has been paid for positions that the ledger has not reached.
    pub fn disown_payouts_after(&mut self, ledger_end: Position) {
        self.disown_payouts(|position, _| position > ledger_end);
    }

    /// The payouts that have yet to be [placed](Self::place), but for those that stand beyond `end`.
    ///
    /// The disowned are among them, since the ledger may have their requests elsewhere, or by now.
    pub fn untraced_to(&self, end: Position) -> Vec<RequestId> {
        let beyond =
            BTreeSet::from_iter(self.payouts.keys().filter(|it| it.0 > end).map(|it| it.1));
        let is_due = |id: &RequestId| !self.traced.contains(id) && !beyond.contains(id);
        self.paid.keys().copied().filter(is_due).collect()
    }

    /// Puts each payout where the ledger has its redemption, and counts the others as unordered.
    ///
    /// A ledger that has lost a redemption may accept it again elsewhere, and it is not paid twice.
    pub fn place(&mut self, found: &[(RequestId, Option<Position>)]) {
        let ids: BTreeSet<_> = found.iter().map(|(id, _)| *id).collect();
        self.disown_payouts(|_, id| ids.contains(&id));
        for &(id, position) in found {
            if let Some(position) = position {
                self.traced.insert(id);
                self.disowned.remove(&id);
                self.unordered -= u128::from(self.paid[&id].amount.0);
                self.payouts.insert((position, id), self.paid[&id]);
            }
        }
    }

    /// The part of `unordered` that was paid on good receipts, which operators have given up on the way
    /// to a ledger at `position`. That money is gone, but the books are not false for lacking it.
    pub fn written_off(&self, position: Position) -> u128 {
        let lost =
            self.disowned.iter().filter(|it| it.1.accepted_losses() < position.accepted_losses());
        lost.map(|(id, _)| u128::from(self.paid[id].amount.0)).sum()
    }

    /// The furthest position that has been paid for.
    pub fn paid_to(&self) -> Position {
        self.payouts.last_key_value().map(|((position, _), _)| *position).unwrap_or_default()
    }

    /// What has been paid for the positions up to `end`.
    pub fn sum_to(&self, end: Position) -> u128 {
        self.payouts_to(end).filter_map(|it| it.payout).map(|it| u128::from(it.amount.0)).sum()
    }

    /// The chain that a ledger has if those payouts are just the ones that it has settled.
    pub fn chain_to(&self, end: Position) -> Settled {
        self.payouts_to(end).fold(Settled::default(), |chain, it| chain.then(&it))
    }

    /// What the deposits lack of one that the ledger has credited.
    pub fn lacks(&self, (transfer, amount): &Credit) -> u128 {
        amount.0.saturating_sub(self.deposited.get(transfer).map_or(0, |it| it.0)).into()
    }

    /// Notes a payout that was made on a good receipt.
    pub fn pay(&mut self, Acceptance { id, position, payout }: Acceptance) {
        self.paid.extend(payout.map(|it| (id, it)));
        self.payouts.extend(payout.map(|it| ((position, id), it)));
    }

    /// What the account holds.
    pub fn balance(&self) -> u128 {
        let paid = self.sum_to(self.paid_to());
        (self.deposits + self.strays).saturating_sub(paid + self.unordered + self.vanished)
    }

    fn disown_payouts(&mut self, is_foreign: impl Fn(Position, RequestId) -> bool) {
        let foreign = self.payouts.extract_if(.., |&(position, id), _| is_foreign(position, id));
        for ((position, id), payout) in foreign {
            self.unordered += u128::from(payout.amount.0);
            self.disowned.insert(id, position);
        }
    }

    fn payouts_to(&self, end: Position) -> impl Iterator<Item = Acceptance> {
        let payouts = self.payouts.iter().take_while(move |((position, _), _)| *position <= end);
        payouts.map(|(&(position, id), &payout)| Acceptance { id, position, payout: Some(payout) })
    }
}

#[cfg(test)]
mod fuzz {
    use harbormint_checkpoint::Totals;
    use harbormint_crypto::ed25519::SigningKey;
    use harbormint_fuzz::Target;
    use harbormint_protocol::{
        Account, Bulletin, Dealt, Digest, Fact, GuardianId, Header, LedgerHead, Receipt, decode,
        encode,
    };
    use harbormint_reserve::{Movement, Transfer};
    use rand::{SeedableRng, rngs::StdRng};

    use super::*;
    use crate::Reckoning;

    /// A lying reserve and a lying guardian together. The pages' JSON is tried with the reserve.
    #[test]
    fn journals() {
        let Dealt { federation, guardians, reserve, .. } =
            Dealt::new(4, &mut StdRng::seed_from_u64(0), |_| ()).unwrap();
        let (mint, member, position) =
            (federation.id(), SigningKey::from_seed([1; 32]), Position(2));
        let deposit =
            Transfer::deposit(member.public(), federation.account(), Amount(9), member.public());
        let payout = Some(Payout { account: Account([3; 32]), amount: Amount(4) });
        let fact = Acceptance { id: RequestId([4; 32]), position, payout };
        let attest = |guardian: GuardianId| {
            let header = Header { guardian, mark: LedgerHead { position, head: Digest([5; 32]) } };
            let identity = &guardians[guardian.index()].identity;
            Bulletin::sign(identity, mint, header, vec![fact.statement()]).attestation(0)
        };
        let receipt = Receipt::new(fact, federation.guardian_ids().take(3).map(attest).collect());
        let movements = vec![
            Movement::Transfer(deposit.sign(&reserve.public(), &member)),
            Movement::Payout { mint, receipt },
        ];
        let totals = Totals {
            position,
            deposited: 9,
            redeemed: 4,
            fees: 0,
            outstanding: 5,
            closed_keysets: 0,
            credits: 1,
            settled: Settled::default(),
            unpaid: 4,
            oldest_unpaid: payout.map(|payout| (fact.id, position, payout)),
        };

        let audit = |(totals, movements): (Totals, Vec<Movement>)| {
            let mut journal = Journal::default();
            let enter = |movement| {
                Entry::of((&federation, &[]), journal.chain.head(), movement)
                    .and_then(|it| journal.enter(it))
            };
            if movements.iter().try_for_each(enter).is_ok() {
                assert!(
                    journal.deposits <= 9
                        && journal.payouts_to(journal.paid_to()).all(|it| it == fact)
                );
                assert!(journal.payouts.len() <= 1);
                journal.disown_payouts_after(totals.position);
                Reckoning::new(totals, &journal, 0).shortfall();
            }
        };
        let target = Target::new("audited journal", [encode(&(totals, movements))]);
        target.check_every(20).run(|bytes| decode(bytes).ok(), audit);
    }
}
