//! Taking an open token under the tag that its request fixes, so that its payer cannot pay again.
//!
//! A payer who is offline hands over its root with the token. The payee reissues the token under the root's
//! tag, with a counter's tag as the second, where a restore finds the pointer. `docs/payments.md` has the rules.

use borsh::{BorshDeserialize, BorshSerialize};
use harbormint_client::Mint;
use harbormint_protocol::{Amount, Digest, Inputs, Note, Record, Salt, Tag, Token, TokenRoot};
use harbormint_reserve::{Accounts, Reserve};

use crate::{
    Cause, Error, Kind, Network, Operation, Pointer, Status, Wallet,
    operation::Place,
    operations::{
        pointers::pointers_of,
        search::{Past, RebuiltLock},
    },
    store::State,
};

/// The tag that an operation which receives such a token has yet to take.
#[derive(Clone, Copy, BorshSerialize, BorshDeserialize)]
pub(crate) struct Claim {
    pub root: TokenRoot,
    token_id: Digest,
    /// That of its last request's second tag.
    pub counter: u64,
}

impl Claim {
    pub fn tag(&self) -> Tag {
        Tag::of(&self.root.root.tag_key())
    }
}

impl Wallet {
    /// The claim for `token`, if its root names an address of these words and its notes are not ours.
    pub(crate) fn claim_for(&self, token: &Token) -> Result<Option<Claim>, Error> {
        let is_ours = |it: &TokenRoot| self.keys.payee_key(it.salt).public() == it.key;
        let Some(root) = token.root.filter(is_ours) else { return Ok(None) };
        let claim = Claim { root, token_id: token.id(), counter: 0 };
        Ok((!self.has_had(&token.plain_notes())?).then_some(claim))
    }

    /// The inputs by which `operation` hands in `notes` under its request's tag, if it has that to take.
    pub(crate) fn claiming(
        &self,
        operation: &Operation,
        notes: &[Note],
        (counter, salt): (u64, Salt),
    ) -> Result<Option<Inputs>, Error> {
        let claim = self.store.claim(operation.number)?;
        let Some(claim) = claim.filter(|_| operation.receipts.is_empty()) else { return Ok(None) };
        self.store.save_claim(operation.number, &Claim { counter, ..claim })?;
        let mut notes = notes.to_vec();
        notes.sort_unstable_by_key(|note| note.serial);
        let memo = self.keys.memo(salt, Some(self.stamp(&claim)));
        Ok(Some(Inputs::WithSecondTag(notes, salt, memo, Tag::of(&self.keys.tag(counter)))))
    }

    /// The counter that a request of `operation` at this `place` takes, for its tag or its second.
    pub(crate) fn counter_at(
        &self,
        operation: &Operation,
        place: Place,
    ) -> Result<Option<u64>, Error> {
        Ok(match place {
            Place::Series(counter) => Some(counter),
            Place::Fixed => self.store.claim(operation.number)?.map(|claim| claim.counter),
        })
    }

    /// The next step of an `operation` that has a `claim`, and no request in flight.
    pub(crate) async fn step_claim(
        &self,
        network: &Network<impl Mint, impl Accounts + Reserve>,
        operation: &mut Operation,
        claim: Claim,
    ) -> Result<(), Error> {
        let (number, tag) = (operation.number, claim.tag());
        let notes = self.store.notes_of(number, State::Received)?;
        // What is left of a partly spent token still takes the tag, or the request could be paid once more.
        if !operation.receipts.is_empty() || notes.is_empty() {
            return Ok(self.store.remove_claim(number)?);
        }
        let (tags, serials) = ([tag], Vec::from_iter(notes.iter().map(|note| note.serial)));
        let (records, spent) =
            tokio::try_join!(network.find(&tags, None), network.check(&serials))?;
        let mut record = records.into_iter().flatten().next();
        // A copy may have taken the token between the two reads.
        if let (None, Some(at)) = (&record, spent.iter().position(|it| *it))
            && !network.is_free_after(serials[at], tag).await?
        {
            record = Some(network.record(tag).await?);
        }
        if let Some(record) = record {
            return self.meet_taken_tag(network, operation, (claim, &notes), record).await;
        }
        if spent.contains(&true) {
            return self.commit(operation, |op| self.release(op, &Inputs::Notes(notes), &spent));
        }
        self.draft_or_end(operation, &notes)
    }

    /// The request has been paid: by this token, by another, or by a lock from its payer's other device.
    async fn meet_taken_tag(
        &self,
        network: &Network<impl Mint, impl Accounts + Reserve>,
        operation: &mut Operation,
        (claim, notes): (Claim, &[Note]),
        record: Record,
    ) -> Result<(), Error> {
        let (number, tag, payee) =
            (operation.number, claim.tag(), self.keys.payee(claim.root.salt));
        let accepted = vec![(tag, record.acceptance.position)];
        let past = Past::payment(payee, tag, record);
        let pointer = match past.is_claim_by(&self.federation, &self.keys) {
            true => pointers_of(network, &self.keys, accepted).await?[0],
            false => None,
        };
        if pointer.is_some_and(|it| (it.salt, it.key) == (self.stamp(&claim).salt, tag)) {
            return self.commit(operation, |op| {
                self.release(op, &Inputs::Notes(notes.to_vec()), &vec![true; notes.len()])?;
                op.status = Status::Unknown;
                Ok(self.store.remove_claim(number)?)
            });
        }
        let mut lock = None;
        if pointer.is_none_or(|it| it.key != tag) {
            let rebuilt =
                RebuiltLock::from_root(&self.federation, &past, payee, &claim.root.root).await;
            match rebuilt.filter(|_| past.amount().is_ok_and(|it| it >= operation.amount)) {
                Some(rebuilt) => lock = Some(rebuilt.collect(network).await?.0),
                // Whoever saw the root can have filed anything there.
                None => return Ok(self.store.remove_claim(number)?),
            }
        }
        self.commit(operation, |op| {
            self.store.remove_claim(number)?;
            for note in notes {
                self.store.remove_note(note.serial, State::Received)?;
            }
            // The device that made the request may have accepted that lock offline.
            let is_asked_here = self.request_of(number)?.is_some();
            match lock {
                Some(lock) if is_asked_here && !self.has_had(&lock.plain_notes())? => {
                    (op.kind, op.amount, op.lost) = (Kind::Accept, lock.amount()?, Amount::ZERO);
                    self.add_locked_notes(op, &lock)
                }
                _ => {
                    op.status = Status::Failed(Cause::PaidBefore);
                    Ok(())
                }
            }
        })
    }

    fn stamp(&self, claim: &Claim) -> Pointer {
        self.keys.stamp(claim.tag(), claim.token_id)
    }
}
