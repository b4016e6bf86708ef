//! Telling the tokens that a restore elsewhere has taken back from those that their payees had claimed.
//!
//! The mint does not say who spent a note, but a record has the digest of its request's inputs. A restore's
//! salt is one of 65,536 that follow from the words. So this device can test a guess of those inputs.

use std::{collections::BTreeSet, ops::RangeInclusive};

use harbormint_client::Mint;
use harbormint_protocol::{Inputs, Note, NoticeId, Record, Serial, Tag};
use harbormint_reserve::{Accounts, Reserve};
use rayon::prelude::*;

use crate::{
    Error, Network, Wallet,
    limits::{CHOICES_MAX, GUESSED_NOTES_MAX, GUESSES_MAX, SERIES_COUNT},
    operations::counters::first_of,
    plan::tally::Tally,
    store::State,
    wallet::worth,
};

impl Wallet {
    /// Those of the `spent` notes of tokens that the restores with these `notices` have surely not taken.
    pub(crate) async fn claimed_by_payees(
        &self,
        network: &Network<impl Mint, impl Accounts + Reserve>,
        notices: &[NoticeId],
        spent: &BTreeSet<Serial>,
    ) -> Result<BTreeSet<Serial>, Error> {
        let (mut numbers, mut tokens, mut claimed) = (BTreeSet::new(), Vec::new(), Vec::new());
        for &serial in spent {
            numbers.extend(self.store.payment(serial)?.map(|payment| payment.number));
        }
        let gone = |mut notes: Vec<Note>| {
            notes.retain(|note| spent.contains(&note.serial));
            notes
        };
        for number in numbers {
            let notes = gone(self.store.notes_of(number, State::Sent)?);
            if self.is_paid_under_tag(network, number).await? {
                claimed.extend(notes);
            } else if !notes.is_empty() {
                tokens.push(notes);
            }
        }
        if let [notice] = notices
            && !tokens.is_empty()
            && let Some(counter) = (0..SERIES_COUNT)
                .map(first_of)
                .find(|first| Tag::of(&self.keys.tag(*first)).notice_id() == *notice)
        {
            let record = network.record(Tag::of(&self.keys.tag(counter))).await?;
            let own = gone(self.store.notes(State::Held)?);
            if let Some(taken) = self.guess_inputs((counter, *notice, &record), &own, &tokens)? {
                let others = tokens.iter().enumerate().filter(|(at, _)| !taken.contains(at));
                claimed.extend(others.flat_map(|(_, notes)| notes));
            }
        }
        Ok(claimed.into_iter().map(|note| note.serial).collect())
    }

    /// Whether the tag of the request that this payment answers shows that its payee has the money.
    async fn is_paid_under_tag(
        &self,
        network: &Network<impl Mint, impl Accounts + Reserve>,
        number: u64,
    ) -> Result<bool, Error> {
        let Some(request) = self.request_of(number)? else { return Ok(false) };
        let (tag, cheque) = (self.tag_of(&request), self.cheque(number)?);
        Ok(match cheque {
            None if request.terms().deliver_to.is_none() => network.has_record(tag).await?,
            // Anybody's payment may be under a shop's tag.
            None => false,
            Some(cheque) => {
                let id = cheque.summary().id(self.federation.id());
                network.find(&[tag], None).await?.iter().flatten().any(|it| it.acceptance.id == id)
            }
        })
    }

    /// The indexes of the `tokens` that a restore's first request has handed in beside the `own` notes.
    fn guess_inputs(
        &self,
        (counter, notice, record): (u64, NoticeId, &Record),
        own: &[Note],
        tokens: &[Vec<Note>],
    ) -> Result<Option<Vec<usize>>, Error> {
        let (fee, outputs) = (self.fee_of(record.keyset), &record.denominations);
        let paid_out = record.acceptance.payout.map(|it| it.amount).unwrap_or_default();
        let least = Tally::from_iter(outputs.iter().copied()).worth()?.try_add(paid_out)?;
        let least = least.try_add(fee.times(outputs.len())?)?;
        let worths = tokens.iter().map(|notes| Ok(worth(notes)?.0));
        let worths = worths.collect::<Result<Vec<_>, Error>>()?;
        let draws = (0..=u16::MAX).into_par_iter();
        let salts: Vec<_> =
            draws.map(|it| self.keys.restore_salt(counter, it.to_le_bytes())).collect();
        let mac = self.keys.notice(notice);
        let is_right = |taken: &Vec<usize>| {
            let mut notes =
                Vec::from_iter(taken.iter().flat_map(|at| &tokens[*at]).chain(own).copied());
            notes.sort_unstable_by_key(|note| note.serial);
            let digest = |salt| Inputs::Restoring(notes.clone(), salt, mac).digest();
            notes.len() <= GUESSED_NOTES_MAX
                && salts.par_iter().any(|salt| digest(*salt) == record.inputs_digest)
        };
        // A request may leave the mint up to one fee more.
        let sums = least.0..=least.try_add(fee.0)?.0;
        Ok(choices(worth(own)?.0, &worths, &sums).take(GUESSES_MAX).find(is_right))
    }
}

/// The sets of `worths` that bring `start` to one of the `sums`, by their indexes, the smallest sets first.
fn choices(
    start: u64,
    worths: &[u64],
    sums: &RangeInclusive<u64>,
) -> impl Iterator<Item = Vec<usize>> {
    let (mut all, mut next) = (vec![(start, Vec::new())], 0);
    while let Some((sum, chosen)) = all.get(next).filter(|_| all.len() < CHOICES_MAX).cloned() {
        let later = worths.iter().enumerate().skip(chosen.last().map_or(0, |last| last + 1));
        let larger =
            later.map(|(at, worth)| (sum.saturating_add(*worth), [&chosen[..], &[at]].concat()));
        all.extend(larger.filter(|(sum, _)| sum <= sums.end()));
        next += 1;
    }
    all.into_iter().filter(|(sum, _)| sums.contains(sum)).map(|(_, chosen)| chosen)
}
