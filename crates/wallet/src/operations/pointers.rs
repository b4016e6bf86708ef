//! Filing and following the memos that lead a restore to requests outside the series.
//!
//! A payment request or a key fixes the tag of its payment, and no counter gives that tag. So no request goes under
//! a fixed tag until a pointer to it is in the ledger, in the series of whoever can rebuild its outputs.

use std::collections::{BTreeMap, BTreeSet};

use harbormint_client::Mint;
use harbormint_protocol::{Inputs, Memo, Note, Position, Salt, Tag};
use harbormint_reserve::{Accounts, Reserve};

use crate::{
    Error, Keys, Network, Operation, Pointer, Wallet,
    operations::search::Past,
    plan::{Plan, change::fewest, tally::Tally},
    seed::MemoNonce,
};

impl Wallet {
    /// Inputs for [`Self::draft`], which keeps their pointer and draws the rest of their salt.
    pub(crate) fn pointing(&self, notes: &[Note], pointer: Option<Pointer>) -> Inputs {
        let mut salt = Salt([0; 16]);
        salt.0[..8].copy_from_slice(&pointer.map(|it| it.nonce).unwrap_or_default());
        Inputs::WithMemo(notes.to_vec(), salt, self.keys.memo(salt, pointer))
    }

    /// That of the pointer to the request which `lock` pays, if it pays one.
    pub(crate) fn nonce_of(&self, lock: &Operation) -> Result<MemoNonce, Error> {
        let request = self.request_of(lock.number)?;
        Ok(request.map(|it| self.keys.pointer_for(&it).nonce).unwrap_or_default())
    }

    /// The cheapest request that can carry a memo: the smallest note, for the fewest.
    pub(crate) fn cheapest_change(&self) -> Result<Option<Plan>, Error> {
        if self.may_pay().is_err() || self.has_met_closed_keyset()? {
            return Ok(None);
        }
        let keysets = self.sound_keysets()?;
        let smallest = self.store.tally_held(&keysets)?.denominations().next();
        let Some(smallest) = smallest else { return Ok(None) };
        let inputs = self.exact(&keysets, Tally::from_iter([smallest]))?;
        Ok(Some(Plan { inputs, outputs: fewest(smallest.amount(), self.fee()) }))
    }
}

/// What the memo of each request points to that was accepted under these tags, at these positions.
pub(crate) async fn pointers_of(
    network: &Network<impl Mint, impl Accounts + Reserve>,
    keys: &Keys,
    accepted: Vec<(Tag, Position)>,
) -> Result<Vec<Option<Pointer>>, Error> {
    let read =
        |memo: Memo| Some(Pointer { nonce: *memo.0.first_chunk()?, ..keys.read_memo(memo)? });
    Ok(network.memos(&accepted).await?.into_iter().map(|memo| read(memo?)).collect())
}

/// The requests under the fixed tags that `past` points to, but for those that are in it.
pub(crate) async fn follow_pointers(
    network: &Network<impl Mint, impl Accounts + Reserve>,
    keys: &Keys,
    past: &[&Past],
    since: Option<Position>,
) -> Result<Vec<Past>, Error> {
    let mut payees = BTreeMap::new();
    for pointer in past.iter().filter_map(|past| past.pointer) {
        let payee = pointer.payee(network.federation().id());
        let in_person = payee.map(|payee| Tag::of(&keys.root(&payee, pointer.nonce).tag_key()));
        for tag in in_person.into_iter().chain(pointer.tag()).chain(keys.tags_of_page(pointer)) {
            // A member who pays itself points to one tag as both payer and payee.
            payees.entry(tag).or_insert_with(Vec::new).extend(payee.map(|it| (it, pointer)));
        }
    }
    let known = BTreeSet::from_iter(past.iter().map(|past| past.tag));
    let tags = Vec::from_iter(payees.keys().copied().filter(|tag| !known.contains(tag)));
    let records = tags.iter().zip(network.find(&tags, since).await?);
    let records = Vec::from_iter(records.filter_map(|(tag, record)| Some((*tag, record?))));
    let accepted = records.iter().map(|(tag, it)| (*tag, it.acceptance.position)).collect();
    let pointers = pointers_of(network, keys, accepted).await?;
    let mut found = Vec::new();
    for ((tag, record), pointer) in records.into_iter().zip(pointers) {
        found.extend(match payees[&tag].first() {
            Some(&(payee, by)) if pointer.is_none_or(|it| it.key != tag) => {
                Some(Past { pointer: Some(by), ..Past::payment(payee, tag, record) })
            }
            _ => Past::outside(network.federation(), keys, (tag, record), pointer),
        });
    }
    Ok(found)
}
