//! Carrying an operation from wherever it stands to its end.
//!
//! Each step asks the network what is safe to ask again, and then changes the store in one
//! transaction. Only a signed answer changes anything. Without one, notes stay set aside and the same
//! request is sent next time, because a cheat may say no today and have it ordered tomorrow.

use std::mem;

use harbormint_client::{Answer, Issued, Mint};
use harbormint_protocol::{
    Amount, Conflict, Inputs, KeysetId, Note, OutputSecret, Record, Request,
};
use harbormint_reserve::{Accounts, Refusal, Reserve};
use rayon::prelude::*;

use crate::{
    Cause, DepositStep, Destination, Error, Kind, Network, Operation, Progress, RedeemStep,
    RestoreStep, Status, Wallet, Written,
    limits::QUESTIONS_AT_ONCE_MAX,
    network::at_once,
    operation::{InFlight, Place},
    operations::{
        counters::Counters,
        draft::Wanted,
        locked,
        lost_deposits::renewing,
        rotation::{is_lost, successor},
        void_notes::has_void,
    },
    ownership::Event,
    plan::{
        change::{portions, surplus},
        padding,
        tally::Tally,
    },
    store::State,
};

impl Wallet {
    /// Carries an operation that was just written down as far as it goes.
    pub(crate) async fn run(
        &self,
        network: &Network<impl Mint, impl Accounts + Reserve>,
        written: Written,
    ) -> Progress {
        match written.saved() {
            Ok(operation) => self.carry(network, operation).await,
            Err(in_doubt) => *in_doubt,
        }
    }

    /// Carries an operation that is on disk as far as it goes.
    pub(crate) async fn carry(
        &self,
        network: &Network<impl Mint, impl Accounts + Reserve>,
        operation: Operation,
    ) -> Progress {
        let number = operation.number;
        let ended = self.finish(network, operation).await;
        ended.map_or_else(|why| Progress::Pending { number, why }, Progress::of)
    }

    /// Returns the operation once it has ended. An error leaves it pending.
    pub(crate) async fn finish(
        &self,
        network: &Network<impl Mint, impl Accounts + Reserve>,
        mut operation: Operation,
    ) -> Result<Operation, Error> {
        while operation.status == Status::Pending {
            self.step(network, &mut operation).await?;
        }
        Ok(operation)
    }

    async fn step(
        &self,
        network: &Network<impl Mint, impl Accounts + Reserve>,
        operation: &mut Operation,
    ) -> Result<(), Error> {
        if !operation.in_flight.is_empty() {
            let outcomes = outcomes(network, operation).await?;
            return self.apply(operation, outcomes);
        }
        match operation.kind {
            Kind::Faucet(transfer) | Kind::Transfer(transfer) => {
                let refusal = network.transfer(transfer).await?.map(Cause::Reserve);
                if refusal.is_none() {
                    self.enrol_again(network, transfer.transfer.to).await?;
                }
                self.end(operation, refusal.map_or(Status::Done, Status::Failed))
            }
            Kind::Deposit(transfer, DepositStep::Transferring) => {
                let refusal = network.transfer(transfer).await?;
                self.commit(operation, |op| {
                    match refusal {
                        Some(refusal) => op.status = Status::Failed(Cause::Reserve(refusal)),
                        None => op.kind = Kind::Deposit(transfer, DepositStep::Claiming),
                    }
                    Ok(())
                })
            }
            Kind::Deposit(signed, DepositStep::Claiming) => {
                match renewing(network, (operation, signed), network.attest(&signed.transfer))
                    .await?
                {
                    Ok(it) => self.commit(operation, |op| self.exchange(op, Inputs::Deposit(it))),
                    Err(refusal) => self.end(operation, Status::Failed(Cause::Reserve(refusal))),
                }
            }
            Kind::Restore(RestoreStep::Searching) => self.search(&network.paced(), operation).await,
            Kind::FindDeposits => self.find_deposits(&network.paced(), operation).await,
            Kind::Receive | Kind::Accept | Kind::Restore(_) => {
                match self.store.claim(operation.number)? {
                    Some(claim) => self.step_claim(network, operation, claim).await,
                    None => self.reissue(network, operation).await,
                }
            }
            Kind::Redeem(to, RedeemStep::Spending) => {
                self.commit(operation, |op| self.draft_first_part(op, to))
            }
            Kind::Redeem(to, RedeemStep::Delivering) => {
                if self.ask_again_if_lost(network, operation, to).await? {
                    return Ok(());
                }
                // The guardians deliver the receipt too. Doing it here tells us when it is paid.
                for receipt in &operation.receipts {
                    network.deliver(receipt).await?;
                }
                self.leave_hints(network, operation).await?;
                if let Destination::Account(account) = to {
                    self.enrol_again(network, account).await?;
                }
                self.end_paid_out(operation)
            }
            Kind::Change | Kind::Overtaken | Kind::Gone | Kind::Void => {
                self.end(operation, Status::Done)
            }
            Kind::Send | Kind::Lock(_) => self.end(operation, Status::Unclaimed),
        }
    }

    /// Ends a redemption that the reserve has paid.
    pub(crate) fn end_paid_out(&self, redemption: &mut Operation) -> Result<(), Error> {
        self.commit(redemption, |op| {
            op.status = Status::Done;
            let mut ids = op.receipts.iter().map(|receipt| receipt.fact.id);
            Ok(ids.try_for_each(|id| self.store.forget_unpaid_request(id))?)
        })
    }

    /// [`Self::draft_or_end`], after the questions that must come first.
    async fn reissue(
        &self,
        network: &Network<impl Mint, impl Accounts + Reserve>,
        operation: &mut Operation,
    ) -> Result<(), Error> {
        let (kind, is_first) = (operation.kind, operation.receipts.is_empty());
        let notes = self.store.notes_of(operation.number, State::incoming(kind))?;
        if notes.is_empty() {
            return self.draft_or_end(operation, &notes);
        }
        // A copy has the room of its own series.
        self.part_from_original()?;
        if kind == Kind::Receive && self.store.count(|counters| counters.are_scarce())? {
            let serials: Vec<_> = notes.iter().map(|note| note.serial).collect();
            let spent = network.check(&serials).await?;
            if spent.contains(&true) {
                let inputs = Inputs::Notes(notes);
                return self.commit(operation, |op| self.release(op, &inputs, &spent));
            }
        }
        if kind == Kind::Accept && is_first {
            network.ping().await?;
            let padding = self.padding_for(&notes)?;
            let kept = self.store.tally(State::Held)?.beyond(&Tally::of(&padding));
            let padded = Inputs::Notes([&notes[..], &padding].concat());
            if !padding.is_empty() && self.notes_within_quote(operation, &padded, &kept)?.1 {
                return self.commit(operation, |op| self.pad(op, notes, padding));
            }
        }
        self.draft_or_end(operation, &notes)
    }

    /// Drafts the next requests for the `notes` that `operation` brings in, or ends it if none is left.
    pub(crate) fn draft_or_end(
        &self,
        operation: &mut Operation,
        notes: &[Note],
    ) -> Result<(), Error> {
        let is_first = operation.receipts.is_empty();
        if notes.is_empty() {
            let status = match operation.kind {
                _ if operation.lost == Amount::ZERO => Status::Done,
                // Only these words can spend a locked token, so its payer has paid them.
                Kind::Accept if is_first => Status::Unknown,
                _ => Status::Failed(Cause::Spent),
            };
            return self.end(operation, status);
        }
        // The first goes alone, or each would make up the same stock of small notes.
        let room = self.store.count(|counters| counters.room())?.min(QUESTIONS_AT_ONCE_MAX);
        let mut wave = portions(notes).take(if is_first { 1 } else { room });
        self.commit(operation, |op| {
            wave.try_for_each(|notes| self.exchange(op, Inputs::Notes(notes.to_vec())))
        })
    }

    /// Acts on the [`outcomes`] of `operation`'s requests in flight.
    pub(crate) fn apply(
        &self,
        operation: &mut Operation,
        outcomes: Vec<Outcome>,
    ) -> Result<(), Error> {
        let sent = mem::take(&mut operation.in_flight);
        self.commit(operation, |op| {
            // Another operation may have met a loss while this one waited for its answers.
            op.is_shared |= self.store.operation(op.number)?.is_some_and(|it| it.is_shared);
            sent.into_iter().zip(outcomes).try_for_each(|(sent, outcome)| match outcome {
                Outcome::Issued(issued) => self.keep(op, sent, issued),
                Outcome::TagUsed => self.redraft(op, sent),
                Outcome::SlotTaken => self.refile(op, sent),
                Outcome::RequestPaid => Ok(()),
                Outcome::Closed(why) => self.meet_closed_keyset(op, sent.request, why),
                Outcome::Superseded(keyset) => self.move_request(op, sent, keyset),
                Outcome::Void => self.meet_void_notes(op, &sent.request.inputs),
                Outcome::Copied(record) => self.follow_copy(op, sent, record),
                Outcome::Spent(spent) => self.release(op, &sent.request.inputs, &spent),
                Outcome::Taken(spent) => {
                    if spent.contains(&true) {
                        self.release(op, &sent.request.inputs, &spent)?;
                    }
                    op.status = Status::Failed(Cause::PaidBefore);
                    self.free_notes(op.number)
                }
                Outcome::TransferLost(refusal) => {
                    op.status = Status::Failed(Cause::Reserve(refusal));
                    // The mint has not refused it, so it is the claim to make if the transfer comes back.
                    op.in_flight.push(sent);
                    Ok(())
                }
            })
        })
    }

    /// Stores the notes of an accepted request.
    fn keep(&self, operation: &mut Operation, sent: InFlight, issued: Issued) -> Result<(), Error> {
        operation.is_shared |= self.meet_loss(issued.receipt.fact.position)?;
        // A receipt that comes from before a known loss has outlasted it.
        if matches!(operation.kind, Kind::Redeem(..)) && !self.is_before_loss(&issued.receipt)? {
            self.store.keep_unpaid_request(issued.receipt.fact.id, &sent)?;
        }
        operation.fee = operation.fee.try_add(sent.request.fee()?)?;
        if let Some(notice) = sent.request.restore_notice() {
            self.store.add_own_notice(notice.id)?;
        }
        self.note_payout(sent.request.inputs.digest(), sent.request.terms.payout)?;
        let InFlight { place, request: Request { inputs, terms, .. } } = sent;
        let denominations = terms.outputs.iter().map(|output| output.denomination);
        if let Kind::Lock(payee) = operation.kind {
            let secrets = self.keys.locked_at(
                (place, self.nonce_of(operation)?),
                inputs.digest(),
                &payee,
                terms.keyset,
                denominations,
            );
            let token = locked::unblind(payee, &secrets, &terms, &issued.signatures)?;
            self.store.add_locked_token(operation.number, &token)?;
            operation.status = Status::Unclaimed;
        } else {
            let secrets = self.keys.outputs_at((place, terms.tag), inputs.digest(), denominations);
            // All outputs follow from the same words and counter, so one shows whose they are.
            if secrets.first().map(OutputSecret::output).as_ref() != terms.outputs.first() {
                return Err(foreign());
            }
            // A good signature on our own blinded message unblinds to a good note.
            let each = secrets.par_iter().zip(&issued.signatures);
            let notes: Option<Vec<_>> =
                each.map(|(secret, signature)| secret.unblind(terms.keyset, signature)).collect();
            for note in notes.ok_or_else(foreign)? {
                self.store.add_note(&note, State::Held, operation.number)?;
            }
        }
        for note in inputs.notes() {
            self.store.move_note(note.serial, State::Spent, operation.number)?;
        }
        let id = issued.receipt.fact.id;
        operation.receipts.push(issued.receipt);
        if let Some(counter) = self.counter_at(operation, place)? {
            self.store.count_with(counter, Counters::mark_recorded)?;
        }
        match operation.kind {
            Kind::Redeem(to, _) if operation.paid_out() < operation.amount => {
                self.draft_part_after(operation, to, place, id)?;
            }
            Kind::Send => {
                self.hand_out(
                    operation.number,
                    &self.store.notes_of(operation.number, State::Held)?,
                )?;
                operation.status = Status::Unclaimed;
            }
            Kind::Redeem(to, _) => operation.kind = Kind::Redeem(to, RedeemStep::Delivering),
            Kind::Deposit(..) | Kind::Change => operation.status = Status::Done,
            Kind::CUTTING => self.drop_surplus(operation, self.fee_of(terms.keyset))?,
            _ => {}
        }
        Ok(())
    }

    /// Asks for the same again, under another tag than the one that another request took.
    fn redraft(&self, operation: &mut Operation, sent: InFlight) -> Result<(), Error> {
        let InFlight { place, request: Request { inputs, terms, .. } } = sent;
        let Some(counter) = self.counter_at(operation, place)? else { return Ok(()) };
        self.meet_used_tag(counter)?;
        if operation.kind.is_incoming() && self.padding_of(operation)?.is_empty() {
            // Its notes still wait, and the next step knows how many counters there is room for.
            return Ok(());
        }
        let wanted = Wanted::again(operation.kind, &terms);
        match inputs {
            // Every copy of the files must come to the same request: see `outcome`.
            Inputs::Salted(_, salt)
            | Inputs::WithMemo(_, salt, _)
            | Inputs::Restoring(_, salt, _)
                if operation.kind.is_payment() =>
            {
                let counter = self.store.count_with(counter, Counters::take_after)?;
                self.draft_as(operation, (Place::Series(counter), salt), inputs, wanted)
            }
            _ => self.draft(operation, inputs, wanted),
        }
    }

    /// Promise 1: the loser of a race keeps its other notes.
    pub(crate) fn release(
        &self,
        operation: &mut Operation,
        inputs: &Inputs,
        spent: &[bool],
    ) -> Result<(), Error> {
        if let Inputs::Deposit(attested) = inputs {
            operation.lost = attested.fact.amount;
            operation.status = Status::Elsewhere;
            return Ok(());
        }
        let padding = self.padding_of(operation)?;
        let gone = inputs.notes().iter().zip(spent).filter(|(_, spent)| **spent);
        let (overtaken, lost): (Vec<_>, Vec<_>) =
            gone.map(|(note, _)| *note).partition(|note| padding.contains(note));
        self.write_off(&overtaken)?;
        self.count_as_paid(&lost)?;
        for note in &lost {
            self.store.move_note(note.serial, State::Spent, operation.number)?;
            operation.lost = operation.lost.try_add(note.denomination.amount())?;
        }
        self.refuse_whole_tokens(operation, &lost)?;
        self.free_notes(operation.number)?;
        // What is left of a token is still to be reissued.
        if !operation.kind.is_incoming() {
            operation.status = Status::Failed(Cause::Spent);
            if !operation.is_shared {
                self.observe(Event::Refused)?;
            }
        }
        // If another device has spent this padding, it has probably spent the next as well.
        let locked = self.store.notes_of(operation.number, State::Locked)?;
        if !padding.is_empty() && !locked.is_empty() {
            self.exchange(operation, Inputs::Notes(locked))?;
        }
        Ok(())
    }

    /// Puts the notes that this operation has set aside back in the balance.
    pub(crate) fn free_notes(&self, number: u64) -> Result<(), Error> {
        let notes = self.store.notes_of(number, State::Pending)?;
        Ok(notes.iter().try_for_each(|it| self.store.move_note(it.serial, State::Held, number))?)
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

    /// What to hand in beside `locked` notes. A copy's notes may be in a token that a payee holds.
    pub(crate) fn padding_for(&self, locked: &[Note]) -> Result<Vec<Note>, Error> {
        let held = if self.may_pay().is_err() { Vec::new() } else { self.store.newest_held()? };
        Ok(padding(locked, &held, self.fee())?)
    }

    /// The wallet's own notes that `operation` hands in beside a locked token's.
    pub(crate) fn padding_of(&self, operation: &Operation) -> Result<Vec<Note>, Error> {
        Ok(match operation.kind {
            Kind::Accept => self.store.notes_of(operation.number, State::Pending)?,
            _ => Vec::new(),
        })
    }

    /// Drafts a request that turns all of `inputs` into notes.
    ///
    /// If they are too little to buy one, they are paid out. That is free, and the fee would take them all.
    pub(crate) fn exchange(&self, operation: &mut Operation, inputs: Inputs) -> Result<(), Error> {
        let Ok(budget) = surplus(&inputs, Amount::ZERO, self.fee()) else {
            return self.cash_cheaply(operation, inputs);
        };
        let notes = match operation.kind {
            Kind::CUTTING => self.cut_outputs(operation, budget),
            _ => self.notes_within_quote(operation, &inputs, &self.store.tally(State::Held)?)?.0,
        };
        let wanted = if notes.is_empty() { Wanted::cash(budget) } else { Wanted::notes(notes) };
        self.draft(operation, inputs, wanted)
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
                self.reissue_later(&self.store.notes_of(operation.number, State::Held)?)?;
            }
            if operation.kind == Kind::Receive && operation.status != Status::Pending {
                self.end_returns(operation.number)?;
            }
            if matches!(operation.status, Status::Spent | Status::Overtaken) {
                self.book_cheque(operation)?;
            }
            Ok(self.store.save(operation)?)
        })
    }
}

/// The mint's final word on a request.
pub(crate) enum Outcome {
    Issued(Issued),
    /// A counter's tag is.
    TagUsed,
    /// A lock's second tag is.
    SlotTaken,
    /// A token's request may have been paid. The next step reads what is under its tag.
    RequestPaid,
    Closed(Conflict),
    /// Its keyset is retired or closed, and this one came next.
    Superseded(KeysetId),
    /// The same payment is in the ledger, in another keyset.
    Copied(Record),
    /// Some of its notes are of a keyset that a signed restart has lost.
    Void,
    /// Whether each of its notes is.
    Spent(Vec<bool>),
    /// Its tag is fixed, and holds another request. With that comes whether each note is spent, if any is.
    Taken(Vec<bool>),
    /// The mint has said nothing of a claim, and the reserve now refuses its transfer.
    TransferLost(Refusal),
}

pub(crate) async fn outcomes(
    network: &Network<impl Mint, impl Accounts + Reserve>,
    operation: &Operation,
) -> Result<Vec<Outcome>, Error> {
    // A restore's requests are large, and its search has just used up the gateway's burst.
    let paced = (operation.in_flight.len() > 1).then(|| network.paced_with_fallbacks());
    let (network, each) = (paced.as_ref().unwrap_or(network), operation.in_flight.iter());
    let all = at_once(each.map(|sent| outcome(network, operation.kind, sent)));
    match operation.kind {
        Kind::Deposit(transfer, _) => Ok(renewing(network, (operation, transfer), all)
            .await?
            .unwrap_or_else(|refusal| vec![Outcome::TransferLost(refusal)])),
        _ => all.await,
    }
}

/// A payment's notes may have been spent by this very payment, which a copy of the files has made under
/// a later tag. A copy moves on only from a tag that is taken, so a payment has failed only if its tag
/// was still free when one of its notes was spent. Otherwise it goes the way that a copy would have.
async fn outcome(
    network: &Network<impl Mint, impl Accounts + Reserve>,
    kind: Kind,
    InFlight { place, request }: &InFlight,
) -> Result<Outcome, Error> {
    let tag_used = async |spent| {
        let is_fixed = *place == Place::Fixed;
        if is_fixed && let Some(second) = request.inputs.second_tag() {
            if !kind.is_payment() {
                let is_used = network.has_record(second).await?;
                return Ok(if is_used { Outcome::TagUsed } else { Outcome::RequestPaid });
            }
            if let [None, Some(_)] = network.find(&[request.terms.tag, second], None).await?[..] {
                return Ok(Outcome::SlotTaken);
            }
        }
        if let (Kind::Change, Some(marked)) = (kind, request.inputs.second_tag())
            && network.has_record(marked).await?
        {
            return Ok(Outcome::Taken(spent));
        }
        if !is_fixed && !kind.is_payment() {
            return Ok(Outcome::TagUsed);
        }
        let record = network.record(request.terms.tag).await?;
        let is_copy = kind.is_payment()
            && record.inputs_digest == request.inputs.digest()
            && record.keyset != request.terms.keyset;
        Ok::<_, Error>(match is_copy {
            true => Outcome::Copied(record),
            false if is_fixed => Outcome::Taken(spent),
            false => Outcome::TagUsed,
        })
    };
    let (answer, federation) = (network.submit(request).await, network.federation());
    if answer.is_err() && has_void(federation, request.inputs.notes()) {
        return Ok(Outcome::Void);
    } else if answer.is_err() && is_lost(federation, request.terms.keyset) {
        return Ok(Outcome::Superseded(federation.active_keyset().id()));
    }
    Ok(match answer? {
        Answer::Issued(issued) => Outcome::Issued(issued),
        Answer::Refused(refusal) => match refusal.fact.conflict {
            Conflict::TagUsed => tag_used(Vec::new()).await?,
            Conflict::Overdraft => Outcome::Closed(Conflict::Overdraft),
            why @ (Conflict::KeysetClosed | Conflict::KeysetRetired) => {
                successor(network.federation(), request.terms.keyset)
                    .map_or(Outcome::Closed(why), Outcome::Superseded)
            }
            Conflict::InputSpent => {
                let notes = request.inputs.notes();
                let spent = network.which_are_spent(notes).await?;
                if (kind.is_payment() || kind.is_incoming() && *place == Place::Fixed)
                    && let Some(at) = spent.iter().position(|spent| *spent)
                    && !network.is_free_after(notes[at].serial, request.terms.tag).await?
                {
                    return tag_used(spent).await;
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
