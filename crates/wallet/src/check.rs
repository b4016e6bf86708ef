//! Asking the mint which notes are spent.
//!
//! The guardians learn that the notes in one question belong together, so each token gets its own.

use harbormint_client::Mint;
use harbormint_protocol::{Amount, LockedToken, Note, Serial, Token};
use harbormint_reserve::{Accounts, Reserve};

use crate::{Error, Kind, Network, Operation, Status, Wallet, store::State, wallet::worth};

impl Wallet {
    /// How much of a genuine token is spent. It takes nothing, so the rest may be spent next.
    pub async fn check_token(
        &mut self,
        network: &Network<impl Mint, impl Accounts + Reserve>,
        token: &Token,
    ) -> Result<Amount, Error> {
        self.verify(token)?;
        Ok(worth(&spent(network, &token.plain_notes()).await?)?)
    }

    /// [`Self::check_token`] for a locked token, whoever its payee.
    pub async fn check_locked(
        &mut self,
        network: &Network<impl Mint, impl Accounts + Reserve>,
        token: &LockedToken,
    ) -> Result<Amount, Error> {
        self.verify_locked(token)?;
        Ok(worth(&spent(network, &token.plain_notes()).await?)?)
    }

    /// Finds the payments of whose tokens more is spent than the last time, by whomever.
    pub async fn check_sent(
        &mut self,
        network: &Network<impl Mint, impl Accounts + Reserve>,
    ) -> Result<Vec<Operation>, Error> {
        let mut claimed = Vec::new();
        for (mut payment, token) in self.unclaimed_locks()? {
            // A payee spends them all at once, and the others would be told from its padding.
            let largest = token.plain_notes().into_iter().max_by_key(|note| note.denomination);
            if !spent(network, largest.as_slice()).await?.is_empty() {
                self.end(&mut payment, Status::Done)?;
                claimed.push(payment);
            }
        }
        for Operation { number, lost, status, .. } in self.store.operations(Status::Unclaimed)? {
            let notes = self.store.notes_of(number, State::Sent)?;
            let gone = spent(network, &notes).await?;
            let payment = self.store.transact(|| {
                self.count_as_paid(&gone)?;
                if gone.len() == notes.len() {
                    self.forget(&notes)?;
                    self.close_payments(Status::Done)?;
                }
                Ok(self.store.operation(number)?)
            })?;
            claimed.extend(payment.filter(|now| (now.lost, now.status) != (lost, status)));
        }
        Ok(claimed)
    }

    /// Whether another device has spent this one's notes, as a restore does. If it has,
    /// [`Self::check_held`] and [`Self::check_sent`] show the mint nothing that a restore has not.
    ///
    /// It asks about one note, the sentinel, and so shows no two notes to be one member's.
    pub async fn is_overtaken(
        &mut self,
        network: &Network<impl Mint, impl Accounts + Reserve>,
    ) -> Result<bool, Error> {
        Ok(network.check(self.sentinel()?.as_slice()).await? == [true])
    }

    /// Drops the spent notes of the balance, and says so in the history. Returns the line for those
    /// that only another device can have spent.
    ///
    /// This lets the guardians link the later spends of all the others.
    pub async fn check_held(
        &mut self,
        network: &Network<impl Mint, impl Accounts + Reserve>,
    ) -> Result<Option<Operation>, Error> {
        let lines = self.drop_spent(network, &self.store.notes(State::Held)?).await?;
        Ok(lines.into_iter().find(|line| line.kind == Kind::Overtaken))
    }

    /// Asks about some notes of the balance, and writes off those that are spent.
    pub(crate) async fn drop_spent(
        &mut self,
        network: &Network<impl Mint, impl Accounts + Reserve>,
        held: &[Note],
    ) -> Result<Vec<Operation>, Error> {
        let gone = spent(network, held).await?;
        self.store.transact(|| self.write_off(&gone))
    }

    /// Drops spent notes of the balance. Returns the new lines of the history, which cover them all.
    pub(crate) fn write_off(&self, gone: &[Note]) -> Result<Vec<Operation>, Error> {
        let (mut exposed, mut own) = (Vec::new(), Vec::new());
        for note in gone {
            if self.store.is_exposed(note.serial)? { exposed.push(*note) } else { own.push(*note) }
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

    /// The oldest note. A restore that found any of the wallet's notes found this one.
    pub(crate) fn sentinel(&self) -> Result<Option<Serial>, Error> {
        Ok(self.store.oldest(State::Held)?)
    }

    pub(crate) fn forget(&self, notes: &[Note]) -> Result<(), Error> {
        Ok(notes.iter().try_for_each(|note| self.store.move_note(note.serial, State::Spent, 0))?)
    }
}

async fn spent(
    network: &Network<impl Mint, impl Accounts + Reserve>,
    notes: &[Note],
) -> Result<Vec<Note>, Error> {
    let serials: Vec<_> = notes.iter().map(|note| note.serial).collect();
    let spent = network.check(&serials).await?;
    Ok(notes.iter().zip(spent).filter(|(_, spent)| *spent).map(|(note, _)| *note).collect())
}
