//! Payments that are safe to repeat, because the caller has given each a key.

use std::str::FromStr;

use harbormint_client::Mint;
use harbormint_protocol::{
    Address, Amount, Pasted, Payee, PaymentRequest, TextKind, is_plain_line,
};
use harbormint_reserve::{Accounts, Reserve};

use crate::{
    AnyToken, Destination, Error, Kind, Network, Operation, Progress, RedeemStep, Status, Wallet,
    limits::LABEL_BYTES_MAX,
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

/// The caller's words for a payment. They stay in the wallet's files, and no restore brings them back.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Label {
    /// No other payment of the wallet has it.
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
    Label(&'a Label),
}

impl Wallet {
    /// Makes `payment`, unless one with its key stands: then it carries that one on, and reports it.
    ///
    /// So it may be repeated after any outcome, and after a crash. A payment stands unless it has
    /// failed with nothing paid, or all of it was taken back. Calls take turns.
    pub async fn pay_once(
        &self,
        network: &Network<impl Mint, impl Accounts + Reserve>,
        payment: &Payment,
    ) -> Result<Progress, Error> {
        let _turn = self.spending.lock().await;
        if let Some(first) = self.paid_before(payment)? {
            return Ok(self.carry(network, first).await);
        }
        self.finish_change(network).await?;
        let (amount, purpose) = (payment.amount, Purpose::Label(&payment.label));
        match payment.to {
            Recipient::Payee(payee) => self.lock_for(network, amount, payee, purpose).await,
            Recipient::Reserve(to) => self.redeem_for(network, amount, to, purpose).await,
            Recipient::Bearer => {
                let notes = self.fresh_notes(network, amount, None).await?;
                let sent = self.put_in_token(&notes, purpose)?.saved();
                Ok(sent.map_or_else(|doubt| *doubt, |(payment, _)| Progress::Done(payment)))
            }
        }
    }

    /// The operation that has made `payment`, or may yet. It is an error if another has its key.
    pub fn paid_before(&self, payment: &Payment) -> Result<Option<Operation>, Error> {
        let Label { key, memo } = &payment.label;
        if key.is_empty() || ![key, memo].iter().all(|it| is_plain_line(it, LABEL_BYTES_MAX)) {
            return Err(Error::BadLabel);
        }
        match self.store.labelled(key)?.filter(Operation::stands) {
            Some(first)
                if (first.recipient(), first.amount) != (Some(payment.to), payment.amount) =>
            {
                Err(Error::KeyReused(key.clone()))
            }
            first => Ok(first),
        }
    }

    /// The payments that stand, and whose keys begin with `prefix`, oldest first.
    pub fn paid_under(&self, prefix: &str) -> Result<Vec<(Label, Operation)>, Error> {
        let mut payments = self.store.labelled_under(prefix)?;
        payments.retain(|(_, operation)| operation.stands());
        Ok(payments)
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
            Purpose::Label(label) => self.store.add_label(operation, label)?,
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

    /// Whether it has paid anything, or may yet. A token of which any part was spent has paid, even
    /// if the rest came back.
    pub(crate) fn stands(&self) -> bool {
        match self.status {
            _ if self.recipient().is_none() => false,
            Status::Failed(_) => self.paid_out() > Amount::ZERO,
            Status::Returned(_) => self.lost > Amount::ZERO,
            _ => true,
        }
    }
}
