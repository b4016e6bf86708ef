//! Finds the deposits that the ledger has credited and the reserve's journal lacks.
//!
//! Totals cannot: any deposit that is not claimed yet would stand in for a lost one.

use std::{ops::Range, pin::pin};

use futures::StreamExt;
use harbormint_checkpoint::PAGE_CREDITS_MAX;
use harbormint_ledger::Credit;
use tokio::time::sleep;

use crate::{
    Error, Sources,
    guardians::Answer,
    journal::Journal,
    limits::{ROUND_INTERVAL, ROUNDS_MAX},
};

/// The ledger's list of credited deposits, as far as it has been held against the journal.
#[derive(Default)]
pub struct Credits {
    count: u64,
    missing: Vec<Credit>,
    /// The number in the journal, and the amount, of each of the others.
    found: Vec<(u64, u128)>,
}

impl Credits {
    /// Reads on as far as more than f `answers` go. `journal` has been read since they were given.
    ///
    /// An honest guardian had come so far by then, so a sound journal has all of these deposits. And
    /// more than f honest ones signed each receipt, so liars cannot cut the list short of one.
    pub async fn read_on(
        &mut self,
        sources: &mut impl Sources,
        answers: &[Answer],
        f: usize,
        journal: &Journal,
    ) -> Result<(), Error> {
        let mut counts: Vec<_> = answers.iter().map(|answer| answer.totals.credits).collect();
        counts.sort_unstable();
        let count = counts[counts.len() - 1 - f];
        while self.count < count {
            let end = count.min(self.count + PAGE_CREDITS_MAX);
            let page = agreed(sources, self.count..end, f).await?;
            self.found.extend(page.iter().filter_map(|it| locate(journal, it)));
            self.missing.extend(page.into_iter().filter(|it| journal.lacks(it) > 0));
            self.count = end;
        }
        Ok(())
    }

    /// How many have been read.
    pub fn count(&self) -> u64 {
        self.count
    }

    /// The number and amount of each that `journal` has.
    pub fn found(&self, journal: &Journal) -> impl Iterator<Item = (u64, u128)> {
        self.found.iter().copied().chain(self.missing.iter().filter_map(|it| locate(journal, it)))
    }

    /// What `journal` lacks of them. A transfer that the reserve has forgotten can be made again.
    pub fn lost(&self, journal: &Journal) -> u128 {
        self.missing.iter().map(|it| journal.lacks(it)).sum()
    }
}

fn locate(journal: &Journal, (transfer, amount): &Credit) -> Option<(u64, u128)> {
    Some((*journal.numbers.get(transfer)?, amount.0.into()))
}

/// The first page that more than f guardians have signed, so that no liar can alter or delay it.
async fn agreed(
    sources: &mut impl Sources,
    range: Range<u64>,
    f: usize,
) -> Result<Vec<Credit>, Error> {
    for _ in 0..ROUNDS_MAX {
        let (mut pages, mut heard) = (pin!(sources.credits(range.clone())), Vec::new());
        while let Some(page) = pages.next().await {
            if heard.iter().filter(|it| **it == page).count() == f {
                return Ok(page);
            }
            heard.push(page);
        }
        sleep(ROUND_INTERVAL).await;
    }
    Err(Error::CreditsUnknown(range.end))
}
