//! The rules for members' transfers and the keeper's adjustments. Each has at most one verdict.

use harbormint_crypto::ed25519::PublicKey;
use harbormint_protocol::{Account, Amount, FederationId, Nonce, TransferId};
use harbormint_reserve::{
    Adjustment, Direction, Holding, Movement, Refusal, Rejection, SignedTransfer, Transfer,
    limits::{FAUCET_AMOUNT_MAX, FAUCET_LOW_AMOUNT_MAX, FAUCET_LOW_SUPPLY, SUPPLY_MAX},
    refusal_id,
    wire::Verdict,
};
use rusqlite::Result;

use crate::book::{Answer, Book};

/// A transfer whose signature is good, with its id.
#[derive(Clone, Copy)]
pub struct Authorized(TransferId, SignedTransfer);

impl Authorized {
    pub fn verify(reserve: &PublicKey, signed: SignedTransfer) -> Result<Self, Rejection> {
        signed.verify(reserve).map(|id| Self(id, signed)).ok_or(Rejection::BadSignature)
    }
}

impl Book {
    /// Gives a transfer its one verdict, or repeats the verdict that it has.
    ///
    /// `has_links` says whether the reserve would know if the payee were a mint that has wound down.
    /// One that is alone never does.
    pub fn transfer(&mut self, signed: SignedTransfer, has_links: bool) -> Answer<Verdict> {
        match Authorized::verify(&self.identity.public(), signed) {
            Ok(authorized) => self.judge_transfer(authorized, has_links),
            Err(rejection) => Ok(Err(rejection)),
        }
    }

    /// The same, for a caller that has spared the book's one thread the signature.
    pub fn judge_transfer(
        &mut self,
        Authorized(id, signed): Authorized,
        has_links: bool,
    ) -> Answer<Verdict> {
        let (transfer, fee) = (signed.transfer, self.terms.transfer_fee);
        let verdict = |refusal| Ok(Ok(Verdict { transfer: id, refusal }));
        if transfer.claim.is_some() && !self.is_mint(transfer.to) {
            return Ok(Err(Rejection::UnknownMint));
        }
        if let Some(recorded) = self.recorded(id)? {
            return Ok(Ok(recorded));
        }
        // The original may have given it another verdict, or paid the money to somebody else.
        if self.tables.is_copy()? {
            return Ok(Err(Rejection::Copy));
        }
        if let Some(refusal) = self.lasting_objection(&transfer)? {
            return verdict(Some(refusal));
        }
        if let Some(payer) = transfer.from {
            if self.is_in_arrears(payer)? {
                return Ok(Err(Rejection::Arrears));
            }
            if !has_links && self.may_have_wound_down(FederationId(transfer.to.0))? {
                return Ok(Err(Rejection::MintUnheard));
            }
            let balance = self.tables.balance(payer)?;
            let is_short = !transfer.amount.try_add(fee).is_ok_and(|cost| cost <= balance);
            // The fee would take the last place before the expiry. It may be dropped, so this
            // refusal needs a record.
            let is_late = fee > Amount::ZERO && transfer.expiry() == Some(self.tables.length() + 1);
            if is_short || is_late {
                let refusal = if is_short { Refusal::InsufficientFunds } else { Refusal::Expired };
                return self.refuse(id, &transfer, refusal);
            }
            if fee > Amount::ZERO {
                let (direction, reference) = (Direction::Debit, Nonce(id.0));
                let fee = Adjustment { account: payer, direction, amount: fee, reference };
                self.make(&Movement::Adjustment(fee))?;
            } else if !self.terms.faucet && !self.rations.admit(&transfer, balance) {
                return Ok(Err(Rejection::Busy));
            }
        } else if !self.faucet_gives(transfer.amount)? {
            return self.refuse(id, &transfer, Refusal::FaucetLimit);
        }
        self.make(&Movement::Transfer(signed))?;
        verdict(None)
    }

    /// The same for an adjustment that the keeper has signed.
    ///
    /// `is_replay` is the keeper's word that the original of this folder has made it. Such a debit is
    /// not refused for lack of funds: it [waits](crate::arrears) for them.
    pub fn adjust(&mut self, adjustment: Adjustment, is_replay: bool) -> Answer<Verdict> {
        let id = adjustment.id(&self.identity.public());
        if let Some(recorded) = self.recorded(id)? {
            return Ok(Ok(recorded));
        }
        let Adjustment { account, direction, amount, .. } = adjustment;
        if self.all_arrears()?.contains(&adjustment) {
            return Ok(Err(Rejection::Undecided));
        }
        // The other entry stays, so this refusal needs no record.
        if self.is_reference_used(&adjustment)? {
            return Ok(Ok(Verdict { transfer: id, refusal: Some(Refusal::ReferenceUsed) }));
        }
        // The original may have made it, or the member may have spent the money there.
        if !self.is_repair(&adjustment, is_replay) && self.tables.is_copy()? {
            return Ok(Err(Rejection::Copy));
        }
        if direction == Direction::Debit && !is_replay && self.is_in_arrears(account)? {
            return Ok(Err(Rejection::Arrears));
        }
        let refusal = match direction {
            _ if amount == Amount::ZERO => Some(Refusal::NoAmount),
            Direction::Credit => (!self.fits(amount, SUPPLY_MAX)?).then_some(Refusal::SupplyLimit),
            Direction::Debit if self.is_mint(account) => Some(Refusal::MintAccount),
            Direction::Debit => {
                let lack = amount.try_sub(self.tables.balance(account)?).unwrap_or_default();
                // One that no credit could cover would wait for ever.
                let may_wait = is_replay && self.fits(lack, SUPPLY_MAX)?;
                (lack > Amount::ZERO && !may_wait).then_some(Refusal::InsufficientFunds)
            }
        };
        match refusal {
            Some(refusal) => self.record_refusal(id, refusal)?,
            None if is_replay && direction == Direction::Debit => self.owe(adjustment)?,
            None if direction == Direction::Debit && !self.may_debit(&adjustment)? => {
                return Ok(Err(Rejection::Unasked));
            }
            None => self.make(&Movement::Adjustment(adjustment))?,
        }
        if refusal.is_none() {
            self.count_cash(&adjustment)?;
        }
        Ok(self.recorded(id)?.ok_or(Rejection::Undecided))
    }

    /// Whether `adjustment` mends a folder that has gone back. Guardians confirm that only afterwards.
    pub fn is_repair(&self, adjustment: &Adjustment, is_replay: bool) -> bool {
        is_replay || adjustment.direction == Direction::Credit && self.is_mint(adjustment.account)
    }

    /// How much of the journal the verdict on `id` rests on. One without a line may rest on all of it.
    pub fn basis_of(&self, id: TransferId) -> Result<u64> {
        let line = self.tables.number(id.0)?.or(self.tables.number(refusal_id(id))?);
        Ok(line.unwrap_or(self.tables.length()))
    }

    /// A member asks for a debit by paying a holding account. The keeper may only undo a mistaken
    /// credit, under its reference, and only until the member has paid from that account.
    fn may_debit(&self, debit: &Adjustment) -> Result<bool> {
        if Holding::of(debit.account).is_some() {
            return Ok(true);
        }
        for entry in self.tables.adjustments_with(debit.reference)? {
            if let Movement::Adjustment(credit) = entry
                && (credit.direction, credit.account) == (Direction::Credit, debit.account)
                && credit.amount >= debit.amount
            {
                let line = self.tables.number(credit.id(&self.identity.public()).0)?;
                return Ok(self.tables.last_transfer(debit.account)? < line);
            }
        }
        Ok(false)
    }

    /// Whether another entry in this direction has the reference of `adjustment`, which is not made.
    fn is_reference_used(&self, adjustment: &Adjustment) -> Result<bool> {
        let mut entries = self.tables.adjustments_with(adjustment.reference)?;
        entries.extend(self.all_arrears()?.into_iter().map(Movement::Adjustment));
        Ok(entries.iter().any(|entry| {
            matches!(entry, Movement::Adjustment(it)
                if it.reference == adjustment.reference && it.direction == adjustment.direction)
        }))
    }

    /// Only a mint that has run can have wound down. A deposit may wait for one that is yet to open.
    fn may_have_wound_down(&self, mint: FederationId) -> Result<bool> {
        Ok(self.is_mint(Account(mint.0)) && self.rows(mint)?.has_opened)
    }

    /// Refuses for a reason that may pass. Without room for a record, the transfer stays undecided.
    fn refuse(&mut self, id: TransferId, transfer: &Transfer, refusal: Refusal) -> Answer<Verdict> {
        if !self.rations.has_refusal(transfer.from)
            || !self.tables.take_room_for_refusal(transfer.from)?
        {
            return Ok(Err(Rejection::Undecided));
        }
        self.rations.take_refusal(transfer.from);
        self.record_refusal(id, refusal)?;
        Ok(Ok(Verdict { transfer: id, refusal: Some(refusal) }))
    }

    fn recorded(&self, id: TransferId) -> Result<Option<Verdict>> {
        let refusal = self.tables.refusal(id.0)?;
        let is_recorded = refusal.is_some() || self.tables.number(id.0)?.is_some();
        Ok(is_recorded.then_some(Verdict { transfer: id, refusal }))
    }

    /// A refusal that needs no record, because no later transfer or payout takes its reason away.
    fn lasting_objection(&self, transfer: &Transfer) -> Result<Option<Refusal>> {
        let Transfer { from, to, amount, claim, .. } = *transfer;
        Ok(if amount == Amount::ZERO {
            Some(Refusal::NoAmount)
        } else if self.is_mint(from.unwrap_or(to)) {
            Some(Refusal::MintAccount)
        } else if self.is_mint(to) && claim.is_none() {
            Some(Refusal::NoClaimKey)
        } else if self.is_winding_down(to) {
            Some(Refusal::WindingDown)
        } else {
            transfer.expiry().filter(|it| *it <= self.tables.length()).map(|_| Refusal::Expired)
        })
    }

    fn faucet_gives(&self, amount: Amount) -> Result<bool> {
        let supply_max =
            if amount > FAUCET_LOW_AMOUNT_MAX { FAUCET_LOW_SUPPLY } else { SUPPLY_MAX };
        Ok(self.terms.faucet && amount <= FAUCET_AMOUNT_MAX && self.fits(amount, supply_max)?)
    }

    fn fits(&self, amount: Amount, supply_max: Amount) -> Result<bool> {
        Ok(self.tables.supply()?.try_add(amount).is_ok_and(|all| all <= supply_max))
    }
}
