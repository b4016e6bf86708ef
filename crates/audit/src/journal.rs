//! The mint's account, replayed from the reserve's journal.

use std::collections::{BTreeMap, BTreeSet};

use harbormint_protocol::{Acceptance, Federation, Position, RequestId, TransferId};
use harbormint_reserve::{Accounts, HttpReserve, Movement};

use crate::Error;

/// All that has gone in and out. Each amount is below 2^64, so no sum of them overflows.
#[derive(Default)]
pub struct Journal {
    /// Movements read, of any account.
    pub length: u64,
    /// Came in with a claim key.
    pub deposits: u128,
    /// Came in without one, so nobody can claim it.
    pub strays: u128,
    /// Went out on a receipt for this position.
    pub payouts: Vec<(Position, u128)>,
    /// Went out with no redemption behind it.
    pub unordered: u128,
    /// Is missing from the balance that the reserve signs, with no movement to show for it.
    pub vanished: u128,
    pub deposit_ids: BTreeSet<TransferId>,
    /// What each good receipt says.
    pub paid: BTreeMap<RequestId, Acceptance>,
}

impl Journal {
    /// Reads as far as the journal went when this was called.
    pub async fn read_on(
        &mut self,
        federation: &Federation,
        reserve: &HttpReserve,
    ) -> Result<(), Error> {
        // A page carries no nonce, so it may be a recording. This length cannot be.
        let end = reserve.journal_length().await?;
        self.read_to(end, federation, reserve).await
    }

    /// Reads on to the moment of a fresh balance, and holds that against the movements.
    pub async fn close(
        &mut self,
        federation: &Federation,
        reserve: &HttpReserve,
    ) -> Result<(), Error> {
        let (balance, end) = reserve.current_balance(federation.account()).await?;
        self.read_to(end, federation, reserve).await?;
        self.vanished += self.balance().saturating_sub(balance.0.into());
        Ok(())
    }

    /// Counts as unordered what has been paid for positions that the ledger has not reached.
    pub fn disown_payouts_after(&mut self, ledger_end: Position) {
        let unknown = self.payouts.extract_if(.., |(position, _)| *position > ledger_end);
        self.unordered += unknown.map(|(_, amount)| amount).sum::<u128>();
    }

    /// The furthest position that has been paid for.
    pub fn paid_to(&self) -> Position {
        self.payouts.iter().map(|(position, _)| *position).max().unwrap_or_default()
    }

    /// What the account holds.
    pub fn balance(&self) -> u128 {
        let paid: u128 = self.payouts.iter().map(|(_, amount)| amount).sum();
        (self.deposits + self.strays).saturating_sub(paid + self.unordered + self.vanished)
    }

    async fn read_to(
        &mut self,
        end: u64,
        federation: &Federation,
        reserve: &HttpReserve,
    ) -> Result<(), Error> {
        if end < self.length {
            return Err(self.unsound("it has become shorter"));
        }
        while self.length < end {
            let movements = reserve.journal(self.length).await?.movements;
            if movements.is_empty() {
                return Err(self.unsound("it ends too soon"));
            }
            for (movement, _) in movements.iter().zip(self.length..end) {
                self.post(federation, movement).map_err(|flaw| self.unsound(flaw))?;
                self.length += 1;
            }
        }
        Ok(())
    }

    fn post(&mut self, federation: &Federation, movement: &Movement) -> Result<(), &'static str> {
        let (from, to, amount) = movement.flow().ok_or("a payout names no amount")?;
        let (mint, amount) = (federation.account(), u128::from(amount.0));
        if from == Some(mint) {
            match movement {
                Movement::Payout { receipt, .. }
                    if receipt.verify(federation) && !self.paid.contains_key(&receipt.fact.id) =>
                {
                    self.paid.insert(receipt.fact.id, receipt.fact);
                    self.payouts.push((receipt.fact.position, amount));
                }
                _ => self.unordered += amount,
            }
        }
        if to == mint {
            match movement {
                Movement::Transfer(signed) if signed.transfer.claim.is_some() => {
                    let id = signed.verify(&federation.charter().reserve.identity);
                    if !self.deposit_ids.insert(id.ok_or("a deposit is not signed by its payer")?) {
                        return Err("a deposit comes twice");
                    }
                    self.deposits += amount;
                }
                _ => self.strays += amount,
            }
        }
        Ok(())
    }

    fn unsound(&self, flaw: &'static str) -> Error {
        Error::Unsound { number: self.length + 1, flaw }
    }
}

#[cfg(test)]
mod fuzz {
    use harbormint_crypto::ed25519::SigningKey;
    use harbormint_fuzz::Target;
    use harbormint_guardian::Totals;
    use harbormint_protocol::{
        Account, Amount, Bulletin, Dealt, Digest, Fact, GuardianId, Header, Mark, Payout, Receipt,
        decode, encode,
    };
    use harbormint_reserve::Transfer;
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
            let header = Header { guardian, mark: Mark { position, head: Digest([5; 32]) } };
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
            oldest_unpaid: payout.map(|payout| (fact.id, position, payout)),
        };

        let audit = |(totals, movements): (Totals, Vec<Movement>)| {
            let mut journal = Journal::default();
            if movements.iter().all(|movement| journal.post(&federation, movement).is_ok()) {
                assert!(
                    journal.deposits <= 9 && journal.payouts.iter().all(|it| *it == (position, 4))
                );
                assert!(journal.payouts.len() <= 1);
                journal.disown_payouts_after(totals.position);
                Reckoning::new(totals, &journal).shortfall();
            }
        };
        let target = Target::new("audited journal", [encode(&(totals, movements))]);
        target.check_every(20).run(|bytes| decode(bytes).ok(), audit);
    }
}
