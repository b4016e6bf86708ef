//! Payments that are safe to repeat, because the caller has given each a key.
//!
//! Each hands in its exact notes under a [tag that the key fixes](crate::operations::key_tags). If that leaves anything
//! for a restore to find, a pointer to the tag is filed first.

use std::str::FromStr;

use harbormint_client::Mint;
use harbormint_protocol::{
    Address, Amount, Inputs, Note, NoteFee, Pasted, Payee, PaymentRequest, Salt, TextKind,
    is_plain_line, limits::INPUTS_MAX,
};
use harbormint_reserve::{Accounts, Reserve};

use crate::{
    AnyToken, Cause, Destination, Error, Failure, Kind, Network, Operation, Pointer, Progress,
    RedeemStep, Status, Wallet,
    limits::LABEL_BYTES_MAX,
    operation::Place,
    operations::{draft::Wanted, finish::foreign, pay::closed},
    plan::change::select,
    store::State,
};

/// A payment that is made once, however often it is asked for.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Payment {
    /// What the caller knows it by.
    pub label: Label,
    /// Who gets it.
    pub to: Recipient,
    /// What they get. Fees come on top.
    pub amount: Amount,
}

/// The caller's words for a payment. The ledger has neither, so a restore does not bring them back.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Label {
    /// No other payment from these words has it, on any device.
    pub key: String,
    /// What it is for.
    pub memo: String,
}

/// Who gets a payment.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Recipient {
    /// Whoever is given its token.
    Bearer,
    /// The one to whom its token is locked.
    Payee(Payee),
    /// An account at the reserve.
    Reserve(Destination),
}

/// What is written down together with a payment.
#[derive(Clone, Copy)]
pub(crate) enum Purpose<'a> {
    None,
    Request(&'a PaymentRequest),
}

/// Who repeats a payment.
#[derive(Clone, Copy, PartialEq, Eq)]
enum Payer {
    Member,
    /// A server, whose files may go back in time.
    Server,
}

impl Wallet {
    /// Makes `payment`, unless one with its key stands: then it carries that one on, and reports it.
    ///
    /// So it may be repeated after any outcome, after a crash, and on any device with these words.
    /// A payment stands unless it has failed with nothing paid, or all of it was taken back. Calls take turns.
    pub async fn pay_once(
        &self,
        network: &Network<impl Mint, impl Accounts + Reserve>,
        payment: &Payment,
    ) -> Result<Progress, Error> {
        self.pay_as(Payer::Member, network, payment).await
    }

    /// [`Self::pay_once`] for a server, whose calls are repeated whenever its files have gone back.
    ///
    /// A payment that was taken back is done, with no token, and is not made anew. A redemption files a
    /// pointer whenever it can afford one, since [`Self::is_behind`] sees no payment without.
    pub async fn pay_at_most_once(
        &self,
        network: &Network<impl Mint, impl Accounts + Reserve>,
        payment: &Payment,
    ) -> Result<Progress, Error> {
        self.pay_as(Payer::Server, network, payment).await
    }

    async fn pay_as(
        &self,
        payer: Payer,
        network: &Network<impl Mint, impl Accounts + Reserve>,
        payment: &Payment,
    ) -> Result<Progress, Error> {
        let _turn = self.spending.lock().await;
        let is_final = |it: &Operation| payer == Payer::Server && it.is_taken_back();
        let is_decided = |it: Operation| !matches!(it.status, Status::Returning(_));
        loop {
            if let Some(unconfirmed) = self.recall_payment(network, payment).await? {
                return Ok(unconfirmed);
            }
            let progress = match self.paid_before(payment)? {
                // Whether it stands is open until the take-back has ended.
                Some(Operation { status: Status::Returning(back), number, .. }) => {
                    let back = self.operation(back)?.ok_or(Error::NoToken(back))?;
                    match self.finish(network, back).await {
                        Ok(_) if self.operation(number)?.is_some_and(is_decided) => continue,
                        Ok(_) => return Err(foreign()),
                        Err(why) => Progress::Pending { number, why },
                    }
                }
                Some(first) => self.carry(network, first).await,
                None => match self.store.labelled(&payment.label.key)?.filter(is_final) {
                    Some(first) => Progress::Done(self.same_as(first, payment)?),
                    None => self.pay_anew(payer, network, payment).await?,
                },
            };
            // Otherwise another device was quicker, and the next round finds its payment.
            if !matches!(&progress, Progress::Failed(it, Failure::PaidBefore) if !it.stands()) {
                return Ok(progress);
            }
        }
    }

    /// [`Self::recall_payments`] for one. If that fails although the payment has been made, the wallet
    /// cannot tell whether it still stands, and this returns it as pending.
    pub async fn recall_payment(
        &self,
        network: &Network<impl Mint, impl Accounts + Reserve>,
        payment: &Payment,
    ) -> Result<Option<Progress>, Error> {
        let Err(why) = self.recall_payments(network, &[&payment.label]).await else {
            return Ok(None);
        };
        match self.paid_before(payment)? {
            Some(Operation { number, .. }) => Ok(Some(Progress::Pending { number, why })),
            None => Err(why),
        }
    }

    /// What [`Self::pay_once`] would pay the mint for a new payment.
    pub fn quote_once(&self, to: Recipient, amount: Amount) -> Result<Amount, Error> {
        match to {
            Recipient::Reserve(to) => match self.quote_pointer(Payer::Member, to, amount)? {
                Some(fees) => Ok(fees),
                None => self.notes_at_hand(amount).map(|_| Amount::ZERO),
            },
            _ => self.quote_fixed_lock(amount),
        }
    }

    /// The operation in the history that has made `payment`, or may yet. It is an error if another has its key.
    pub fn paid_before(&self, payment: &Payment) -> Result<Option<Operation>, Error> {
        self.standing(&payment.label)?.map(|first| self.same_as(first, payment)).transpose()
    }

    /// Returns `first`, which has the key of `payment`, unless it is another payment.
    fn same_as(&self, first: Operation, payment: &Payment) -> Result<Operation, Error> {
        let is_for = |to| {
            to == payment.to
                || (to, payment.to)
                    == (self.standing_account(), Recipient::Reserve(Destination::Own))
        };
        let is_same = first.amount == payment.amount && first.recipient().is_some_and(is_for);
        if is_same { Ok(first) } else { Err(Error::KeyReused(payment.label.key.clone())) }
    }

    /// Whether the history has a payment with this key that stands, or shows that another device has made one.
    pub fn may_have_paid(&self, key: &str) -> Result<bool, Error> {
        let is_taken = |it: &Operation| it.status == Status::Failed(Cause::PaidBefore);
        Ok(self.store.labelled(key)?.is_some_and(|it| it.stands() || is_taken(&it)))
    }

    /// The payment that stands under the key of this label.
    pub(crate) fn standing(&self, Label { key, memo }: &Label) -> Result<Option<Operation>, Error> {
        if key.is_empty() || ![key, memo].iter().all(|it| is_plain_line(it, LABEL_BYTES_MAX)) {
            return Err(Error::BadLabel);
        }
        Ok(self.store.labelled(key)?.filter(Operation::stands))
    }

    async fn pay_anew(
        &self,
        payer: Payer,
        network: &Network<impl Mint, impl Accounts + Reserve>,
        payment: &Payment,
    ) -> Result<Progress, Error> {
        self.finish_change(network).await?;
        self.get_ready_to_pay(network).await?;
        let (&Payment { mut to, amount, ref label }, fee) = (payment, self.fee());
        let (cost, key) = (self.cost_of(payment)?, self.free_key(&label.key)?);
        self.quote_once(to, amount)?;
        let renewed = match to {
            Recipient::Reserve(to) if self.quote_pointer(payer, to, amount)?.is_none() => None,
            _ => self.renewed_notes(network, cost, Some(Pointer::to_tag(key.tag))).await?,
        };
        let notes = match (renewed, to) {
            (Some(notes), Recipient::Reserve(_)) => notes,
            (Some(notes), _) if self.fee() == fee => notes,
            (Some(_), _) => return Err(Error::Preparing(Failure::FeeChanged)),
            (None, Recipient::Reserve(destination)) => {
                // With no pointer, a restore would not find a fresh account.
                if destination == Destination::Own {
                    to = self.standing_account();
                }
                let notes = self.notes_at_hand(amount)?;
                if notes.len() > INPUTS_MAX {
                    self.check_unspent(network, &notes).await?;
                }
                notes
            }
            (None, _) => return Err(closed()),
        };
        let written = self.begin(to.kind(), amount, |op| self.draft_keyed(op, label, notes))?;
        Ok(self.run(network, written).await)
    }

    /// Sets the exact `notes` of `payment` aside, and drafts its request under the tag of its key.
    pub(crate) fn draft_keyed(
        &self,
        payment: &mut Operation,
        label: &Label,
        notes: Vec<Note>,
    ) -> Result<(), Error> {
        self.store.add_label(payment.number, label, self.free_key(&label.key)?.index, false)?;
        for note in &notes {
            self.store.move_note(note.serial, State::Pending, payment.number)?;
        }
        payment.status = Status::Pending;
        let place = (Place::Fixed, Salt(self.store.host.random()));
        match payment.kind {
            Kind::Redeem(to, _) => self.draft_part(payment, to, place),
            _ => {
                let wanted = Wanted::notes(payment.amount.denominations().collect());
                self.draft_as(payment, place, Inputs::Notes(notes), wanted)
            }
        }
    }

    /// The fees for the change that points to a redemption, unless it is impossible or a waste of fees.
    fn quote_pointer(
        &self,
        payer: Payer,
        to: Destination,
        amount: Amount,
    ) -> Result<Option<Amount>, Error> {
        let is_waste = payer == Payer::Member
            && to != Destination::Own
            && self.fee() != NoteFee::default()
            && self.notes_at_hand(amount).is_ok();
        if is_waste { Ok(None) } else { self.rehearse_reissue(amount) }
    }

    /// Held notes that are worth exactly `amount`.
    fn notes_at_hand(&self, amount: Amount) -> Result<Vec<Note>, Error> {
        match select(self.spendable(amount)?, amount) {
            exact if exact.missing == Amount::ZERO => Ok(exact.taken),
            _ if self.has_met_closed_keyset()? => Err(closed()),
            _ => Err(Error::NoneLeftForFee(self.fee().times(amount.denominations().count())?)),
        }
    }

    fn standing_account(&self) -> Recipient {
        Recipient::Reserve(Destination::Account(self.address().0))
    }

    /// The payments that stand, and whose keys begin with `prefix`, oldest first.
    pub fn paid_under(&self, prefix: &str) -> Result<Vec<(Label, Operation)>, Error> {
        let mut payments = self.store.labelled_under(prefix)?;
        payments.retain(|(_, operation)| operation.stands());
        Ok(payments)
    }

    /// The newest operation with this key, whether it stands or not.
    pub fn last_under(&self, key: &str) -> Result<Option<Operation>, Error> {
        Ok(self.store.labelled(key)?)
    }

    /// The label of the payment with this number, if it has one.
    pub fn label(&self, number: u64) -> Result<Option<Label>, Error> {
        Ok(self.store.label(number)?)
    }

    /// The token that the recipient of `payment` is to be given, if there is one.
    pub fn token_of(&self, payment: &Operation) -> Result<Option<AnyToken>, Error> {
        Ok(match (payment.kind, payment.status) {
            (Kind::Send, Status::Unclaimed) => Some(AnyToken::Open(self.token(payment.number)?)),
            _ => self.store.locked_token(payment.number)?.map(AnyToken::Locked),
        })
    }

    pub(crate) fn record(&self, operation: u64, purpose: Purpose) -> Result<(), Error> {
        match purpose {
            Purpose::None => {}
            Purpose::Request(request) => self.store.answer(operation, request)?,
        }
        Ok(())
    }

    /// Finishes the change that a crash or an outage has left pending. Unlike [`Self::resume`], it
    /// may run beside other calls.
    pub async fn resume_change(
        &self,
        network: &Network<impl Mint, impl Accounts + Reserve>,
    ) -> Result<(), Error> {
        let _turn = self.spending.lock().await;
        self.finish_change(network).await
    }

    /// Change that an earlier try has left pending holds the notes that the next one needs.
    pub(crate) async fn finish_change(
        &self,
        network: &Network<impl Mint, impl Accounts + Reserve>,
    ) -> Result<(), Error> {
        let mut pending = self.pending()?;
        pending.retain(|operation| operation.kind == Kind::Change);
        let Some(number) = pending.first().map(|first| first.number) else { return Ok(()) };
        let finished = self.finish_together(network, pending).await;
        finished.map(drop).map_err(|why| Error::ChangeUnfinished { number, cause: why.into() })
    }
}

impl FromStr for Recipient {
    type Err = Error;

    /// An address for locked notes, or that of an account.
    fn from_str(text: &str) -> Result<Self, Error> {
        Ok(match Pasted::new(text)?.only(&[TextKind::Payee, TextKind::Address])? {
            (TextKind::Payee, code) => Self::Payee(code.parse()?),
            (_, code) => Self::Reserve(Destination::Account(code.parse::<Address>()?.0)),
        })
    }
}

impl Recipient {
    /// Its text form, unless it is the bearer or the member.
    pub fn address(self) -> Option<String> {
        match self {
            Self::Payee(payee) => Some(payee.to_string()),
            Self::Reserve(Destination::Account(account)) => Some(Address(account).to_string()),
            Self::Bearer | Self::Reserve(Destination::Own) => None,
        }
    }

    pub(crate) fn kind(self) -> Kind {
        match self {
            Self::Bearer => Kind::Send,
            Self::Payee(payee) => Kind::Lock(payee),
            Self::Reserve(to) => Kind::Redeem(to, RedeemStep::Spending),
        }
    }
}

impl Operation {
    /// Whom it pays, if it is a payment.
    pub fn recipient(&self) -> Option<Recipient> {
        match self.kind {
            Kind::Send => Some(Recipient::Bearer),
            Kind::Lock(payee) => Some(Recipient::Payee(payee)),
            Kind::Redeem(to, _) => Some(Recipient::Reserve(to)),
            _ => None,
        }
    }

    /// Whether its token has come back, to any device. What was spent before that is `lost`.
    pub fn is_taken_back(&self) -> bool {
        matches!(self.status, Status::Returned(_) | Status::ReturnedElsewhere)
    }

    /// Whether it has paid anything, or may yet. A token of which any part was spent has paid, even
    /// if the rest came back.
    pub(crate) fn stands(&self) -> bool {
        match self.status {
            _ if self.recipient().is_none() => false,
            Status::Failed(_) => self.paid_out() > Amount::ZERO,
            Status::Returned(_) | Status::ReturnedElsewhere => self.lost > Amount::ZERO,
            _ => true,
        }
    }
}
