//! Carrying an operation from wherever it stands to its end.
//!
//! Each step asks the network what is safe to ask again, and then changes the store in one
//! transaction. Only a signed answer changes anything. Without one, notes stay set aside and the same
//! request is sent next time, because a cheat may say no today and have it ordered tomorrow.

use std::mem;

use harbormint_client::{Answer, Issued, Mint};
use harbormint_crypto::ed25519::Signature;
use harbormint_protocol::{
    Conflict, Denomination, Inputs, LockedSecret, Note, OutputSecret, Payout, Request, RequestId,
    Salt, Serial, Tag, Terms,
};
use harbormint_reserve::{Accounts, Reserve, SignedTransfer};

use crate::{
    Error, Kind, Network, Operation, Status, Wallet,
    change::{portions, surplus},
    counters::Counters,
    limits::QUESTIONS_AT_ONCE_MAX,
    locked,
    network::at_once,
    operation::InFlight,
    plan::{padding, restock},
    store::State,
};

impl Wallet {
    /// Whatever stops it, the operation is on disk, so every error is [`Error::unfinished`].
    pub(crate) async fn finish(
        &mut self,
        network: &Network<impl Mint, impl Accounts + Reserve>,
        mut operation: Operation,
    ) -> Result<Operation, Error> {
        let number = operation.number;
        while operation.status == Status::Pending {
            self.step(network, &mut operation).await.map_err(|error| error.delaying(number))?;
        }
        Ok(operation)
    }

    /// Signs `operation`'s next request under a new tag. The caller saves it before it is sent.
    pub(crate) fn draft(
        &self,
        operation: &mut Operation,
        inputs: Inputs,
        wanted: Vec<Denomination>,
        payout: Option<Payout>,
    ) -> Result<(), Error> {
        let is_contested = operation.kind.is_contested();
        let take = if is_contested { Counters::take_contested } else { Counters::take_own };
        // A token pays once: no other operation can make a request with this salt, and share its receipt.
        let salt = Salt(rand::random());
        self.draft_as(operation, (self.store.count(take)?, salt), inputs, wanted, payout)
    }

    /// [`Self::draft`], with a given counter and salt.
    pub(crate) fn draft_as(
        &self,
        operation: &mut Operation,
        (counter, salt): (u64, Salt),
        inputs: Inputs,
        mut wanted: Vec<Denomination>,
        payout: Option<Payout>,
    ) -> Result<(), Error> {
        // Any other order could show which outputs are the payment and which the change, or which
        // inputs are padding.
        wanted.sort_unstable();
        let inputs = match inputs {
            Inputs::Notes(mut notes)
            | Inputs::Salted(mut notes, _)
            | Inputs::Restoring(mut notes, ..)
            | Inputs::WithMemo(mut notes, ..) => {
                notes.sort_unstable_by_key(|note| note.serial);
                Inputs::Salted(notes, salt)
            }
            deposit @ Inputs::Deposit(_) => deposit,
        };
        let (digest, keyset) = (inputs.digest(), self.federation.active_keyset().id());
        let outputs = if let Kind::Lock(payee) = operation.kind {
            let secrets = self.keys.locked(counter, digest, &payee, keyset, wanted);
            secrets.iter().map(LockedSecret::output).collect()
        } else {
            self.keys.outputs(counter, digest, wanted).iter().map(OutputSecret::output).collect()
        };
        let tag = self.keys.tag(counter);
        let terms = Terms { tag: Tag::of(&tag), keyset, outputs, payout };

        let id = terms.id(self.federation.id(), digest);
        let mut witnesses = vec![tag.sign(&id.0)];
        if let Kind::Deposit(SignedTransfer { transfer, .. }) = operation.kind {
            witnesses.push(self.keys.claim(transfer.nonce).sign(&id.0));
        }
        for note in inputs.notes() {
            witnesses.push(self.witness(note.serial, id)?);
        }
        let request = Request { inputs, terms, witnesses };
        // A request that no guardian would take could never be refused either, nor its notes freed.
        request.check_shape(&self.federation)?;
        operation.in_flight.push(InFlight { counter, request });
        Ok(())
    }

    fn witness(&self, serial: Serial, RequestId(id): RequestId) -> Result<Signature, Error> {
        Ok(match self.store.lock(serial)? {
            Some((payee, lock)) => payee.unlock(&lock, &self.keys.payee_key(payee.salt)).sign(&id),
            None => self.store.key(serial)?.sign(&id),
        })
    }

    async fn step(
        &mut self,
        network: &Network<impl Mint, impl Accounts + Reserve>,
        operation: &mut Operation,
    ) -> Result<(), Error> {
        if !operation.in_flight.is_empty() {
            let outcomes = outcomes(network, operation).await?;
            return self.apply(operation, outcomes);
        }
        match operation.kind {
            Kind::Faucet(transfer) => {
                let refusal = network.transfer(transfer).await?;
                self.end(operation, refusal.map_or(Status::Done, Status::Refused))
            }
            Kind::Deposit(transfer) if operation.receipts.is_empty() => {
                if let Some(refusal) = network.transfer(transfer).await? {
                    return self.end(operation, Status::Refused(refusal));
                }
                let inputs = Inputs::Deposit(network.attest(&transfer.transfer).await?);
                self.commit(operation, |op| self.exchange(op, inputs))
            }
            Kind::Restore(paid) if operation.is_searching() => {
                self.search(network, operation, paid).await
            }
            Kind::FindDeposits => self.find_deposits(network, operation).await,
            kind @ (Kind::Receive | Kind::Accept | Kind::Restore(_)) => {
                let notes = self.store.notes_of(operation.number, State::incoming(kind))?;
                if notes.is_empty() {
                    let whole = operation.lost.0 == 0;
                    // Only these words can spend a locked token, so its payer has paid them.
                    let is_ours = kind == Kind::Accept && operation.receipts.is_empty();
                    let otherwise = if is_ours { Status::Unknown } else { Status::Spent };
                    return self.end(operation, if whole { Status::Done } else { otherwise });
                }
                if kind == Kind::Receive && self.store.count(|counters| counters.are_scarce())? {
                    let serials: Vec<_> = notes.iter().map(|note| note.serial).collect();
                    let spent = network.check(&serials).await?;
                    if spent.contains(&true) {
                        let inputs = Inputs::Notes(notes);
                        return self.commit(operation, |op| self.release(op, &inputs, &spent));
                    }
                }
                if kind == Kind::Accept && operation.receipts.is_empty() {
                    network.ping().await?;
                    let padding = padding(&notes, &self.store.notes(State::Held)?, self.fee())?;
                    if !padding.is_empty() {
                        return self.commit(operation, |op| self.pad(op, notes, padding));
                    }
                }
                // The first goes alone, or each would make up the same stock of small notes.
                let room = self.store.count(|counters| counters.room())?.min(QUESTIONS_AT_ONCE_MAX);
                let mut wave =
                    portions(&notes).take(if operation.receipts.is_empty() { 1 } else { room });
                self.commit(operation, |op| {
                    wave.try_for_each(|notes| self.exchange(op, Inputs::Notes(notes.to_vec())))
                })
            }
            // Only the files of an earlier version can stop between two parts.
            Kind::Redeem(account) if operation.paid_out() < operation.amount => {
                self.commit(operation, |op| self.draft_first_part(op, account))
            }
            Kind::Redeem(_) => {
                // The guardians deliver the receipt too. Doing it here tells us when it is paid.
                for receipt in &operation.receipts {
                    network.deliver(receipt).await?;
                }
                self.end(operation, Status::Done)
            }
            Kind::Deposit(_) | Kind::Change | Kind::Overtaken | Kind::Gone => {
                self.end(operation, Status::Done)
            }
            Kind::Send | Kind::Lock(_) => self.end(operation, Status::Unclaimed),
        }
    }

    /// Acts on the [`outcomes`] of `operation`'s requests in flight.
    pub(crate) fn apply(
        &self,
        operation: &mut Operation,
        outcomes: Vec<Outcome>,
    ) -> Result<(), Error> {
        let sent = mem::take(&mut operation.in_flight);
        self.commit(operation, |op| {
            sent.into_iter().zip(outcomes).try_for_each(|(sent, outcome)| match outcome {
                Outcome::Issued(issued) => self.keep(op, sent, issued),
                Outcome::TagUsed => self.redraft(op, sent),
                Outcome::Closed(why) => self.meet_closed_keyset(op, sent.request, why),
                Outcome::Spent(spent) => self.release(op, &sent.request.inputs, &spent),
            })
        })
    }

    /// Stores the notes of an accepted request.
    fn keep(&self, operation: &mut Operation, sent: InFlight, issued: Issued) -> Result<(), Error> {
        operation.fee = operation.fee.try_add(sent.request.fee()?)?;
        let InFlight { counter, request: Request { inputs, terms, .. } } = sent;
        let denominations = terms.outputs.iter().map(|output| output.denomination);
        if let Kind::Lock(payee) = operation.kind {
            let secrets =
                self.keys.locked(counter, inputs.digest(), &payee, terms.keyset, denominations);
            let token = locked::unblind(payee, &secrets, &terms, &issued.signatures)?;
            self.store.add_locked_token(operation.number, &token)?;
            operation.status = Status::Unclaimed;
        } else {
            let secrets = self.keys.outputs(counter, inputs.digest(), denominations);
            for ((secret, output), signature) in
                secrets.iter().zip(&terms.outputs).zip(&issued.signatures)
            {
                // A good signature on our own blinded message unblinds to a good note.
                let note =
                    secret.unblind(terms.keyset, signature).filter(|_| secret.output() == *output);
                let (note, at) = (note.ok_or_else(foreign)?, issued.receipt.fact.position);
                self.store.add_note(&note, State::Held, operation.number, Some(at))?;
            }
        }
        for note in inputs.notes() {
            self.store.move_note(note.serial, State::Spent, operation.number)?;
        }
        let id = issued.receipt.fact.id;
        operation.receipts.push(issued.receipt);
        self.store.count(|counters| counters.mark_recorded(counter))?;
        match operation.kind {
            Kind::Redeem(account) if operation.paid_out() < operation.amount => {
                self.draft_part_after(operation, account, counter, id)
            }
            _ => Ok(()),
        }
    }

    /// Asks for the same again, under another tag than the one that another request took.
    fn redraft(&self, operation: &mut Operation, sent: InFlight) -> Result<(), Error> {
        let InFlight { counter, request: Request { inputs, terms, .. } } = sent;
        self.store.count(|counters| counters.mark_recorded(counter))?;
        if operation.kind.is_incoming() && self.padding_of(operation)?.is_empty() {
            // Its notes still wait, and the next step knows how many counters there is room for.
            return Ok(());
        }
        let wanted = terms.outputs.iter().map(|output| output.denomination).collect();
        match inputs {
            // Every copy of the files must come to the same request: see `outcome`.
            Inputs::Salted(_, salt) if operation.kind.is_payment() => {
                let counter = self.store.count(|counters| counters.take_after(counter))?;
                self.draft_as(operation, (counter, salt), inputs, wanted, terms.payout)
            }
            _ => self.draft(operation, inputs, wanted, terms.payout),
        }
    }

    /// Promise 1: the loser of a race keeps its other notes.
    fn release(
        &self,
        operation: &mut Operation,
        inputs: &Inputs,
        spent: &[bool],
    ) -> Result<(), Error> {
        if let Inputs::Deposit(attested) = inputs {
            operation.lost = attested.fact.amount;
        }
        let padding = self.padding_of(operation)?;
        let gone = inputs.notes().iter().zip(spent).filter(|(_, spent)| **spent);
        let (overtaken, lost): (Vec<_>, Vec<_>) =
            gone.map(|(note, _)| *note).partition(|note| padding.contains(note));
        self.write_off(&overtaken)?;
        self.count_as_paid(&lost)?;
        for note in lost {
            self.store.move_note(note.serial, State::Spent, operation.number)?;
            operation.lost = operation.lost.try_add(note.denomination.amount())?;
        }
        for note in self.store.notes_of(operation.number, State::Pending)? {
            self.store.move_note(note.serial, State::Held, operation.number)?;
        }
        // What is left of a token is still to be reissued.
        if !operation.kind.is_incoming() {
            operation.status = Status::Spent;
        }
        // If another device has spent this padding, it has probably spent the next as well.
        let locked = self.store.notes_of(operation.number, State::Locked)?;
        if !padding.is_empty() && !locked.is_empty() {
            self.exchange(operation, Inputs::Notes(locked))?;
        }
        Ok(())
    }

    /// Drafts the request for a token's `locked` notes, and sets its `padding` aside.
    fn pad(
        &self,
        operation: &mut Operation,
        locked: Vec<Note>,
        padding: Vec<Note>,
    ) -> Result<(), Error> {
        for note in &padding {
            self.store.move_note(note.serial, State::Pending, operation.number)?;
        }
        self.exchange(operation, Inputs::Notes([locked, padding].concat()))
    }

    /// The wallet's own notes that `operation` hands in beside a locked token's.
    fn padding_of(&self, operation: &Operation) -> Result<Vec<Note>, Error> {
        Ok(match operation.kind {
            Kind::Accept => self.store.notes_of(operation.number, State::Pending)?,
            _ => Vec::new(),
        })
    }

    /// Drafts a request that turns all of `inputs` into notes.
    fn exchange(&self, operation: &mut Operation, inputs: Inputs) -> Result<(), Error> {
        let fee = self.fee();
        let wanted = restock(surplus(&inputs, None, fee)?, &self.store.notes(State::Held)?, fee);
        self.draft(operation, inputs, wanted, None)
    }

    pub(crate) fn end(&self, operation: &mut Operation, status: Status) -> Result<(), Error> {
        self.commit(operation, |op| {
            op.status = status;
            Ok(())
        })
    }

    pub(crate) fn commit(
        &self,
        operation: &mut Operation,
        change: impl FnOnce(&mut Operation) -> Result<(), Error>,
    ) -> Result<(), Error> {
        self.store.transact(|| {
            change(operation)?;
            if operation.is_shared {
                self.reissue_notes_of(operation)?;
            }
            if operation.kind == Kind::Receive && operation.status != Status::Pending {
                self.end_returns(operation.number)?;
            }
            Ok(self.store.save(operation)?)
        })
    }
}

/// The mint's final word on a request.
pub(crate) enum Outcome {
    Issued(Issued),
    TagUsed,
    Closed(Conflict),
    /// Whether each of its notes is.
    Spent(Vec<bool>),
}

pub(crate) async fn outcomes(
    network: &Network<impl Mint, impl Accounts + Reserve>,
    operation: &Operation,
) -> Result<Vec<Outcome>, Error> {
    let each = operation.in_flight.iter();
    at_once(each.map(|sent| outcome(network, operation.kind, &sent.request))).await
}

/// A payment's notes may have been spent by this very payment, which a copy of the files has made under
/// a later tag. A copy moves on only from a tag that is taken, so a payment has failed only if its tag
/// was still free when one of its notes was spent. Otherwise it goes the way that a copy would have.
async fn outcome(
    network: &Network<impl Mint, impl Accounts + Reserve>,
    kind: Kind,
    request: &Request,
) -> Result<Outcome, Error> {
    Ok(match network.submit(request).await? {
        Answer::Issued(issued) => Outcome::Issued(issued),
        Answer::Refused(refusal) => match refusal.fact.conflict {
            Conflict::TagUsed => Outcome::TagUsed,
            why @ (Conflict::KeysetClosed | Conflict::Overdraft) => Outcome::Closed(why),
            Conflict::InputSpent => {
                let notes = request.inputs.notes();
                let spent = network.which_are_spent(notes).await?;
                if kind.is_payment()
                    && let Some(at) = spent.iter().position(|spent| *spent)
                    && !network.is_free_after(notes[at].serial, request.terms.tag).await?
                {
                    return Ok(Outcome::TagUsed);
                }
                Outcome::Spent(spent)
            }
        },
    })
}

/// The files hold a request that their words do not give.
pub(crate) fn foreign() -> Error {
    Error::Storage("a request is not from this seed".into())
}
