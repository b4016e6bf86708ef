//! One thing that a member asked for, and how far it has come.

use std::{io, time::SystemTime};

use borsh::{BorshDeserialize, BorshSerialize};
use harbormint_protocol::{Account, Amount, Conflict, Payee, Receipt, Request, TrySum};
use harbormint_reserve::{Refusal, SignedTransfer};

use crate::Error;

/// A line of the wallet's history.
#[derive(Clone, Debug, BorshSerialize, BorshDeserialize)]
pub struct Operation {
    /// Counts from 1.
    pub number: u64,
    /// When it began, in Unix time.
    pub began_at_s: u64,
    /// What it does.
    pub kind: Kind,
    /// How much it is meant to move. A restore knows this only once it has searched.
    pub amount: Amount,
    /// How far it has come.
    pub status: Status,
    /// What it handed in that turned out to be spent already. Of a [`Kind::Send`], how much of the
    /// token is known to be spent by others.
    pub lost: Amount,
    /// What its accepted requests left to the mint.
    pub fee: Amount,
    /// One for each of its requests that was accepted.
    pub receipts: Vec<Receipt>,
    /// The requests whose outcome is unknown. Only one that brings notes in may have several.
    #[borsh(serialize_with = "write_few", deserialize_with = "read_few")]
    pub(crate) in_flight: Vec<InFlight>,
    /// A restore has met it unfinished, so another device may know the notes that it ends with.
    pub(crate) is_shared: bool,
}

/// What an operation does.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub enum Kind {
    /// Fills the member's account at the simulated reserve.
    Faucet(SignedTransfer),
    /// Turns money at the reserve into notes.
    Deposit(SignedTransfer),
    /// Puts notes in a token.
    Send,
    /// Reissues a token's notes, so that the payer can no longer spend them.
    Receive,
    /// Turns notes into money in this account at the reserve.
    Redeem(Account),
    /// Splits or merges the wallet's own notes.
    Change,
    /// Turns notes into a token that only this payee can spend.
    Lock(Payee),
    /// Reissues the notes of a token that was locked to this device, which makes them spendable.
    Accept,
    /// Finds and reissues the notes of these words, and finds the tokens locked to this payee.
    Restore(Option<Payee>),
    /// Drops notes that another device has spent, as a restore does.
    Overtaken,
    /// Looks for unclaimed deposits, which a restore could not do while the reserve was silent.
    FindDeposits,
    /// Drops spent notes of a token that an overdrawn mint did not reissue. Anyone who had the token
    /// can have spent them, so they do not show that another device has these words.
    Gone,
}

/// How far an operation has come.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub enum Status {
    /// The wallet has more to do.
    Pending,
    /// The token is made, and the wallet has not seen all of its notes spent.
    Unclaimed,
    /// It has succeeded. Of a [`Kind::Send`] this says only that the token is spent: by the payee,
    /// by anyone else who saw it, or by a restore on another device.
    Done,
    /// The mint refused it, or a part of it: see [`Operation::lost`].
    Spent,
    /// The reserve refused it.
    Refused(Refusal),
    /// The token came back, and the wallet's operation with this number received what was left.
    Returned(u64),
    /// The mint refused it, because a keyset is closed. Its notes are not spent.
    Closed(Conflict),
    /// The operation with this number is taking the token back. Its payee may still be quicker.
    Returning(u64),
    /// A locked token has proved spent, which only a device with these words can have done. A copy of
    /// the files may have finished this very operation, or the payer may have paid with it before.
    Unknown,
}

/// A request, and the counter from which its secrets follow.
#[derive(Clone, Debug, BorshSerialize, BorshDeserialize)]
pub(crate) struct InFlight {
    pub counter: u64,
    pub request: Request,
}

impl Operation {
    /// Why it failed, if it is known to have.
    pub fn failure(&self) -> Option<Error> {
        let cause = self.cause_of_failure()?;
        Some(match self.paid_out() {
            Amount::ZERO => cause,
            paid => Error::PartlyPaid { paid, cause: cause.into() },
        })
    }

    /// What its accepted requests have told the reserve to pay.
    pub fn paid_out(&self) -> Amount {
        let payouts = self.receipts.iter().filter_map(|receipt| receipt.fact.payout);
        payouts.map(|payout| payout.amount).try_sum().unwrap_or(self.amount)
    }

    fn cause_of_failure(&self) -> Option<Error> {
        match (self.status, self.kind) {
            (Status::Refused(refusal), _) => Some(refusal.into()),
            (Status::Spent, Kind::Deposit(_)) => Some(Error::ClaimedElsewhere),
            (Status::Closed(why), _) => Some(Error::Closed(why)),
            (Status::Spent, kind) if kind.is_incoming() => {
                let kept = self.amount.try_sub(self.lost).unwrap_or_default();
                Some(Error::Spent { lost: self.lost, kept })
            }
            (Status::Spent, _) => Some(Error::Spent { lost: self.lost, kept: Amount::ZERO }),
            _ => None,
        }
    }

    /// What went to the member's account at the reserve, because the mint issues no notes for it.
    pub fn cashed_out(&self) -> Amount {
        if matches!(self.kind, Kind::Redeem(_)) { Amount::ZERO } else { self.paid_out() }
    }

    /// Whether it is a restore that has yet to find its notes.
    pub(crate) fn is_searching(&self) -> bool {
        matches!(self.kind, Kind::Restore(_)) && self.amount == Amount::ZERO
    }

    pub(crate) fn new(number: u64, kind: Kind, amount: Amount) -> Self {
        Self {
            number,
            #[expect(clippy::disallowed_methods, reason = "the history is in wall time")]
            began_at_s: SystemTime::UNIX_EPOCH.elapsed().unwrap_or_default().as_secs(),
            kind,
            amount,
            status: if kind == Kind::Send { Status::Unclaimed } else { Status::Pending },
            lost: Amount::ZERO,
            fee: Amount::ZERO,
            receipts: Vec::new(),
            in_flight: Vec::new(),
            is_shared: false,
        }
    }
}

impl Kind {
    /// Whether it reissues notes that are new to the wallet, keeping those that are not spent.
    pub(crate) fn is_incoming(self) -> bool {
        matches!(self, Self::Receive | Self::Accept | Self::Restore(_))
    }

    /// Whether its requests pay someone, so that a member who hears "failed" will pay again.
    pub(crate) fn is_payment(self) -> bool {
        matches!(self, Self::Redeem(_) | Self::Lock(_))
    }

    /// Whether someone else may hold the keys of its inputs, and so can have it refused at will.
    pub(crate) fn is_contested(self) -> bool {
        matches!(self, Self::Receive | Self::Restore(_))
    }
}

/// With a count of one byte, so that none or one are stored as an `Option` is.
fn write_few(requests: &[InFlight], writer: &mut impl io::Write) -> io::Result<()> {
    u8::try_from(requests.len()).map_err(io::Error::other)?.serialize(writer)?;
    requests.iter().try_for_each(|request| request.serialize(writer))
}

fn read_few(reader: &mut impl io::Read) -> io::Result<Vec<InFlight>> {
    (0..u8::deserialize_reader(reader)?).map(|_| InFlight::deserialize_reader(reader)).collect()
}
