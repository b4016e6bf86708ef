//! Taking an open token under the tag that its request fixes, so that its payer cannot pay again.
//!
//! A payer who is offline hands over its root with the token. The payee then files a pointer with a note
//! of its own, and reissues the token under the root's tag. A payee with no note reissues the token in
//! its series, which is the pointer, and takes the tag afterwards. `docs/payments.md` has the rules.

use borsh::{BorshDeserialize, BorshSerialize};
use harbormint_client::Mint;
use harbormint_protocol::{Amount, Digest, Inputs, Note, Record, Salt, Tag, Token, TokenRoot};
use harbormint_reserve::{Accounts, Reserve};

use crate::{
    Cause, Error, Kind, Network, Operation, Pointer, Status, Wallet,
    draft::Wanted,
    finish::outcomes,
    operation::Place,
    plan::{Plan, restock},
    pointers::pointers_of,
    search::{Past, RebuiltLock},
    store::State,
    wallet::worth,
};

/// What an operation that receives such a token has yet to do about the tag.
#[derive(Clone, Copy, BorshSerialize, BorshDeserialize)]
pub(crate) struct Claim {
    pub root: TokenRoot,
    token_id: Digest,
    /// What the member was quoted for the request that hands in a note of its own.
    fee_max: Amount,
    /// The number of the change that makes that request.
    pub change: Option<u64>,
    /// The token is reissued in the series, and the change takes the tag.
    is_in_series: bool,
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
        if self.has_had(&token.plain_notes())? {
            return Ok(None);
        }
        let fee_max = match self.cheapest_change()? {
            Some((_, fee)) => fee,
            None => {
                let held = self.store.tally(State::Held)?;
                let bought = restock(token.amount()?, &held, self.fee()).into_iter();
                let bought = bought.min_by_key(|it| self.rank(*it));
                self.fee_for_fewest(bought.map_or(Amount::ZERO, |it| it.amount()))?
            }
        };
        Ok(Some(Claim { root, token_id: token.id(), fee_max, change: None, is_in_series: false }))
    }

    /// What taking the tag adds to the fee for `token`.
    pub(crate) fn quote_claim(&self, token: &Token) -> Result<Amount, Error> {
        Ok(self.claim_for(token)?.map_or(Amount::ZERO, |claim| claim.fee_max))
    }

    /// Whether the next request of `operation` goes under a fixed tag, and the stamp for its memo.
    pub(crate) fn stamp_for(
        &self,
        operation: &Operation,
    ) -> Result<Option<(bool, Pointer)>, Error> {
        if operation.kind != Kind::Receive || !operation.receipts.is_empty() {
            return Ok(None);
        }
        Ok(self.store.claim(operation.number)?.map(|it| (!it.is_in_series, self.stamp(&it))))
    }

    /// The next step of an `operation` that has a `claim`, and no request in flight.
    pub(crate) async fn step_claim(
        &self,
        network: &Network<impl Mint, impl Accounts + Reserve>,
        operation: &mut Operation,
        mut claim: Claim,
    ) -> Result<(), Error> {
        let (number, tag) = (operation.number, claim.tag());
        let notes = self.store.notes_of(number, State::Received)?;
        if !operation.receipts.is_empty() || operation.lost > Amount::ZERO {
            if claim.is_in_series && !operation.receipts.is_empty() {
                self.make_claims_change(network, number, &mut claim).await?;
            }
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
        if !claim.is_in_series && !self.make_claims_change(network, number, &mut claim).await? {
            self.store.save_claim(number, &Claim { change: None, is_in_series: true, ..claim })?;
        }
        self.draft_or_end(operation, &notes)
    }

    /// Files the pointer, or takes the tag of a token that is reissued. Returns whether the mint accepts that.
    async fn make_claims_change(
        &self,
        network: &Network<impl Mint, impl Accounts + Reserve>,
        number: u64,
        claim: &mut Claim,
    ) -> Result<bool, Error> {
        let begun = claim.change.map(|change| self.store.operation(change)).transpose()?.flatten();
        // No other device has the notes that the token has just bought.
        let cheapest = match claim.is_in_series {
            true => self.change_of_smallest(self.store.notes_of(number, State::Held)?)?,
            false => self.cheapest_change()?,
        };
        let mut change = match (begun, cheapest) {
            (Some(change), _) => change,
            // The token's own request can stand in for a pointer, but nothing can for the claim.
            (None, Some((plan, fee))) if claim.is_in_series || fee <= claim.fee_max => {
                self.begin_several(|| self.add_claims_change(number, claim, plan))?
            }
            (None, _) => return Ok(false),
        };
        while !change.in_flight.is_empty() {
            let outcomes = outcomes(network, &change).await?;
            self.apply(&mut change, outcomes)?;
        }
        // A pointer that an accepted loss may have taken leads no restore to the tag.
        change.receipts.first().map_or(Ok(false), |receipt| Ok(!self.is_before_loss(receipt)?))
    }

    fn add_claims_change(
        &self,
        number: u64,
        claim: &mut Claim,
        Plan { inputs, outputs }: Plan,
    ) -> Result<Operation, Error> {
        self.add(Kind::Change, worth(&inputs)?, |change| {
            claim.change = Some(change.number);
            self.store.save_claim(number, claim)?;
            let (salt, wanted) = (Salt(self.store.host.random()), Wanted::notes(outputs));
            if claim.is_in_series {
                let inputs = self.set_aside(change, &inputs, Some(self.stamp(claim)))?;
                self.draft_as(change, (Place::Fixed, salt), inputs, wanted)
            } else {
                let inputs = self.set_aside(change, &inputs, Some(Pointer::to_tag(claim.tag())))?;
                self.draft(change, inputs, wanted)
            }
        })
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
                    (op.kind, op.amount) = (Kind::Accept, lock.amount()?);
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
