//! The tags that a payment's key fixes, and finding there what another device has paid.
//!
//! A key has a sequence of tags, which follows from the words. The ledger accepts one request under each,
//! so it refuses a repeat from any copy. Most keys use only the first. The next one serves a redemption's
//! next part, or a new token after the last was taken back. `docs/payments.md` has the rules.

use std::collections::{BTreeMap, BTreeSet};

use harbormint_client::Mint;
use harbormint_crypto::ed25519::SigningKey;
use harbormint_protocol::{Amount, Payout, Record, Tag};
use harbormint_reserve::{Accounts, Reserve};

use crate::{
    Cause, Destination, Error, Kind, Label, Network, Operation, Pointer, RedeemStep, Status,
    Wallet,
    network::at_once,
    operations::{
        accounts::account_of,
        finish::foreign,
        pointers::pointers_of,
        search::{Collecting, Found, FoundKeyed, Past, Source},
    },
    store::State,
    wallet::worth,
};

/// A key that no payment in the history has used up.
pub(crate) struct FreeKey {
    /// The place in its sequence of the first tag that the wallet has not seen used.
    pub index: u32,
    pub tag: Tag,
    /// The newest operation with this key: a pointer, or a payment that has failed or come back.
    pub last: Option<Operation>,
}

/// What the ledger has of one payment, from the tag at `index` on.
struct Filed {
    index: u32,
    requests: Vec<Past>,
}

impl Wallet {
    /// Adds to the history what other devices on these words have paid or taken back under the keys of `labels`.
    ///
    /// [`Self::pay_once`] and [`Self::pay_many`] do this themselves. Call it to have
    /// [`Self::paid_before`] or a quote count those payments.
    pub async fn recall_payments(
        &self,
        network: &Network<impl Mint, impl Accounts + Reserve>,
        labels: &[&Label],
    ) -> Result<(), Error> {
        let network = &network.paced_with_fallbacks();
        self.recall_returns(network, self.all_standing(labels)?, &[]).await?;
        let mut free = Vec::new();
        for &label in labels {
            if self.standing(label)?.is_none() {
                free.push((label, self.free_key(&label.key)?));
            }
        }
        let tags = Vec::from_iter(free.iter().map(|(_, key)| key.tag));
        let records = network.find(&tags, None).await?;
        let each = free
            .iter()
            .zip(records)
            .map(|((label, key), record)| self.read_payment(network, &label.key, key, record));
        let filed = free.iter().map(|(label, _)| *label).zip(at_once(each).await?);
        let filed = Vec::from_iter(filed.filter(|(_, it)| !it.requests.is_empty()));
        if filed.is_empty() {
            return Ok(());
        }
        // A restore lists tokens, but cannot tell their keys.
        let history = self.store.history(u32::MAX)?;
        let listed =
            history.iter().filter_map(|it| Some((it.receipts.first()?.fact.id, it.number)));
        let listed = BTreeMap::from_iter(listed);
        let number_of = |it: &Filed| listed.get(&it.requests[0].record.acceptance.id).copied();
        let unlisted = filed.iter().map(|(_, it)| it).filter(|it| number_of(it).is_none());
        let unlisted = Vec::from_iter(unlisted.flat_map(|it| &it.requests));
        let serials = BTreeSet::from_iter(unlisted.iter().flat_map(|it| &it.serials).copied());
        let spent = network.spent_of(serials.clone()).await?;
        let unspent = &serials - &spent;
        let collecting = Collecting { federation: &self.federation, keys: &self.keys, paid: &[] };
        let found = collecting.collect_all(network, &unlisted, &unspent).await?;
        if found.len() != unlisted.len() {
            return Err(foreign());
        }
        let mut found = unlisted.into_iter().zip(found);
        self.begin_several(|| {
            for (label, filed) in &filed {
                let number = match number_of(filed) {
                    Some(number) => number,
                    None => self.add_recalled(found.by_ref().take(filed.requests.len()))?,
                };
                self.store.add_label(number, label, filed.index, true)?;
            }
            Ok(())
        })?;
        let recalled = self.all_standing(&Vec::from_iter(filed.iter().map(|(label, _)| *label)))?;
        self.recall_returns(network, recalled, &Vec::from_iter(spent)).await.map(drop)
    }

    fn all_standing(&self, labels: &[&Label]) -> Result<Vec<Operation>, Error> {
        labels.iter().filter_map(|label| self.standing(label).transpose()).collect()
    }

    /// Whether another device has made the payment with this number, at a time that the ledger does not tell.
    pub fn is_recalled(&self, number: u64) -> Result<bool, Error> {
        Ok(self.store.is_recalled(number)?)
    }

    /// Where `key` stands. No payment that stands may have it.
    pub(crate) fn free_key(&self, key: &str) -> Result<FreeKey, Error> {
        let (last, mut index) = (self.store.labelled(key)?, 0);
        if let Some(last) = &last {
            let used = if last.recipient().is_some() { last.receipts.len() } else { 0 };
            index = self.store.key_of(last.number)?.ok_or_else(foreign)?.1 + used as u32;
        }
        Ok(FreeKey { index, tag: Tag::of(&self.keys.key_tag(key, index)), last })
    }

    /// Signs for the tag of the next request of `payment`, if that has a key.
    pub(crate) fn key_tag(&self, payment: &Operation) -> Result<Option<SigningKey>, Error> {
        let (key, parts) = (self.store.key_of(payment.number)?, payment.receipts.len() as u32);
        Ok(key.map(|(key, first)| self.keys.key_tag(&key, first + parts)))
    }

    /// What the memo of that request holds, by which any device can rebuild the payment.
    pub(crate) fn key_memo(&self, payment: &Operation) -> Result<Option<Pointer>, Error> {
        Ok(self.key_tag(payment)?.map(|key| match payment.kind {
            Kind::Lock(payee) => Pointer::to_payee(&payee),
            _ => Pointer::of_payment(payment.amount, Tag::of(&key)),
        }))
    }

    /// The last payment under a key's tags. `record` is what a read has found under its `free` one.
    async fn read_payment(
        &self,
        network: &Network<impl Mint, impl Accounts + Reserve>,
        key: &str,
        free: &FreeKey,
        mut record: Option<Record>,
    ) -> Result<Filed, Error> {
        // The mint has refused a request for that tag, so the read came from guardians that are behind.
        let is_taken = |it: &Operation| it.status == Status::Failed(Cause::PaidBefore);
        if record.is_none() && free.last.as_ref().is_some_and(is_taken) {
            record = Some(network.record(free.tag).await?);
        }
        let (mut filed, mut tag) = (Filed { index: free.index, requests: Vec::new() }, free.tag);
        while let Some(found) = record {
            let memo = pointers_of(network, &self.keys, vec![(tag, found.acceptance.position)]);
            let memo = memo.await?[0];
            if let Some(mark) = memo.and_then(|it| self.keys.mark_in(tag, it)) {
                return Err(Error::KeyClosed(mark));
            }
            let past = Past::outside(&self.federation, &self.keys, (tag, found), memo);
            let past = past.ok_or_else(foreign)?;
            // A token is followed by another payment only if it was taken back.
            if filed.requests.pop_if(|it| it.record.acceptance.payout.is_none()).is_some() {
                filed.index += 1;
            }
            let is_lock = matches!(past.source, Source::Payment(_));
            filed.requests.push(past);
            if is_lock {
                break;
            }
            tag = Tag::of(&self.keys.key_tag(key, filed.index + filed.requests.len() as u32));
            record = network.find(&[tag], None).await?.pop().flatten();
        }
        Ok(filed)
    }

    /// Lists a payment that has these requests, and returns its number.
    fn add_recalled<'a>(
        &self,
        requests: impl Iterator<Item = (&'a Past, Found)>,
    ) -> Result<u64, Error> {
        let mut redemption: Option<Operation> = None;
        for (past, found) in requests {
            let Record { acceptance, inputs_digest, .. } = past.record;
            let (Payout { account, .. }, part) = match (acceptance.payout, found) {
                (_, Found::Locked(lock)) => return Ok(self.add_lock(lock)?.number),
                (None, Found::Keyed(token)) => return self.add_keyed_token(token),
                (Some(payout), Found::Keyed(part)) => (payout, part),
                _ => return Err(foreign()),
            };
            self.note_payout(inputs_digest, acceptance.payout)?;
            let is_own = account == account_of(&self.keys.payout(inputs_digest));
            let to = if is_own { Destination::Own } else { Destination::Account(account) };
            let add =
                || self.add_found_payment(Kind::Redeem(to, RedeemStep::Delivering), part.amount);
            let mut whole = redemption.map_or_else(add, Ok)?;
            whole.receipts.push(part.receipt);
            redemption = Some(whole);
        }
        let mut redemption = redemption.ok_or_else(foreign)?;
        // The device that has begun it may yet make the other parts.
        if redemption.paid_out() < redemption.amount {
            redemption.status = Status::Unknown;
        }
        self.store.save(&redemption)?;
        Ok(redemption.number)
    }

    /// Lists a token for the bearer, and returns its number.
    pub(crate) fn add_keyed_token(&self, found: FoundKeyed) -> Result<u64, Error> {
        let FoundKeyed { amount, fee, notes, receipt } = found;
        let payment = self.add(Kind::Send, amount, |payment| {
            for owned in &notes {
                self.store.add_note(owned, State::Sent, payment.number)?;
            }
            let notes = Vec::from_iter(notes.iter().map(|owned| owned.note));
            (payment.fee, payment.receipts) = (fee, vec![receipt]);
            payment.found = Some(Amount::ZERO);
            payment.lost = amount.try_sub(worth(&notes)?)?;
            if worth(&notes)? == Amount::ZERO {
                payment.status = Status::Spent;
            }
            self.hand_out(payment.number, &notes)
        });
        Ok(payment?.number)
    }
}
