//! Reading the list of restore notices, and asking guardians that have come as far as its end.

use std::{
    collections::BTreeSet,
    sync::atomic::{AtomicU64, Ordering::Relaxed},
};

use harbormint_client::{Mint, Notices, Readings};
use harbormint_protocol::{
    Nonce, NoticeId, NoticeMac, NoticePage, Position, Serial, Statement,
    limits::{PAGE_NOTICES, READ_ITEMS_MAX},
};
use harbormint_reserve::{Accounts, Reserve};

use super::{Network, at_once, behind};
use crate::{Error, Miss, limits::QUESTIONS_AT_ONCE_MAX};

impl<M: Mint, R: Accounts + Reserve> Network<M, R> {
    /// The notices from the place `from` on that pass `is_wanted`, with their places, the list's
    /// length, and a position that an honest guardian has reached. If it `may_skip`, it leaves out the
    /// pages between the first and the last.
    pub(crate) async fn notices(
        &self,
        from: u64,
        may_skip: bool,
        is_wanted: impl Fn(NoticeId, NoticeMac) -> bool,
    ) -> Result<(Vec<(u64, NoticeId)>, u64, Position), Error> {
        let (mut wanted, mut next, mut last) = (Vec::new(), page_of(from), page_of(from));
        loop {
            let first = if may_skip { last } else { next };
            let pages = (first.0..=last.0).take(QUESTIONS_AT_ONCE_MAX).map(NoticePage);
            let ask = |page| self.mint.ask(self.timeout, move |mint| self.list(mint, page));
            let answers = at_once(pages.clone().map(ask).collect::<Vec<_>>()).await?;
            for (page, (Notices { on_page, count_min }, readings)) in pages.zip(answers) {
                let new = page.range().zip(&on_page).filter(|(place, _)| *place >= from);
                wanted.extend(
                    new.filter(|(_, it)| is_wanted(it.id, it.mac)).map(|(at, it)| (at, it.id)),
                );
                let end = page.range().start + on_page.len() as u64;
                if on_page.len() < PAGE_NOTICES {
                    let reached = listed_at(&readings, 0).into_iter().nth_back(self.federation.f());
                    return Ok((wanted, end.max(from), reached.unwrap_or(Position(0))));
                }
                (next, last) = (page_of(end), page_of(end.max(count_min)));
            }
        }
    }

    /// Those of `serials` that are spent. The others were unspent when the list had `count` notices.
    pub(crate) async fn spent_after_notices(
        &self,
        serials: &[Serial],
        count: u64,
    ) -> Result<BTreeSet<Serial>, Error> {
        // The lowest position counts, so that a slow guardian need not catch up with a busy mint.
        let lowest = &AtomicU64::new(u64::MAX);
        let ask = |part| {
            self.mint.ask(self.timeout, move |mint| async move {
                let Position(by) = self.listed_by(mint, count).await?;
                self.spent_since(mint, part, Position(lowest.fetch_min(by, Relaxed).min(by))).await
            })
        };
        let parts: Vec<_> = serials.chunks(READ_ITEMS_MAX).map(ask).collect();
        Ok(at_once(parts).await?.into_iter().flatten().collect())
    }

    /// A position by which an honest guardian's list had `count` notices.
    async fn listed_by(&self, mint: &M, count: u64) -> Result<Position, Miss> {
        // The last page takes t answers to settle, so a cheat's false position is not one of only f+1.
        let (_, readings) = self.list(mint, page_of(count)).await?;
        listed_at(&readings, count).get(self.federation.f()).copied().ok_or_else(behind)
    }

    async fn spent_since(
        &self,
        mint: &M,
        serials: &[Serial],
        since: Position,
    ) -> Result<Vec<Serial>, Miss> {
        let nonce = Nonce(rand::random());
        let readings = mint.check(nonce, serials.to_vec()).await?;
        let verdicts = self.believe(mint, readings.spent(&self.federation, nonce, serials)).await?;
        let readings = readings.0.iter().filter_map(|attested| match &attested.statement {
            Statement::Checked(reading) => Some(reading),
            _ => None,
        });
        let mut spent = Vec::new();
        for (&serial, is_spent) in serials.iter().zip(verdicts) {
            if is_spent {
                spent.push(serial);
            } else if !self.is_so_since(readings.clone(), &(serial, false), since) {
                return Err(behind());
            }
        }
        Ok(spent)
    }

    async fn list(&self, mint: &M, page: NoticePage) -> Result<(Notices, Readings), Miss> {
        let nonce = Nonce(rand::random());
        let readings = mint.list(nonce, page).await?;
        Ok((self.believe(mint, readings.notices(&self.federation, nonce, page)).await?, readings))
    }
}

/// The positions of the guardians whose lists have at least `count` notices, lowest first.
fn listed_at(Readings(readings): &Readings, count: u64) -> Vec<Position> {
    let mut positions: Vec<_> = (readings.iter())
        .filter_map(|attested| match &attested.statement {
            Statement::Listed(it) if it.count >= count => Some(it.reading.position),
            _ => None,
        })
        .collect();
    positions.sort_unstable();
    positions
}

fn page_of(place: u64) -> NoticePage {
    NoticePage(u32::try_from(place / PAGE_NOTICES as u64).unwrap_or(u32::MAX))
}
