//! Signing an operation's next request. The caller saves it before it is sent.

use harbormint_crypto::ed25519::{Signature, SigningKey};
use harbormint_protocol::{
    Account, Amount, Denomination, Inputs, KeysetId, LockedSecret, Note, OutputSecret, Payout,
    Request, RequestId, Salt, Tag, Terms,
};
use rayon::prelude::*;

use crate::{
    Destination, Error, Kind, Operation, Wallet,
    counters::Counters,
    limits::THREAD_KEYS_MIN,
    operation::InFlight,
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

    /// A lock asks for an amount's binary digits and nothing else. The notes must be sorted.
    fn could_be_a_lock(&self) -> bool {
        let rises = |a: &Denomination, b: &Denomination| a < b || *a == Denomination::LARGEST;
        self.payout.is_none() && self.notes.is_sorted_by(rises)
    }
}

impl Wallet {
    /// Drafts a request under a new tag.
    pub(crate) fn draft(
        &self,
        operation: &mut Operation,
        inputs: Inputs,
        wanted: Wanted,
    ) -> Result<(), Error> {
        self.part_from_original()?;
        let is_contested = operation.kind.is_contested();
        let take = if is_contested { Counters::take_contested } else { Counters::take_own };
        // A token pays once: no other operation can make a request with this salt, and share its receipt.
        let salt = Salt(self.store.host.random());
        self.draft_as(operation, (self.store.count(take)?, salt), inputs, wanted)
    }

    /// [`Self::draft`], with a given counter and salt.
    pub(crate) fn draft_as(
        &self,
        operation: &mut Operation,
        (counter, salt): (u64, Salt),
        mut inputs: Inputs,
        mut wanted: Wanted,
    ) -> Result<(), Error> {
        let tag = Tag::of(&self.keys.tag(counter));
        // Any other order could show which outputs are the payment and which the change, or which
        // inputs are padding.
        wanted.notes.sort_unstable();
        // A payment that is asked for again keeps its inputs digest, by which copies of the files know it.
        let is_repeat = matches!(inputs, Inputs::Salted(_, had) if had == salt);
        if !is_repeat && !matches!(inputs, Inputs::Deposit(_)) {
            let mut notes = inputs.notes().to_vec();
            notes.sort_unstable_by_key(|note| note.serial);
            inputs = self.hand_in(operation.kind, notes, (tag, salt), &wanted)?;
        }
        self.draft_exactly(operation, counter, inputs, wanted)
    }

    /// Drafts the request for exactly these inputs, with its outputs in this order.
    pub(crate) fn draft_exactly(
        &self,
        operation: &mut Operation,
        counter: u64,
        inputs: Inputs,
        wanted: Wanted,
    ) -> Result<(), Error> {
        // A backup from before would not know what becomes of these inputs.
        self.outdate_backups()?;
        let tag_key = self.keys.tag(counter);
        let (tag, digest) = (Tag::of(&tag_key), inputs.digest());
        let keyset = wanted.keyset.unwrap_or_else(|| self.federation.active_keyset().id());
        let outputs = if let Kind::Lock(payee) = operation.kind {
            let secrets = self.keys.locked(counter, digest, &payee, keyset, wanted.notes);
            secrets.par_iter().map(LockedSecret::output).collect()
        } else {
            let secrets = self.keys.outputs(counter, digest, wanted.notes);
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
        let request = Request { inputs, terms, witnesses };
        // A request that no guardian would take could never be refused either, nor its notes freed.
        request.check_shape(&self.federation)?;
        operation.in_flight.push(InFlight { counter, request });
        Ok(())
    }

    /// Adds to `notes` what the ledger must keep for the other devices on these words.
    fn hand_in(
        &self,
        kind: Kind,
        notes: Vec<Note>,
        (tag, salt): (Tag, Salt),
        wanted: &Wanted,
    ) -> Result<Inputs, Error> {
        let mut is_restoring =
            matches!(kind, Kind::Restore(_)) || (kind == Kind::Change && self.owes_notice()?);
        for note in &notes {
            is_restoring |= self.store.exposure(note.serial)? == Exposure::OtherDevice;
        }
        Ok(match kind {
            Kind::Lock(payee) => Inputs::WithMemo(
                notes,
                salt,
                self.keys.memo(salt, Some(crate::Pointer::to_payee(&payee))),
            ),
            _ if is_restoring => Inputs::Restoring(notes, salt, self.keys.notice(tag.notice_id())),
            // A memo would mark a request as a lock if only locks had one.
            _ if wanted.could_be_a_lock() => {
                Inputs::WithMemo(notes, salt, self.keys.memo(salt, None))
            }
            _ => Inputs::Salted(notes, salt),
        })
    }

    fn witnesses(&self, notes: &[Note], RequestId(id): RequestId) -> Result<Vec<Signature>, Error> {
        let secrets = notes.iter().map(|note| self.store.secret(note.serial));
        let secrets = secrets.collect::<Result<Vec<_>, _>>()?;
        let sign = |secret: &Secret| match secret {
            Secret::Seed(seed) => SigningKey::from_seed(**seed).sign(&id),
            Secret::Lock(payee, lock) => {
                payee.unlock(lock, &self.keys.payee_key(payee.salt)).sign(&id)
            }
        };
        Ok(secrets.par_iter().with_min_len(THREAD_KEYS_MIN).map(sign).collect())
    }
}
