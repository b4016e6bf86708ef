//! Leaving a lock where its payee's words find it, even if the payee never reaches the mint.
//!
//! The salt of a request ends in a *slot*, which the payee's words can enumerate. The payer's lock takes one of
//! the slot's tags as its second, with a memo from which only the payee gets the root. `docs/payments.md` has the rules.

use std::{array, collections::BTreeSet};

use harbormint_client::Mint;
use harbormint_crypto::ed25519::SigningKey;
use harbormint_protocol::{Inputs, LockedToken, Note, Payee, Position, Root, Salt, Tag};
use harbormint_reserve::{Accounts, Reserve};
use rayon::prelude::*;

use crate::{
    Error, Keys, Kind, Network, Operation, Pointer, Wallet,
    limits::{ABSENT_SLOTS_MIN, BLOCK_COUNTERS, OPEN_SLOTS_MAX, SLOT_TAGS},
    network::at_once,
    operation::InFlight,
    operations::{
        counters::Counters,
        draft::Wanted,
        finish::foreign,
        search::{Past, RebuiltLock},
    },
};

/// The last bytes of a request's salt.
pub type Slot = [u8; 6];

/// Where a device stands among the slots of one block.
#[derive(Clone, Copy, Debug, Default)]
pub(crate) struct Slots {
    pub block: u64,
    /// How many requests it has made.
    pub made: u64,
    /// One more than the highest index for which it has taken a lock.
    pub paid: u64,
}

impl Slots {
    /// The next request's index. Unpaid requests make it go round, so that a restore can cross their gap.
    fn take(&mut self) -> u64 {
        let ahead = self.made.saturating_sub(self.paid);
        self.made = self.paid + ahead + 1;
        self.paid + ahead % OPEN_SLOTS_MAX
    }
}

/// The block of slots that a restore searches once it has found this counter.
pub(crate) fn block_of(counter: u64) -> u64 {
    counter / BLOCK_COUNTERS + 1
}

fn slot_in(Salt(salt): Salt) -> Slot {
    *salt.last_chunk().expect("6 of 16 bytes")
}

impl Wallet {
    /// The salt of a request in person. Its random part sets apart the requests of copies.
    pub(crate) fn next_salt_in_person(&self) -> Result<Salt, Error> {
        let slot = self.store.transact(|| {
            let mut slots = self.slots()?;
            let slot = self.keys.slot(slots.block, slots.take());
            self.store.save_slots(slots)?;
            Ok::<_, Error>(slot)
        })?;
        let salt = [&self.store.host.random::<[u8; 10]>()[..], &slot].concat();
        Ok(Salt(array::from_fn(|at| salt[at])))
    }

    /// Notes that a lock has come for the address with this salt.
    pub(crate) fn pass_slot(&self, salt: Salt) -> Result<(), Error> {
        let slots = self.slots()?;
        let mut open = slots.paid..slots.made.min(slots.paid + OPEN_SLOTS_MAX);
        if let Some(index) = open.find(|it| self.keys.slot(slots.block, *it) == slot_in(salt)) {
            self.store.save_slots(Slots { paid: index + 1, ..slots })?;
        }
        Ok(())
    }

    /// No restore finds a series that has no record, so such a device has block 0.
    fn slots(&self) -> Result<Slots, Error> {
        let block = self.store.count(|it| Counters::last_recorded(*it))?.map_or(0, block_of);
        let stored = self.store.slots()?.filter(|it| it.block == block);
        Ok(stored.unwrap_or(Slots { block, ..Slots::default() }))
    }

    /// The inputs by which a `lock` hands in `notes` under the slot's tag with this index, if it pays a request.
    pub(crate) fn filing(
        &self,
        lock: &Operation,
        (notes, salt): (&[Note], Salt),
        index: u64,
    ) -> Result<Option<Inputs>, Error> {
        let Kind::Lock(payee) = lock.kind else { return Ok(None) };
        let Some(request) = self.request_of(lock.number)? else { return Ok(None) };
        if index == SLOT_TAGS {
            return Ok(Some(Inputs::WithMemo(notes.to_vec(), salt, self.keys.memo(salt, None))));
        }
        let slot = Keys::of_slot(payee.federation, slot_in(payee.salt));
        let memo = slot.memo(salt, Some(self.keys.pointer_for_payee(&request)));
        Ok(Some(Inputs::WithSecondTag(notes.to_vec(), salt, memo, Tag::of(&slot.tag(index)))))
    }

    /// Asks for the same lock under its slot's next tag, and at last under none. Its own tag stays.
    pub(crate) fn refile(&self, lock: &mut Operation, sent: InFlight) -> Result<(), Error> {
        let (Kind::Lock(payee), Inputs::WithSecondTag(notes, salt, _, tag)) =
            (lock.kind, &sent.request.inputs)
        else {
            return Err(foreign());
        };
        let inputs = self.filing(lock, (notes, *salt), slot_key(&payee, *tag)?.0 + 1)?;
        let wanted = Wanted::again(lock.kind, &sent.request.terms);
        self.draft_exactly(lock, sent.place, inputs.ok_or_else(foreign)?, wanted)
    }

    /// The restore that has found all of `token` in a slot.
    pub(crate) fn restore_that_found(
        &self,
        token: &LockedToken,
    ) -> Result<Option<Operation>, Error> {
        let mut found = None;
        for note in token.plain_notes() {
            found =
                self.store.holder(note.serial)?.filter(|op| matches!(op.kind, Kind::Restore(_)));
            if found.is_none() {
                break;
            }
        }
        Ok(found)
    }

    /// The unspent tokens in the slots of block 0 and of the blocks of `past`, which this wallet has not had.
    pub(crate) async fn find_in_slots(
        &self,
        network: &Network<impl Mint, impl Accounts + Reserve>,
        past: &[Past],
    ) -> Result<Vec<LockedToken>, Error> {
        let blocks = past.iter().filter_map(Past::counter).map(block_of).chain([0]);
        let each = BTreeSet::from_iter(blocks).into_iter();
        let roots = at_once(each.map(|block| roots_in(network, &self.keys, block))).await?.concat();
        // Anybody who has seen a request can copy a memo to another of its tags.
        let mut seen = BTreeSet::new();
        let roots = Vec::from_iter(roots.into_iter().filter(|(_, root, _)| seen.insert(root.0)));
        let tags = Vec::from_iter(roots.iter().map(|(_, root, _)| Tag::of(&root.tag_key())));
        let since = roots.iter().map(|(.., position)| *position).max();
        let records = network.find(&tags, since).await?;
        let mut locks = Vec::new();
        for (((payee, root, _), tag), record) in roots.into_iter().zip(tags).zip(records) {
            let Some(record) = record else { continue };
            let (digest, notes) = (record.inputs_digest, record.denominations.clone());
            let largest = root.locked(&payee, digest, record.keyset, notes).pop();
            if let Some(serial) = largest.map(|it| it.serial())
                && !self.store.is_known(serial)?
                // This device still takes that token as a payment, which its payer may have yet to show.
                && !self.store.is_retired_salt(payee.salt)?
            {
                locks.push((serial, Past::payment(payee, tag, record), payee, root));
            }
        }
        let spent = network.spent_of(locks.iter().map(|(serial, ..)| *serial)).await?;
        locks.retain(|(serial, ..)| !spent.contains(serial));
        let each = locks.iter().map(|(_, past, payee, root)| async move {
            match RebuiltLock::from_root(&self.federation, past, *payee, root).await {
                Some(lock) => lock.collect(network).await.map(|(token, _)| Some(token)),
                None => Ok(None),
            }
        });
        Ok(at_once(each).await?.into_iter().flatten().collect())
    }
}

/// The index of `tag` among those of the payee's slot, and its key.
pub(crate) fn slot_key(payee: &Payee, tag: Tag) -> Result<(u64, SigningKey), Error> {
    let slot = Keys::of_slot(payee.federation, slot_in(payee.salt));
    let mut keys = (0..SLOT_TAGS).map(|index| (index, slot.tag(index)));
    keys.find(|(_, key)| Tag::of(key) == tag).ok_or_else(foreign)
}

/// What the memos in a block's slots lead to, and their positions. Any payer can have made one up.
pub(crate) async fn roots_in(
    network: &Network<impl Mint, impl Accounts + Reserve>,
    keys: &Keys,
    block: u64,
) -> Result<Vec<(Payee, Root, Position)>, Error> {
    let federation = network.federation().id();
    let slot_at = |index| Keys::of_slot(federation, keys.slot(block, index));
    let (mut asked, mut end, mut places, mut filled) = (0, ABSENT_SLOTS_MIN, vec![], vec![]);
    while asked < end || !places.is_empty() {
        places.extend((asked..end).map(|index| (index, 0)));
        asked = end;
        let tag_at = |&(index, turn): &(u64, u64)| Tag::of(&slot_at(index).tag(turn));
        let tags: Vec<_> = places.par_iter().map(tag_at).collect();
        let records = network.find(&tags, None).await?;
        for (((index, turn), tag), record) in places.split_off(0).into_iter().zip(tags).zip(records)
        {
            let Some(record) = record else { continue };
            filled.push((index, (tag, record.acceptance.position)));
            places.extend(Some((index, turn + 1)).filter(|_| turn + 1 < SLOT_TAGS));
            end = end.max(index + 1 + ABSENT_SLOTS_MIN);
        }
    }
    let memos = network.memos(&Vec::from_iter(filled.iter().map(|(_, it)| *it))).await?;
    let read = |((index, (_, position)), memo): ((u64, (Tag, Position)), Option<_>)| {
        let pointer: Pointer = slot_at(index).read_memo(memo?)?;
        let Payee { salt, key, .. } = pointer.payee(federation)?;
        Some((keys.payee(salt), Root::agreed(&keys.payee_key(salt), &key), position))
    };
    Ok(filled.into_iter().zip(memos).filter_map(read).collect())
}
