//! The tags under which a shop reissues tokens, which come in *pages* so that a restore can find them.
//!
//! Between its cashing and its sweep, a token's money lies outside the wallet's series. So a pointer in
//! the series must come first. One for each token would cost a busy shop more requests than its counters
//! allow, and one for a page serves all the tags in it. A cheque needs none: see `operations/sales.rs`.

use std::{array, collections::VecDeque};

use harbormint_client::Mint;
use harbormint_crypto::ed25519::SigningKey;
use harbormint_protocol::{Salt, Tag, decode, encode, hash};
use harbormint_reserve::{Accounts, Reserve};
use tokio::sync::MutexGuard;

use crate::{
    Error, Failure, Keys, Network, Pointer, Wallet,
    limits::{PAGE_REQUESTS_MAX, SHORT_PAGE_REQUESTS},
};

type Page = [u8; 10];

/// What a running shop remembers. A new process begins a new page.
#[derive(Default)]
pub(crate) struct Pages {
    /// The places that a pointer in the ledger covers, and that no request has had.
    free: VecDeque<(Page, u16)>,
    /// How many pointers this process has filed.
    filed: usize,
}

impl Keys {
    /// The tags of the requests that `pointer` covers, if it is one to a page.
    pub fn tags_of_page(&self, Pointer { salt, key, .. }: Pointer) -> Vec<Tag> {
        let (page, count, _): (Page, u16, u32) = decode(&salt.0).expect("that is 16 bytes");
        let count = if key == Tag([0; 32]) { count.min(PAGE_REQUESTS_MAX) } else { 0 };
        (0..count).map(|index| self.payee(self.salt_in(page, index)).tag()).collect()
    }

    fn salt_in(&self, page: Page, index: u16) -> Salt {
        let plain = decode(&encode(&(page, index))).expect("that is 12 bytes");
        let salt = encode(&(self.permute(plain, 0..4), 0u32));
        Salt(array::from_fn(|at| salt[at])).marked()
    }

    /// A Feistel network, so that the salts look random.
    fn permute(&self, mut halves: [[u8; 6]; 2], rounds: impl Iterator<Item = u8>) -> [[u8; 6]; 2] {
        for round in rounds {
            let changed = usize::from(round % 2);
            let pad = self.order_salt_pad(round, halves[1 - changed]);
            halves[changed].iter_mut().zip(pad.iter()).for_each(|(byte, pad)| *byte ^= pad);
        }
        halves
    }
}

impl Wallet {
    /// Files the pointer for a busy shop's next page, so that its tokens need not wait for that.
    ///
    /// It does nothing until half of a long page is used. A shop calls it often.
    pub async fn point_ahead(
        &self,
        network: &Network<impl Mint, impl Accounts + Reserve>,
    ) -> Result<(), Error> {
        let is_due = || {
            let pages = self.pages.lock();
            pages.filed > 1 && pages.free.len() < usize::from(PAGE_REQUESTS_MAX / 2)
        };
        if is_due()
            && let Ok(_turn) = self.spending.try_lock()
            && is_due()
        {
            self.file_page(&network.for_bulk()).await?;
        }
        Ok(())
    }

    /// Signs for an unused tag that a pointer covers. If the wallet has no note for a pointer, the
    /// caller gets its turn to spend instead, which keeps other tokens waiting until there is a note.
    pub(crate) async fn next_in_page(
        &self,
        network: &Network<impl Mint, impl Accounts + Reserve>,
    ) -> Result<Result<SigningKey, MutexGuard<'_, ()>>, Error> {
        let mut turn = None;
        loop {
            let place = self.pages.lock().free.pop_front();
            if let Some((page, index)) = place {
                return Ok(Ok(self.keys.payee_key(self.keys.salt_in(page, index))));
            }
            turn = match turn {
                None => Some(self.spending.lock().await),
                Some(turn) if self.file_page(network).await? => Some(turn),
                Some(turn) => return Ok(Err(turn)),
            };
        }
    }

    /// Gives up the tags that are left. A snapshot of a running machine has them too.
    pub(crate) fn leave_pages(&self) {
        self.pages.lock().free.clear();
    }

    /// Whether the wallet had a note for the pointer. The caller has the turn to spend.
    async fn file_page(
        &self,
        network: &Network<impl Mint, impl Accounts + Reserve>,
    ) -> Result<bool, Error> {
        // A snapshot has the random numbers as well.
        let drawn = (self.store.host.random::<Page>(), self.store.host.now_s());
        let draw = hash("harbormint/1/wallet/page", &drawn);
        let page: Page = array::from_fn(|at| draw.0[at]);
        let is_first = self.pages.lock().filed == 0;
        let count = if is_first { SHORT_PAGE_REQUESTS } else { PAGE_REQUESTS_MAX };
        let salt = decode(&encode(&(page, count, 0u32))).expect("that is 16 bytes");
        self.finish_change(network).await?;
        loop {
            self.check_ownership(network).await?;
            let Some(change) = self.cheapest_change()? else { return Ok(false) };
            match self
                .prepare(network, change, Some(Pointer { salt, ..Pointer::to_tag(Tag([0; 32])) }))
                .await
            {
                Ok(_) => break,
                // A copy has spent that note, or the fee has just changed.
                Err(Error::Preparing(Failure::Spent { .. } | Failure::FeeChanged)) => {}
                // Then the token is paid out or refused.
                Err(Error::Preparing(Failure::Closed(_))) => return Ok(false),
                Err(error) => return Err(error),
            }
        }
        let mut pages = self.pages.lock();
        pages.free.extend((0..count).map(|index| (page, index)));
        pages.filed += 1;
        Ok(true)
    }
}
