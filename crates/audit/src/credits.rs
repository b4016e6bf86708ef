//! Finds the deposits that the ledger has credited and the reserve's journal lacks.
//!
//! Totals cannot: any deposit that is not claimed yet would stand in for a lost one.

use std::collections::BTreeMap;

use harbormint_checkpoint::PAGE_CREDITS_MAX;
use harbormint_ledger::Credit;
use harbormint_protocol::GuardianId;

use crate::{Error, Sources, guardians::Answer, journal::Journal, pages};

/// The ledger's list of credited deposits, as far as it has been held against the journal.
#[derive(Default)]
pub struct Credits {
    count: u64,
    missing: Vec<Credit>,
    /// The number in the journal, and the amount, of each of the others.
    found: Vec<(u64, u128)>,
    /// The shortest list that each guardian has reported during this audit.
    reported: BTreeMap<GuardianId, u64>,
}

impl Credits {
    /// Reads on as far as more than f `answers` go. `journal` has been read since they were given.
    ///
    /// An honest guardian had come so far by then, so a sound journal has all of these deposits.
    pub async fn read_on(
        &mut self,
        sources: &mut impl Sources,
        answers: &[Answer],
        f: usize,
        journal: &Journal,
    ) -> Result<(), Error> {
        for Answer { guardian, totals, .. } in answers {
            let shortest = self.reported.entry(*guardian).or_insert(totals.credits);
            *shortest = totals.credits.min(*shortest);
        }
        let count = pages::reached(answers, f, |totals| totals.credits);
        while self.count < count {
            let end = count.min(self.count + PAGE_CREDITS_MAX);
            let ask = async || pages::agreed(sources.credits(self.count..end), f).await;
            let page = pages::retry(ask).await.ok_or(Error::CreditsUnknown(end))?;
            self.found.extend(page.iter().filter_map(|it| locate(journal, it)));
            self.missing.extend(page.into_iter().filter(|it| journal.lacks(it) > 0));
            self.count = end;
        }
        Ok(())
    }

    /// Whether they include every deposit with a receipt from before the audit.
    ///
    /// That is so once the lists of `t` guardians have been read, since an honest one of any t signed it.
    pub fn is_whole(&self, t: usize) -> bool {
        self.reported.values().filter(|it| **it <= self.count).count() >= t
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
