//! Signing an operation's next request. The caller saves it before it is sent.

use harbormint_crypto::ed25519::{Signature, SigningKey};
use harbormint_protocol::{
    Account, Amount, Denomination, Inputs, KeysetId, LockedSecret, Note, OutputSecret, Payout,
    Request, RequestId, Salt, Tag, Terms,
};
use rayon::prelude::*;

use crate::{
    Destination, Error, Kind, Operation, Pointer, Wallet,
    limits::THREAD_KEYS_MIN,
    operation::{InFlight, Place},
    operations::{counters::Counters, finish::foreign, slots::slot_key},
    store::{Exposure, Secret},
};

/// What a request asks for.
pub(crate) struct Wanted {
    pub notes: Vec<Denomination>,
    pub payout: Option<(Destination, Amount)>,
    /// By default, the active one.
    pub keyset: Option<KeysetId>,
}

impl Wanted {
    pub fn notes(notes: Vec<Denomination>) -> Self {
        Self { notes, payout: None, keyset: None }
    }

    /// Money in a fresh account of the member's, in place of notes.
    pub fn cash(amount: Amount) -> Self {
        Self { notes: Vec::new(), payout: Some((Destination::Own, amount)), keyset: None }
    }

    /// What an operation of this kind has asked for in `terms`.
    pub fn again(kind: Kind, terms: &Terms) -> Self {
        let to = if let Kind::Redeem(to, _) = kind { to } else { Destination::Own };
        Self {
            notes: terms.outputs.iter().map(|output| output.denomination).collect(),
            payout: terms.payout.map(|payout| (to, payout.amount)),
            keyset: Some(terms.keyset),
        }
    }
}

impl Wallet {
    /// Drafts a request under a new tag, or under that of the request which its token answers.
    ///
    /// If `inputs` have a memo, the request gets one with the same pointer.
    pub(crate) fn draft(
        &self,
        operation: &mut Operation,
        inputs: Inputs,
        mut wanted: Wanted,
    ) -> Result<(), Error> {
        self.part_from_original()?;
        // A token pays once: no other operation can make a request with this salt, and share its receipt.
        let mut salt = Salt(self.store.host.random());
        // A restore derives the payment's root from its pointer's nonce.
        if let (Kind::Change, Inputs::WithMemo(_, Salt(had), _)) = (operation.kind, &inputs)
            && had[..8] != [0; 8]
        {
            salt.0[..8].copy_from_slice(&had[..8]);
        }
        let is_contested = operation.kind.is_contested();
        let take = if is_contested { Counters::take_contested } else { Counters::take_own };
        let counter = self.store.count(take)?;
        if let Some(inputs) = self.claiming(operation, inputs.notes(), (counter, salt))? {
            wanted.notes.sort_unstable();
            return self.draft_exactly(operation, Place::Fixed, inputs, wanted);
        }
        if matches!(operation.kind, Kind::Restore(_)) {
            salt = self.keys.restore_salt(counter, self.store.host.random());
        }
        self.draft_as(operation, (Place::Series(counter), salt), inputs, wanted)
    }

    /// [`Self::draft`], with a given place and salt.
    pub(crate) fn draft_as(
        &self,
        operation: &mut Operation,
        (place, salt): (Place, Salt),
        mut inputs: Inputs,
        mut wanted: Wanted,
    ) -> Result<(), Error> {
        // Any other order could show which outputs are the payment and which the change, or which
        // inputs are padding.
        wanted.notes.sort_unstable();
        // A payment that is asked for again keeps its inputs digest, by which copies of the files know it.
        let is_repeat = matches!(inputs, Inputs::Salted(_, had) if had == salt);
        if !is_repeat && !matches!(inputs, Inputs::Deposit(_)) {
            inputs = self.hand_in(operation, &inputs, (place, salt), &wanted)?;
        }
        self.draft_exactly(operation, place, inputs, wanted)
    }

    /// Drafts the request for exactly these inputs, with its outputs in this order.
    pub(crate) fn draft_exactly(
        &self,
        operation: &mut Operation,
        place: Place,
        inputs: Inputs,
        wanted: Wanted,
    ) -> Result<(), Error> {
        // A backup from before would not know what becomes of these inputs.
        self.outdate_backups()?;
        let tag_key = self.tag_key(operation, place)?;
        let (tag, digest) = (Tag::of(&tag_key), inputs.digest());
        let keyset = wanted.keyset.unwrap_or_else(|| self.federation.active_keyset().id());
        let outputs = if let Kind::Lock(payee) = operation.kind {
            let secrets = self.keys.locked_at(
                (place, self.nonce_of(operation)?),
                digest,
                &payee,
                keyset,
                wanted.notes,
            );
            secrets.par_iter().map(LockedSecret::output).collect()
        } else {
            let secrets = self.keys.outputs_at((place, tag), digest, wanted.notes);
            secrets.par_iter().map(OutputSecret::output).collect()
        };
        let payout = wanted.payout.map(|(to, amount)| match to {
            Destination::Account(account) => Payout { account, amount },
            Destination::Own => {
                Payout { account: Account(self.keys.payout(digest).public().0), amount }
            }
        });
        let terms = Terms { tag, keyset, outputs, payout };

        let id = terms.id(self.federation.id(), digest);
        let mut witnesses = vec![tag_key.sign(&id.0)];
        if let Kind::Deposit(signed, _) = operation.kind {
            witnesses.push(self.keys.claim(signed.transfer.nonce).sign(&id.0));
        }
        witnesses.extend(self.witnesses(inputs.notes(), id)?);
        if let (Some(second), Kind::Lock(payee)) = (inputs.second_tag(), operation.kind) {
            witnesses.push(slot_key(&payee, second)?.1.sign(&id.0));
        } else if inputs.second_tag().is_some() && operation.kind == Kind::Change {
            witnesses.push(self.key_tag(operation)?.ok_or_else(foreign)?.sign(&id.0));
        } else if inputs.second_tag().is_some() && place != Place::Fixed {
            witnesses.push(self.return_key_for(inputs.notes())?.ok_or_else(foreign)?.sign(&id.0));
        } else if inputs.second_tag().is_some() {
            let counter = self.counter_at(operation, place)?.ok_or_else(foreign)?;
            witnesses.push(self.keys.tag(counter).sign(&id.0));
        }
        let request = Request { inputs, terms, witnesses };
        // A request that no guardian would take could never be refused either, nor its notes freed.
        request.check_shape(&self.federation)?;
        operation.in_flight.push(InFlight { place, request });
        Ok(())
    }

    /// Sorts the notes of `inputs`, and adds what the ledger must keep for the other devices on these words.
    fn hand_in(
        &self,
        operation: &Operation,
        inputs: &Inputs,
        (place, salt): (Place, Salt),
        wanted: &Wanted,
    ) -> Result<Inputs, Error> {
        let mut notes = inputs.notes().to_vec();
        notes.sort_unstable_by_key(|note| note.serial);
        if place == Place::Fixed
            && let Some(inputs) = self.filing(operation, (&notes, salt), 0)?
        {
            return Ok(inputs);
        }
        if operation.kind == Kind::Receive
            && let Some(inputs) = self.returning(&notes, salt)?
        {
            return Ok(inputs);
        }
        let pointer = match (operation.kind, place) {
            (Kind::Lock(payee), Place::Series(_)) => Some(Pointer::to_payee(&payee)),
            (kind, Place::Fixed) if kind.is_payment() => self.key_memo(operation)?,
            _ => inputs.memo().and_then(|memo| self.keys.read_memo(memo)),
        };
        if let (Kind::Change, Some(marked)) = (operation.kind, inputs.second_tag()) {
            return Ok(Inputs::WithSecondTag(notes, salt, self.keys.memo(salt, pointer), marked));
        }
        let mut is_restoring = matches!(operation.kind, Kind::Restore(_));
        for note in &notes {
            is_restoring |= self.store.exposure(note.serial)? == Exposure::OtherDevice;
        }
        Ok(match place {
            Place::Series(counter) if is_restoring && pointer.is_none() => {
                let id = Tag::of(&self.keys.tag(counter)).notice_id();
                Inputs::Restoring(notes, salt, self.keys.notice(id))
            }
            _ if wanted.payout.is_some() && pointer.is_none() => Inputs::Salted(notes, salt),
            // A memo would mark a request if only locks and pointers had one.
            _ => Inputs::WithMemo(notes, salt, self.keys.memo(salt, pointer)),
        })
    }

    fn tag_key(&self, operation: &Operation, place: Place) -> Result<SigningKey, Error> {
        Ok(match (place, operation.kind) {
            (Place::Series(counter), _) => self.keys.tag(counter),
            (Place::Fixed, _) if let Some(key) = self.key_tag(operation)? => key,
            (Place::Fixed, Kind::Lock(payee)) => {
                self.keys.root(&payee, self.nonce_of(operation)?).tag_key()
            }
            (Place::Fixed, _) => {
                self.store.claim(operation.number)?.ok_or_else(foreign)?.root.root.tag_key()
            }
        })
    }

    pub(crate) fn witnesses(
        &self,
        notes: &[Note],
        RequestId(id): RequestId,
    ) -> Result<Vec<Signature>, Error> {
        let secrets = self.store.secrets(notes)?;
        let sign = |secret: &Secret| match secret {
            Secret::Seed(seed) => SigningKey::from_seed(**seed).sign(&id),
            Secret::Lock(payee, lock) => {
                payee.unlock(lock, &self.keys.payee_key(payee.salt)).sign(&id)
            }
        };
        Ok(secrets.par_iter().with_min_len(THREAD_KEYS_MIN).map(sign).collect())
    }
}
