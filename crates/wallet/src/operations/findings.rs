//! Keeping a search's answers on disk until it ends.

use std::sync::Arc;

use crate::{Error, Kind, Wallet, network::findings::Findings};

/// Saves what is left when it is dropped, however the search was cut short.
pub(crate) struct Keeper<'a> {
    pub findings: Arc<Findings>,
    wallet: &'a Wallet,
    restore: u64,
    /// A later one may undo any of the answers.
    accepted_losses: u64,
}

impl<'a> Keeper<'a> {
    /// For the `restore` with this number, with all that its earlier tries have read.
    pub fn new(wallet: &'a Wallet, restore: u64) -> Result<Self, Error> {
        let findings = Arc::new(Findings::of(wallet.store.findings()?));
        Ok(Self { findings, wallet, restore, accepted_losses: wallet.store.accepted_losses()? })
    }

    /// Saves the answers as they come. It returns only if that fails.
    pub async fn keep(&self) -> Error {
        loop {
            self.findings.is_due.notified().await;
            if let Err(error) = self.save() {
                return error;
            }
        }
    }

    fn save(&self) -> Result<(), Error> {
        let (store, page) = (&self.wallet.store, self.findings.take_unsaved());
        let is_searching =
            store.operation(self.restore)?.is_some_and(|it| it.kind == Kind::SEARCHING);
        if page.is_empty() || !is_searching {
            return Ok(());
        }
        store.transact(|| Ok(store.add_findings(self.accepted_losses, &page)?))
    }
}

impl Drop for Keeper<'_> {
    fn drop(&mut self) {
        // If this fails, the answers are only asked for again.
        let _ = self.save();
    }
}
