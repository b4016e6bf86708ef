//! The salts of a shop's requests, which come in *pages* so that a restore can find their tags.
//!
//! Between its cashing and its sweep, a token's money lies under its request's tag, outside the
//! wallet's series. So a pointer in the series must come first. One for each token would cost a busy
//! shop more requests than its counters allow, and one for a page serves all the requests in it.
//! A cheque needs none, since its payer has filed one.

use std::{array, collections::BTreeMap};

use harbormint_client::Mint;
use harbormint_protocol::{Salt, Tag, decode, encode, hash};
use harbormint_reserve::{Accounts, Reserve};
use tokio::sync::MutexGuard;

use crate::{
    Error, Failure, Keys, Network, Pointer, Wallet,
    limits::{
        BUSY_PAGE_REQUESTS, PAGE_LIFE_S, PAGE_REQUESTS_MAX, PAGES_REMEMBERED_MAX,
        SHORT_PAGE_REQUESTS,
    },
};

type Page = [u8; 10];

/// What a running shop remembers. A new process begins a new page, so no two copies share one.
#[derive(Default)]
pub(crate) struct Pages {
    page: Page,
    begun_at_s: u64,
    used: u16,
    /// The page to come and when it was drawn, if its pointer is filed ahead.
    next: Option<(Page, u64)>,
    /// How many requests of each page a pointer in the ledger covers.
    covered: BTreeMap<Page, u16>,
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

    fn place_of(&self, Salt(salt): Salt) -> (Page, u16) {
        let halves = decode(&salt[..12]).expect("that is 12 bytes");
        decode(&encode(&self.permute(halves, (0..4).rev()))).expect("that is 12 bytes")
    }

    /// A Feistel network, so that payers cannot tell which requests share a page, or count them.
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
    /// The salt of a shop's next request.
    ///
    /// A snapshot of a running machine has the page and the random numbers too. So a page lasts only
    /// seconds, and follows from the time as well: two requests with one salt would share one payment.
    pub(crate) fn next_shop_salt(&self) -> Salt {
        let (mut pages, now_s) = (self.pages.lock(), self.store.host.now_s());
        let is_old = |begun_at_s: u64| begun_at_s.abs_diff(now_s) >= PAGE_LIFE_S;
        if is_old(pages.begun_at_s) || !(1..PAGE_REQUESTS_MAX).contains(&pages.used) {
            let next = pages.next.take().filter(|(_, drawn_at_s)| !is_old(*drawn_at_s));
            (pages.page, pages.begun_at_s) = next.unwrap_or_else(|| self.draw_page());
            pages.used = 0;
        }
        pages.used += 1;
        self.keys.salt_in(pages.page, pages.used - 1)
    }

    fn draw_page(&self) -> (Page, u64) {
        let now_s = self.store.host.now_s();
        let draw = hash("harbormint/1/wallet/page", &(self.store.host.random::<Page>(), now_s));
        (array::from_fn(|at| draw.0[at]), now_s)
    }

    /// Files the pointer for a busy shop's next page, so that its tokens need not wait for that.
    ///
    /// It does nothing unless the present page is filling up and has needed a pointer. A shop calls it often.
    pub async fn point_ahead(
        &self,
        network: &Network<impl Mint, impl Accounts + Reserve>,
    ) -> Result<(), Error> {
        let page = {
            let pages = &mut *self.pages.lock();
            let is_busy =
                pages.used >= BUSY_PAGE_REQUESTS && pages.covered.contains_key(&pages.page);
            if !is_busy || pages.next.is_some() {
                return Ok(());
            }
            pages.next.insert(self.draw_page()).0
        };
        let last = self.keys.salt_in(page, PAGE_REQUESTS_MAX - 1);
        self.point_to_page(&network.for_bulk(), last).await.map(drop)
    }

    /// Sees to it that a pointer covers the request with this salt. If the wallet has no note for one,
    /// the caller gets its turn to spend, which keeps other tokens waiting until there is a note.
    pub(crate) async fn point_to_page(
        &self,
        network: &Network<impl Mint, impl Accounts + Reserve>,
        salt: Salt,
    ) -> Result<Option<MutexGuard<'_, ()>>, Error> {
        let (page, index) = self.keys.place_of(salt);
        let is_covered = || self.pages.lock().covered.get(&page).is_some_and(|it| index < *it);
        if is_covered() {
            return Ok(None);
        }
        let turn = self.spending.lock().await;
        if is_covered() {
            return Ok(None);
        }
        // A restore asks about every tag that is covered, and a quiet shop's pages are nearly empty.
        let count =
            if index < SHORT_PAGE_REQUESTS { SHORT_PAGE_REQUESTS } else { PAGE_REQUESTS_MAX };
        let salt = decode(&encode(&(page, count, 0u32))).expect("that is 16 bytes");
        self.finish_change(network).await?;
        loop {
            self.check_ownership(network).await?;
            let Some(change) = self.cheapest_change()? else { return Ok(Some(turn)) };
            match self
                .prepare(network, change, Some(Pointer { salt, ..Pointer::to_tag(Tag([0; 32])) }))
                .await
            {
                Ok(_) => break,
                // A copy has spent that note, or the fee has just changed.
                Err(Error::Preparing(Failure::Spent { .. } | Failure::FeeChanged)) => {}
                // Then the token is paid out or refused.
                Err(Error::Preparing(Failure::Closed(_))) => return Ok(Some(turn)),
                Err(error) => return Err(error),
            }
        }
        let covered = &mut self.pages.lock().covered;
        if covered.len() >= PAGES_REMEMBERED_MAX {
            covered.clear();
        }
        covered.insert(page, count);
        Ok(None)
    }
}
