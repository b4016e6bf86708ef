//! Asking the mint which notes are spent.
//!
//! The guardians learn that the notes in one question belong together, so each token gets its own.

use harbormint_client::Mint;
use harbormint_protocol::{Amount, LockedToken, Note, Token};
use harbormint_reserve::{Accounts, Reserve};

use crate::{Error, Network, Operation, Status, Wallet, store::State, wallet::worth};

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

    /// Finds the payments that have been claimed since the last time.
    pub async fn check_sent(
        &mut self,
        network: &Network<impl Mint, impl Accounts + Reserve>,
    ) -> Result<Vec<Operation>, Error> {
        let mut claimed = Vec::new();
        for (mut payment, token) in self.unclaimed_locks()? {
            if spent(network, &token.plain_notes()).await?.len() == token.notes.len() {
                self.end(&mut payment, Status::Done)?;
                claimed.push(payment);
            }
        }
        for Operation { number, .. } in self.store.operations(Status::Unclaimed)? {
            let notes = self.store.notes_of(number, State::Sent)?;
            if spent(network, &notes).await?.len() == notes.len() {
                claimed.extend(self.store.transact(|| {
                    self.forget(&notes)?;
                    self.close_claimed()
                })?);
            }
        }
        Ok(claimed)
    }

    /// Drops the wallet's own notes that a copy of it has spent, and returns their worth.
    ///
    /// This lets the guardians link the later spends of all the others.
    pub async fn check_held(
        &mut self,
        network: &Network<impl Mint, impl Accounts + Reserve>,
    ) -> Result<Amount, Error> {
        let held = self.store.notes(State::Held)?;
        let gone = spent(network, &held).await?;
        self.store.transact(|| self.forget(&gone))?;
        Ok(worth(&gone)?)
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
