//! Reads the reserve's journal, from where an earlier audit has stopped and through calls that fail.

use std::{io, path::Path, pin::pin};

use futures::{StreamExt, stream};
use harbormint_ledger::Credit;
use harbormint_protocol::{Federation, Finding, ReserveCursor};
use harbormint_reserve::{
    Accounts, Board, HttpReserve, Movement, Reserve, Subject, limits::PAGE_MOVEMENTS_MAX,
};
use tokio::time::{Instant, sleep};

use crate::{
    Error,
    entry::Entry,
    journal::Journal,
    limits::{PAGES_AHEAD, RESERVE_OUTAGE_MAX, ROUND_INTERVAL},
    saved::Saved,
};

pub struct Reader<'a> {
    federation: &'a Federation,
    reserve: &'a HttpReserve,
    /// The file to carry on from, until it is opened.
    state: Option<&'a Path>,
    saved: Option<Saved>,
    /// See [`Entry::of`]. It is asked for once a payout does not verify without.
    reverted: Option<Vec<Federation>>,
}

/// Every deposit into the mint's account, credited or not, in the order of their ids.
pub async fn deposits(
    federation: &Federation,
    reserve: &HttpReserve,
) -> Result<Vec<Credit>, Error> {
    let mut journal = Journal::default();
    Reader::new(federation, reserve, None).read_on(&mut journal).await?;
    Ok(Vec::from_iter(journal.deposited))
}

impl<'a> Reader<'a> {
    pub fn new(
        federation: &'a Federation,
        reserve: &'a HttpReserve,
        state: Option<&'a Path>,
    ) -> Self {
        Self { federation, reserve, state, saved: None, reverted: None }
    }

    /// Reads on to the moment of a fresh balance, and holds that against the movements.
    pub async fn read_on(&mut self, journal: &mut Journal) -> Result<(), Error> {
        let (reserve, account) = (self.reserve, self.federation.account());
        if let Some(path) = self.state.take() {
            self.saved = Some(self.resume(path, journal).await?);
        }
        // A page carries no nonce, so it may be a recording. These lengths cannot be. The first
        // has a long journal read before the balance is taken.
        self.read_to(insist(|| reserve.status()).await?.length, journal).await?;
        let (balance, end) = insist(|| reserve.current_balance(account)).await?;
        self.read_to(end, journal).await?;
        journal.vanished += journal.balance().saturating_sub(balance.0.into());
        Ok(())
    }

    /// Fills an empty `journal` from the file, if the reserve signs that its own still begins so.
    async fn resume(&self, path: &Path, journal: &mut Journal) -> Result<Saved, Error> {
        let mut is_sound = true;
        let enter = |entry| is_sound &= journal.enter(entry).is_ok();
        let mut saved = Saved::open(path, self.federation.id(), enter).map_err(Error::State)?;
        let pin = ReserveCursor { generation: None, head: journal.chain.head() };
        let excerpt =
            insist(|| self.reserve.excerpt(pin, Subject::Extension { hashes: 0 })).await?;
        if !is_sound || excerpt.finding == Finding::Diverged {
            *journal = Journal::default();
            saved.clear().map_err(Error::State)?;
        }
        Ok(saved)
    }

    async fn read_to(&mut self, end: u64, journal: &mut Journal) -> Result<(), Error> {
        if end < journal.length {
            return Err(journal.unsound("it has become shorter"));
        }
        let reserve = self.reserve;
        while journal.length < end {
            let starts = stream::iter((journal.length..end).step_by(PAGE_MOVEMENTS_MAX));
            let pages = starts.map(|after| insist(move || reserve.journal(after)));
            let mut pages = pin!(pages.buffered(PAGES_AHEAD));
            // After a page of another length, those that were asked for ahead do not fit.
            while let Some(page) = pages.next().await.transpose()?
                && page.after == journal.length
            {
                if page.movements.is_empty() {
                    return Err(journal.unsound("it ends too soon"));
                }
                let wanted = page.movements.len().min((end - journal.length) as usize);
                self.enter(&page.movements[..wanted], journal).await?;
            }
        }
        Ok(())
    }

    async fn enter(&mut self, movements: &[Movement], journal: &mut Journal) -> Result<(), Error> {
        let (after, mut entries) = (journal.length, Vec::new());
        for movement in movements {
            let (federation, head) = (self.federation, journal.chain.head());
            let mut entry = Entry::of((federation, &[]), head, movement);
            if entry.is_ok_and(|it| !it.is_in_order()) {
                entry = Entry::of((federation, self.reverted().await?), head, movement);
            }
            let entered = entry.and_then(|entry| journal.enter(entry).map(|()| entry));
            entries.push(entered.map_err(|flaw| journal.unsound(flaw))?);
        }
        let saved: io::Result<()> =
            self.saved.iter_mut().try_for_each(|it| it.add(after, &entries));
        saved.map_err(Error::State)
    }

    async fn reverted(&mut self) -> Result<&[Federation], Error> {
        if self.reverted.is_none() {
            let eras = insist(|| self.reserve.minutes()).await?.eras;
            let is_valid = eras.verify(self.federation);
            self.reverted = is_valid.then(|| eras.reverted_rosters(self.federation));
        }
        Ok(self.reverted.as_deref().unwrap_or_default())
    }
}

/// Repeats a call that fails, so that a restart of the reserve does not undo a long reading.
pub async fn insist<T, E, F: Future<Output = Result<T, E>>>(call: impl Fn() -> F) -> Result<T, E> {
    let mut failed_at = None;
    loop {
        match call().await {
            Err(_) if failed_at.get_or_insert_with(Instant::now).elapsed() < RESERVE_OUTAGE_MAX => {
                sleep(ROUND_INTERVAL).await;
            }
            outcome => return outcome,
        }
    }
}
