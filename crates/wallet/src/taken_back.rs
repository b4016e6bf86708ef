//! Telling the tokens that a restore elsewhere has taken back from those that their payees had claimed.
//!
//! The mint does not say who spent a note. But the restore's records say how much it took in all, and
//! what that exceeds the balance by was in tokens.

use std::{
    collections::{BTreeMap, BTreeSet},
    ops::RangeInclusive,
};

use harbormint_client::Mint;
use harbormint_protocol::{Amount, Note, NoticeId, Serial, Tag, TrySum};
use harbormint_reserve::{Accounts, Reserve};

use crate::{
    Error, Network, Status, Wallet,
    counters::first_of,
    limits::{ABSENT_TAGS_MIN, SERIES_COUNT, TOKEN_SUMS_MAX},
    store::State,
    wallet::worth,
};

impl Wallet {
    /// Those of the `spent` notes of tokens that the restore with these `notices` has not taken.
    pub(crate) async fn claimed_before_restore(
        &mut self,
        network: &Network<impl Mint, impl Accounts + Reserve>,
        notices: &[NoticeId],
        spent: &BTreeSet<Serial>,
    ) -> Result<BTreeSet<Serial>, Error> {
        // The sum says nothing if the restore may have found notes of which this wallet does not know.
        if spent.is_empty()
            || self.is_copy()?
            || self.store.has_met_other_device()?
            || !self.pending()?.is_empty()
        {
            return Ok(BTreeSet::new());
        }
        let gone = |notes: Vec<Note>| -> Vec<_> {
            notes.into_iter().filter(|note| spent.contains(&note.serial)).collect()
        };
        let mut tokens = Vec::new();
        for payment in self.store.operations(Status::Unclaimed)? {
            tokens.push(gone(self.store.notes_of(payment.number, State::Sent)?));
        }
        tokens.retain(|notes| !notes.is_empty());
        // The restore has shown this tag. If it is used, these files are an image.
        if tokens.is_empty()
            || network.has_record(Tag::of(&self.keys.tag(self.next_counter()?))).await?
        {
            return Ok(BTreeSet::new());
        }
        let Some(taken) = self.taken_by(network, notices).await? else {
            return Ok(BTreeSet::new());
        };
        let balance = worth(&gone(self.store.notes(State::Held)?))?;
        let amounts = tokens.iter().map(|notes| worth(notes)).collect::<Result<Vec<_>, _>>()?;
        let Some(doubted) = may_make_up(balance, &amounts, &taken) else {
            return Ok(BTreeSet::new());
        };
        let claimed = tokens.iter().enumerate().filter(|(index, _)| !doubted.contains(index));
        Ok(claimed.flat_map(|(_, notes)| notes).map(|note| note.serial).collect())
    }

    /// What the requests with these `notices` have handed in, if they are all of one restore.
    ///
    /// The guardians know already that those are this member's, by the notes that they hand in.
    async fn taken_by(
        &mut self,
        network: &Network<impl Mint, impl Accounts + Reserve>,
        notices: &[NoticeId],
    ) -> Result<Option<RangeInclusive<Amount>>, Error> {
        let tag = |counter| Tag::of(&self.keys.tag(counter));
        let has_filed = |tag: &Tag| notices.contains(&tag.notice_id());
        let first = (0..SERIES_COUNT).map(first_of).find(|first| has_filed(&tag(*first)));
        let Some(first) = first else { return Ok(None) };
        let tags: Vec<_> = (first..first + ABSENT_TAGS_MIN).map(tag).filter(has_filed).collect();
        let records: Vec<_> = network.find(&tags, None).await?.into_iter().flatten().collect();
        let mut least = Amount::ZERO;
        for record in &records {
            let notes = record.denominations.iter().map(|it| it.amount());
            let payout = record.acceptance.payout.map(|it| it.amount);
            let fees = self.fee().times(record.denominations.len())?;
            least = notes.chain(payout).chain([fees, least]).try_sum()?;
        }
        // A request may leave the mint up to one fee more.
        let most = least.try_add(self.fee().times(records.len())?)?;
        Ok((records.len() == notices.len()).then_some(least..=most))
    }
}

/// The indexes of those `tokens` that are in any choice of them which brings `balance` to a sum `taken`.
///
/// It is `None` if no choice does, or there are too many to try.
fn may_make_up(
    balance: Amount,
    tokens: &[Amount],
    taken: &RangeInclusive<Amount>,
) -> Option<BTreeSet<usize>> {
    // For each sum, the fewest tokens from the first on among which it can be made.
    let mut made = BTreeMap::from([(balance, 0)]);
    for (index, amount) in tokens.iter().enumerate() {
        let sums = made.keys().filter_map(|sum| sum.try_add(*amount).ok());
        for sum in Vec::from_iter(sums.take_while(|sum| sum <= taken.end())) {
            made.entry(sum).or_insert(index + 1);
        }
        if made.len() > TOKEN_SUMS_MAX {
            return None;
        }
    }
    // Walking back: the sums from which the later tokens lead to one that was taken.
    let mut useful: BTreeSet<_> = made.range(taken.clone()).map(|(sum, _)| *sum).collect();
    let mut doubted = BTreeSet::new();
    for (index, amount) in tokens.iter().enumerate().rev() {
        let before = useful.iter().filter_map(|sum| sum.try_sub(*amount).ok());
        let before =
            Vec::from_iter(before.filter(|sum| made.get(sum).is_some_and(|by| *by <= index)));
        doubted.extend((!before.is_empty()).then_some(index));
        useful.extend(before);
    }
    (!useful.is_empty()).then_some(doubted)
}

#[cfg(test)]
mod tests {
    use proptest::prelude::*;

    use super::*;

    proptest! {
        #[test]
        fn a_token_is_doubted_just_if_some_choice_with_it_fits(
            tokens in prop::collection::vec(1..20u64, 0..8), least in 0..60u64, slack in 0..3u64,
        ) {
            let chosen = |choice: u32| (0..tokens.len()).filter(move |index| choice >> index & 1 == 1);
            let sum = |choice| 5 + chosen(choice).map(|index| tokens[index]).sum::<u64>();
            let fitting = (0..1 << tokens.len()).filter(|it| (least..=least + slack).contains(&sum(*it)));
            let expected = fitting.reduce(|a, b| a | b).map(|all| chosen(all).collect());
            let amounts: Vec<_> = tokens.iter().copied().map(Amount).collect();
            let taken = Amount(least)..=Amount(least + slack);
            prop_assert_eq!(may_make_up(Amount(5), &amounts, &taken), expected);
        }
    }
}
