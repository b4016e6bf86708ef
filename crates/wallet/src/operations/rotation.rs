//! Getting from one keyset to the next: requests that a rotation has overtaken, and old notes.

use harbormint_protocol::{
    Amount, Conflict, Federation, Followed, Handovers, Inputs, KeysetId, Link, MintUpdate, Note,
    NoteFee, Record, encode,
};

use crate::{
    Cause, Error, Operation, Status, Wallet,
    limits::UPDATE_BYTES_MAX,
    operation::InFlight,
    operations::draft::Wanted,
    plan::{
        Plan,
        change::{portions, surplus},
        restock,
        tally::Tally,
    },
    wallet::worth,
};

/// The keyset that was activated after this one.
pub(crate) fn successor(federation: &Federation, keyset: KeysetId) -> Option<KeysetId> {
    let activated = federation.activated_keysets().into_iter().map(|it| it.id());
    activated.skip_while(|id| *id != keyset).nth(1)
}

/// Whether this process has learnt that a signed restart has lost the keyset. No request in it can be accepted.
pub(crate) fn is_lost(federation: &Federation, keyset: KeysetId) -> bool {
    federation.keyset(keyset).is_none() && federation.once_known_keyset(keyset).is_some()
}

impl Wallet {
    /// Makes a request anew that can never be accepted in its own keyset.
    ///
    /// The wallet's own notes keep their tag and salt, and move on by one keyset at a time. So every
    /// copy of the files comes to the same requests, and finds a payment that another has made.
    pub(crate) fn move_request(
        &self,
        operation: &mut Operation,
        InFlight { place, request }: InFlight,
        keyset: KeysetId,
    ) -> Result<(), Error> {
        if operation.kind.is_incoming() && self.padding_of(operation)?.is_empty() {
            // Its notes still wait, and the next step drafts for them.
            return Ok(());
        }
        if operation.kind.is_incoming() || matches!(request.inputs, Inputs::Deposit(_)) {
            return self.exchange(operation, request.inputs);
        }
        // The member has agreed to another fee.
        if self.fee_of(keyset) != self.fee_of(request.terms.keyset)
            && !request.terms.outputs.is_empty()
        {
            return self.meet_closed_keyset(operation, request, Conflict::KeysetRetired);
        }
        let wanted =
            Wanted { keyset: Some(keyset), ..Wanted::again(operation.kind, &request.terms) };
        self.draft_exactly(operation, place, request.inputs, wanted)
    }

    /// What each note of this keyset costs.
    pub(crate) fn fee_of(&self, keyset: KeysetId) -> NoteFee {
        self.federation.once_known_keyset(keyset).map_or(self.fee(), |it| it.note_fee())
    }

    /// Has a deposit paid back that a new fee exceeds. Any keyset serves a request without outputs.
    pub(crate) fn cash_cheaply(
        &self,
        operation: &mut Operation,
        inputs: Inputs,
    ) -> Result<(), Error> {
        let cheapest = self
            .federation
            .keysets()
            .min_by_key(|it| it.note_fee().0)
            .expect("a federation has a keyset");
        let cash = Wanted::cash(surplus(&inputs, Amount::ZERO, cheapest.note_fee())?);
        self.draft(operation, inputs, Wanted { keyset: Some(cheapest.id()), ..cash })
    }

    /// Makes the request by which a copy of the files has made this payment in another keyset.
    pub(crate) fn follow_copy(
        &self,
        operation: &mut Operation,
        InFlight { place, request }: InFlight,
        record: Record,
    ) -> Result<(), Error> {
        let again = Wanted::again(operation.kind, &request.terms);
        let wanted = Wanted { notes: record.denominations, keyset: Some(record.keyset), ..again };
        self.draft_exactly(operation, place, request.inputs, wanted)
    }

    /// Follows the amendments that a payer has handed over, and keeps them. Needs no network.
    pub fn take_update(&self, MintUpdate(links, handovers): &MintUpdate) -> Result<(), Error> {
        self.federation.follow(links);
        self.federation.follow_handovers(handovers.eras());
        self.keep_amendments()?;
        let chain = self.federation.amendments();
        let is_followed = |last: &Link| chain.0.iter().any(|it| it.amendment == last.amendment);
        links.last().is_none_or(is_followed).then_some(()).ok_or(Error::OtherMint)
    }

    /// What a payee needs who is offline, and knows only the first `known` amendments, as far as it fits one text.
    pub fn update_after(&self, known: usize) -> MintUpdate {
        fitting(self.federation.amendments().0.iter().skip(known), &self.federation.handovers())
    }

    /// For a payee of whom that is not known: the newest amendments that fit one text.
    pub fn newest_update(&self) -> MintUpdate {
        let Followed { chain, handovers } = self.federation.followed();
        let mut update = fitting(chain.0.iter().rev(), &handovers);
        update.0.reverse();
        update
    }

    /// The request that moves the held notes of one older keyset to the active one.
    pub(crate) fn plan_move(&self, held: &[Note]) -> Result<Option<Plan>, Error> {
        let is_old = |note: &&Note| successor(&self.federation, note.keyset).is_some();
        let active = self.federation.active_keyset().id();
        let (current, others): (Vec<Note>, Vec<Note>) =
            held.iter().partition(|it| it.keyset == active);
        let Some(old) = others.iter().find(is_old).map(|note| note.keyset) else { return Ok(None) };
        let notes = Vec::from_iter(others.into_iter().filter(|note| note.keyset == old));
        let inputs = portions(&notes).next().unwrap_or_default().to_vec();
        Ok(Some(Plan {
            outputs: restock(worth(&inputs)?, &Tally::of(&current), self.fee()),
            inputs,
        }))
    }

    /// All keysets but the older ones that may be overdrawn. One note of those fails a whole request.
    pub(crate) fn sound_keysets(&self) -> Result<Vec<KeysetId>, Error> {
        let mut sound = Vec::from_iter(self.federation.keysets().map(|it| it.id()));
        for keyset in self.federation.activated_keysets().iter().rev().skip(1) {
            if self.has_met(Conflict::Overdraft, keyset.id())? {
                sound.retain(|id| *id != keyset.id());
            }
        }
        Ok(sound)
    }

    pub(crate) fn has_met(&self, conflict: Conflict, keyset: KeysetId) -> Result<bool, Error> {
        Ok(!self.store.operations(self.failure(conflict, keyset))?.is_empty())
    }

    /// How an operation ends that has met `conflict` in `keyset`.
    pub(crate) fn failure(&self, conflict: Conflict, keyset: KeysetId) -> Status {
        let is_first = self.federation.keysets().next().is_some_and(|it| it.id() == keyset);
        Status::Failed(if is_first {
            Cause::Closed(conflict)
        } else {
            Cause::ClosedLater(conflict, keyset)
        })
    }
}

fn fitting<'a>(links: impl Iterator<Item = &'a Link>, handovers: &Handovers) -> MintUpdate {
    let mut room = UPDATE_BYTES_MAX.saturating_sub(encode(handovers).len());
    let fits = |link: &&Link| room.checked_sub(encode(link).len()).map(|it| room = it).is_some();
    let links = Vec::from_iter(links.take_while(fits).cloned());
    let has_seating = links.iter().any(|it| it.amendment.seating().is_some());
    MintUpdate(links, if has_seating { handovers.clone() } else { Handovers::default() })
}
