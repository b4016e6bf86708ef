//! The rules for members' transfers and the keeper's adjustments. Each has at most one verdict.

use harbormint_protocol::{Amount, FederationId, Nonce, TransferId};
use harbormint_reserve::{
    Adjustment, Direction, Movement, Refusal, Rejection, SignedTransfer, Transfer,
    limits::{FAUCET_AMOUNT_MAX, FAUCET_LOW_AMOUNT_MAX, FAUCET_LOW_SUPPLY, SUPPLY_MAX},
    wire::{Signed, Verdict},
};
use rusqlite::Result;

use crate::{
    book::{Answer, Book},
    hearing::Heard,
};

impl Book {
    /// Gives a transfer its one verdict, or repeats the verdict that it has.
    pub fn transfer(&mut self, signed: SignedTransfer, heard: Heard) -> Answer<Verdict> {
        let Some(id) = signed.verify(&self.identity.public()) else {
            return Ok(Err(Rejection::BadSignature));
        };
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
            if self.is_in_arrears()? {
                return Ok(Err(Rejection::Arrears));
            }
            let may_have_ended =
                !heard.has_links && self.expects_to_hear(FederationId(transfer.to.0))?;
            if may_have_ended || self.may_be_old(heard)? {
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
            }
        } else if !self.faucet_gives(transfer.amount)? {
            return self.refuse(id, &transfer, Refusal::FaucetLimit);
        }
        self.make(&Movement::Transfer(signed))?;
        verdict(None)
    }

    /// The same for an adjustment, which only the keeper can sign.
    ///
    /// `is_replay` is the keeper's word that the original of this folder has made it. Such a debit is
    /// not refused for lack of funds: it [waits](crate::arrears) for them.
    pub fn adjust(
        &mut self,
        signed: Signed<Adjustment>,
        is_replay: bool,
        heard: Heard,
    ) -> Answer<Verdict> {
        let Some(adjustment) = signed.open(&self.identity.public()) else {
            return Ok(Err(Rejection::BadSignature));
        };
        let id = adjustment.id(&self.identity.public());
        if let Some(recorded) = self.recorded(id)? {
            return Ok(Ok(recorded));
        }
        let Adjustment { account, direction, amount, .. } = adjustment;
        if !is_replay && self.arrears(account)?.contains(&adjustment) {
            return Ok(Err(Rejection::NoFunds));
        }
        // The member may have spent the money at the original, and would now be handed it again.
        if direction == Direction::Debit && !is_replay {
            if self.tables.is_copy()? {
                return Ok(Err(Rejection::Copy));
            } else if self.is_in_arrears()? {
                return Ok(Err(Rejection::Arrears));
            } else if self.may_be_old(heard)? {
                return Ok(Err(Rejection::MintUnheard));
            }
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
            Some(refusal) => self.tables.add_refusal(id.0, refusal)?,
            None if is_replay && direction == Direction::Debit => self.owe(adjustment)?,
            None => self.make(&Movement::Adjustment(adjustment))?,
        }
        Ok(Ok(Verdict { transfer: id, refusal }))
    }

    /// Whether neither guardians nor the keeper have said since the start that this folder is the newest.
    fn may_be_old(&self, heard: Heard) -> Result<bool> {
        Ok(!heard.has_pin && !self.tables.is_excused()?)
    }

    /// Refuses for a reason that may pass. Without room for a record, a payer gets no verdict.
    fn refuse(&self, id: TransferId, transfer: &Transfer, refusal: Refusal) -> Answer<Verdict> {
        let Some(room) = self.tables.room_for_refusal(transfer.from)? else {
            // No money will come to end a wallet's wait for the faucet, and only play money is at stake.
            let verdict = Verdict { transfer: id, refusal: Some(refusal) };
            return Ok(transfer.from.map_or(Ok(verdict), |_| Err(Rejection::NoFunds)));
        };
        self.tables.add_refusal(id.0, refusal)?;
        self.tables.charge_refusal(room, id.0, transfer.expiry())?;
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
