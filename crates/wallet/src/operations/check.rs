//! Asking the mint which notes are spent.
//!
//! Whoever hears the question can tie its notes to the asker, and to the requests that spend them.
//! So each of these is asked only at the member's wish.

use std::collections::{BTreeMap, BTreeSet};

use harbormint_client::Mint;
use harbormint_protocol::{Amount, LockedToken, Note, Serial};
use harbormint_reserve::{Accounts, Reserve};

use crate::{
    AnyToken, Error, Kind, Network, Operation, Status, Wallet,
    ownership::Event,
    store::{Exposure, State},
    wallet::worth,
};

impl Wallet {
    /// How much of a genuine token is spent. It takes nothing, so the rest may be spent next.
    ///
    /// If the token is a payment of this wallet's, that is brought up to date.
    pub async fn check_token(
        &mut self,
        network: &Network<impl Mint, impl Accounts + Reserve>,
        token: &AnyToken,
    ) -> Result<Amount, Error> {
        match token {
            AnyToken::Open(token) => self.verify(token)?,
            AnyToken::Locked(token) => self.verify_locked(token)?,
        };
        let mut notes = token.plain_notes();
        let spent = network.for_questions().spent_of(notes.iter().map(|it| it.serial)).await?;
        self.recall_returns_of(&network.for_questions(), &spent).await?;
        self.store.transact(|| self.update_payments(&spent, Status::Spent))?;
        notes.retain(|note| spent.contains(&note.serial));
        Ok(worth(&notes)?)
    }

    /// Asks whether the payment with this number is claimed, and returns it as it then stands.
    pub async fn check_payment(
        &mut self,
        network: &Network<impl Mint, impl Accounts + Reserve>,
        number: u64,
    ) -> Result<Operation, Error> {
        let payment = || {
            let is_payment = |op: &Operation| matches!(op.kind, Kind::Send | Kind::Lock(_));
            self.store.operation(number)?.filter(is_payment).ok_or(Error::NoToken(number))
        };
        if payment()?.status == Status::Unclaimed {
            let serials: Vec<_> = match self.store.locked_token(number)? {
                Some(token) => telltale(&token).into_iter().collect(),
                None => {
                    self.store.notes_of(number, State::Sent)?.iter().map(|n| n.serial).collect()
                }
            };
            let spent = network.for_questions().spent_of(serials).await?;
            self.recall_returns_of(&network.for_questions(), &spent).await?;
            self.store.transact(|| self.update_payments(&spent, Status::Spent))?;
        }
        self.prove_cheque(network, number).await?;
        payment()
    }

    /// Asks about the whole balance and every unclaimed payment, as after an exact copy was used.
    /// Returns the operations that it has added or changed.
    ///
    /// This lets the guardians link all those payments, and the wallet's next ones.
    pub async fn check_all(
        &mut self,
        network: &Network<impl Mint, impl Accounts + Reserve>,
    ) -> Result<Vec<Operation>, Error> {
        let mut serials = self.notes_at_risk()?;
        serials.extend(self.store.unclaimed_telltales()?);
        let spent = network.paced().spent_of(serials).await?;
        let returned = self.recall_returns_of(&network.for_questions(), &spent).await?;
        Ok([returned, self.store.transact(|| self.drop_all(&spent, Status::Spent))?].concat())
    }

    /// Takes `spent` notes out of the balance and of unclaimed payments. All of the balance was asked about.
    pub(crate) fn drop_all(
        &self,
        spent: &BTreeSet<Serial>,
        tokens_end_as: Status,
    ) -> Result<Vec<Operation>, Error> {
        let mut gone = self.store.notes(State::Held)?;
        gone.retain(|note| spent.contains(&note.serial));
        let changed = [self.write_off(&gone)?, self.update_payments(spent, tokens_end_as)?];
        self.observe(Event::Checked)?;
        Ok(changed.concat())
    }

    /// Drops spent notes of the balance. Returns the new lines of the history, which cover them all.
    pub(crate) fn write_off(&self, gone: &[Note]) -> Result<Vec<Operation>, Error> {
        let (mut exposed, mut own) = (Vec::new(), Vec::new());
        for note in gone {
            match self.store.exposure(note.serial)? {
                Exposure::Token => exposed.push(*note),
                _ => own.push(*note),
            }
        }
        if !own.is_empty() {
            self.observe(Event::Refused)?;
        }
        self.forget(gone)?;
        self.count_as_paid(gone)?;
        let mut lines = Vec::new();
        for (kind, notes) in [(Kind::Gone, exposed), (Kind::Overtaken, own)] {
            if !notes.is_empty() {
                let mut line = self.store.add_operation(kind, worth(&notes)?)?;
                self.end(&mut line, Status::Done)?;
                lines.push(line);
            }
        }
        Ok(lines)
    }

    /// Returns the unclaimed payments of which more is `spent` than was known.
    pub(crate) fn update_payments(
        &self,
        spent: &BTreeSet<Serial>,
        tokens_end_as: Status,
    ) -> Result<Vec<Operation>, Error> {
        let (mut touched, mut changed) = (BTreeMap::new(), Vec::new());
        for &serial in spent {
            touched
                .extend(self.store.unclaimed_with(serial)?.into_iter().map(|it| (it.number, it)));
        }
        for before in touched.into_values() {
            let after = self.update_payment(before.number, spent, tokens_end_as)?;
            changed.extend(after.filter(|it| (it.lost, it.status) != (before.lost, before.status)));
        }
        Ok(changed)
    }

    /// Returns the unclaimed payment with this number, as it stands once `spent` is counted.
    pub(crate) fn update_payment(
        &self,
        number: u64,
        spent: &BTreeSet<Serial>,
        tokens_end_as: Status,
    ) -> Result<Option<Operation>, Error> {
        let notes = self.store.notes_of(number, State::Sent)?;
        let gone: Vec<_> = notes.iter().filter(|n| spent.contains(&n.serial)).copied().collect();
        // A restore cannot have taken a token that was seen spent before it.
        let is_overtaken =
            tokens_end_as == Status::Overtaken && self.kept_for_shop(number)?.is_none();
        self.count_as_paid(&gone)?;
        let Some(mut payment) = self.store.operation(number)? else { return Ok(None) };
        if let Some(token) = self.store.locked_token(number)? {
            if telltale(&token).is_some_and(|serial| spent.contains(&serial)) {
                self.end(&mut payment, Status::Done)?;
            }
        } else if payment.lost == payment.amount && (is_overtaken || !self.awaits_shop(number)?) {
            self.forget(&notes)?;
            self.end(&mut payment, tokens_end_as)?;
        }
        Ok(Some(payment))
    }

    pub(crate) fn forget(&self, notes: &[Note]) -> Result<(), Error> {
        Ok(notes.iter().try_for_each(|note| self.store.move_note(note.serial, State::Spent, 0))?)
    }
}

/// The largest note. A payee spends all at once, and to name the others would tell them from its padding.
pub(crate) fn telltale(token: &LockedToken) -> Option<Serial> {
    let largest = token.notes.iter().max_by_key(|note| note.lock.denomination)?;
    Some(token.payee.serial(&largest.lock))
}
