//! One thing that a member asked for, and how far it has come. `docs/wallet.md` has the table.

use std::io;

use borsh::{BorshDeserialize, BorshSerialize};
use harbormint_protocol::{
    Account, Amount, Conflict, KeysetId, Payee, Payout, Receipt, Request, TrySum,
};
use harbormint_reserve::{Refusal, SignedTransfer};

use crate::Failure;

/// A line of the wallet's history.
#[derive(Clone, Debug, BorshSerialize, BorshDeserialize)]
pub struct Operation {
    /// Counts from 1.
    pub number: u64,
    /// When it began, in Unix time.
    pub began_at_s: u64,
    /// What it does, and the step that it has reached.
    pub kind: Kind,
    /// How much it is meant to move. A restore knows this only once it has searched.
    pub amount: Amount,
    /// Whether it has ended, and how.
    pub status: Status,
    /// What it handed in that turned out to be spent already. Of a [`Kind::Send`], how much of the
    /// token is known to be spent by others.
    pub lost: Amount,
    /// What its accepted requests left to the mint.
    pub fee: Amount,
    /// One for each of its requests that was accepted.
    pub receipts: Vec<Receipt>,
    /// The requests whose outcome is unknown. Only one that brings notes in may have several.
    pub(crate) in_flight: Vec<InFlight>,
    /// A restore has met it unfinished, so another device may know the notes that it ends with.
    pub(crate) is_shared: bool,
    /// If the wallet has learnt of it from the ledger, what that has added to the balance. That is a restore's
    /// find, and nothing for another device's payment.
    #[borsh(serialize_with = "write_last", deserialize_with = "read_last")]
    pub(crate) found: Option<Amount>,
}

/// It takes no bytes while there is none, so that the operations of earlier releases read as they are.
fn write_last<W: io::Write>(found: &Option<Amount>, writer: &mut W) -> io::Result<()> {
    found.map_or(Ok(()), |found| found.serialize(writer))
}

fn read_last<R: io::Read>(reader: &mut R) -> io::Result<Option<Amount>> {
    let mut rest = Vec::new();
    reader.read_to_end(&mut rest)?;
    (!rest.is_empty()).then(|| borsh::from_slice(&rest)).transpose()
}

/// What an operation does. One that has several steps holds the step that it has reached.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub enum Kind {
    /// Fills the member's account at a reserve that has a faucet.
    Faucet(SignedTransfer),
    /// Turns money at the reserve into notes.
    Deposit(SignedTransfer, DepositStep),
    /// Puts notes in a token.
    Send,
    /// Reissues a token's notes, so that the payer can no longer spend them.
    Receive,
    /// Turns notes into money at the reserve.
    Redeem(Destination, RedeemStep),
    /// Splits or merges the wallet's own notes.
    Change,
    /// Turns notes into a token that only this payee can spend.
    Lock(Payee),
    /// Reissues the notes of a token that was locked to this device, which makes them spendable.
    Accept,
    /// Finds and reissues the notes of these words, and finds their unclaimed locked payments.
    Restore(RestoreStep),
    /// Drops notes that another device has spent, as a restore does.
    Overtaken,
    /// Looks for unclaimed deposits, which a restore could not do while the reserve was silent.
    FindDeposits,
    /// Drops spent notes of a token that an overdrawn mint did not reissue. Anyone who had the token
    /// can have spent them, so they do not show that another device has these words.
    Gone,
    /// Pays an account at the reserve from the member's accounts there.
    Transfer(SignedTransfer),
    /// Drops notes of a keyset that a signed restart has lost. A restore finds those that were spent for them.
    Void,
}

/// The steps of a deposit.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub enum DepositStep {
    /// The reserve is asked to move the money to the mint.
    Transferring,
    /// The reserve has moved it, and the mint is asked for notes.
    Claiming,
}

/// The steps of a redemption.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub enum RedeemStep {
    /// The mint is asked to take the notes.
    Spending,
    /// The mint has taken them, and the reserve is asked to pay on its receipts.
    Delivering,
}

/// The steps of a restore.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub enum RestoreStep {
    /// The ledger is searched for the records of these words.
    Searching,
    /// The notes that were found are reissued.
    Reissuing {
        /// What was locked to payees whose addresses are not known. It may or may not be claimed.
        untraced: Amount,
    },
    /// One note is reissued, and all but the operation's amount is dropped: see `operations/given_up.rs`.
    Cutting,
}

/// Where a payout goes.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub enum Destination {
    /// To the member, in a fresh account for each request.
    Own,
    /// To this account.
    Account(Account),
}

/// Whether an operation has ended, and how.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub enum Status {
    /// The wallet has more to do.
    Pending,
    /// The token is made, and the wallet has not seen all of its notes spent.
    Unclaimed,
    /// It has succeeded.
    Done,
    /// It was refused for good, or a part of it was. See [`Operation::failure`].
    Failed(Cause),
    /// The token is spent: by the payee, or by anyone else who saw it.
    Spent,
    /// The token was found spent after a restore on another device, which may have taken it back.
    Overtaken,
    /// The operation with this number is taking the token back. Its payee may still be quicker.
    Returning(u64),
    /// The token came back, and the wallet's operation with this number received what was left.
    Returned(u64),
    /// The deposit was made, and another device with these words has its notes.
    Elsewhere,
    /// Another device with these words has taken the token, as its lock or its tag shows. A copy of
    /// the files may have finished this very operation, or the payer may have paid with it before.
    /// Of a redemption with a key: another device has paid a part, and may yet pay the rest.
    Unknown,
    /// The token had a key, and another device with these words has taken back what was left of it.
    ReturnedElsewhere,
}

/// Who refused an operation, and why.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub enum Cause {
    /// The mint did, since some of its notes were spent: see [`Operation::lost`].
    Spent,
    /// The reserve did.
    Reserve(Refusal),
    /// The mint did, since its first keyset is closed or retired. The notes are not spent.
    Closed(Conflict),
    /// The mint has given up a redemption in a loss, and a restore has taken its amount back.
    GivenUp,
    /// The same for a later keyset.
    ClosedLater(Conflict, KeysetId),
    /// The tag that its request or its key fixes holds another payment. The notes are not spent.
    PaidBefore,
    /// Its notes are of a keyset that a signed restart has lost.
    KeysetLost,
}

/// A request, and what its tag and its secrets follow from.
#[derive(Clone, Debug, BorshSerialize, BorshDeserialize)]
pub(crate) struct InFlight {
    pub place: Place,
    pub request: Request,
}

/// Where a request is filed. It is stored as a counter, of which no series has the last.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Place {
    /// Under the tag of this counter.
    Series(u64),
    /// Under the tag that a payment request or a key fixes: see `operations/pointers.rs` and `operations/key_tags.rs`.
    Fixed,
}

impl BorshSerialize for Place {
    fn serialize<W: io::Write>(&self, writer: &mut W) -> io::Result<()> {
        if let Self::Series(counter) = *self { counter } else { u64::MAX }.serialize(writer)
    }
}

impl BorshDeserialize for Place {
    fn deserialize_reader<R: io::Read>(reader: &mut R) -> io::Result<Self> {
        let counter = u64::deserialize_reader(reader)?;
        Ok(if counter == u64::MAX { Self::Fixed } else { Self::Series(counter) })
    }
}

impl Operation {
    /// Why it failed, if it is known to have.
    pub fn failure(&self) -> Option<Failure> {
        let Status::Failed(cause) = self.status else { return None };
        let failure = match cause {
            Cause::Reserve(refusal) => Failure::Reserve(refusal),
            Cause::KeysetLost => Failure::KeysetLost,
            Cause::GivenUp => Failure::GivenUp,
            Cause::PaidBefore => Failure::PaidBefore,
            Cause::Closed(Conflict::KeysetRetired)
            | Cause::ClosedLater(Conflict::KeysetRetired, _) => Failure::FeeChanged,
            Cause::Closed(why) | Cause::ClosedLater(why, _) => Failure::Closed(why),
            Cause::Spent => {
                let kept = self.amount.try_sub(self.lost).ok().filter(|_| self.kind.is_incoming());
                Failure::Spent { lost: self.lost, kept: kept.unwrap_or_default() }
            }
        };
        Some(match self.paid_out() {
            Amount::ZERO => failure,
            paid => Failure::PartlyPaid { paid, cause: failure.into() },
        })
    }

    /// What its accepted requests have told the reserve to pay, and to whom.
    pub fn payouts(&self) -> impl Iterator<Item = Payout> {
        self.receipts.iter().filter_map(|receipt| receipt.fact.payout)
    }

    /// The sum of its [payouts](Self::payouts).
    pub fn paid_out(&self) -> Amount {
        self.payouts().map(|payout| payout.amount).try_sum().unwrap_or(self.amount)
    }

    /// What went to the member's accounts at the reserve in place of notes.
    pub fn cashed_out(&self) -> Amount {
        if matches!(self.kind, Kind::Redeem(..)) { Amount::ZERO } else { self.paid_out() }
    }

    /// What has reached the member after fees and losses, if it brings money in and has ended.
    pub fn net(&self) -> Option<Amount> {
        let comes_in = self.kind.is_incoming() || matches!(self.kind, Kind::Deposit(..));
        match self.status {
            Status::Pending => None,
            _ if !comes_in => None,
            Status::Failed(cause) if cause != Cause::Spent => Some(self.cashed_out()),
            _ => self.amount.try_sub(self.lost).and_then(|rest| rest.try_sub(self.fee)).ok(),
        }
    }

    /// What it has added to the balance before fees, what it has taken out, and the fees.
    ///
    /// Over a history with nothing pending, these add up to the balance. A restore counts only what it has found
    /// beyond the balance. A payment that another device has made counts for nothing here.
    pub fn flows(&self) -> [Amount; 3] {
        let less = |whole: Amount, part| whole.try_sub(part).unwrap_or_default();
        let gone = |lost| self.paid_out().try_add(lost).unwrap_or(self.amount);
        let [came, went] = match (self.kind, self.status, self.found) {
            (Kind::Restore(_), _, found) => {
                let found = found.unwrap_or_default();
                [less(found, self.lost), gone(less(self.lost, found))]
            }
            (_, _, Some(_)) => return [Amount::ZERO; 3],
            // Notes that the mint could neither reissue nor pay out have joined the balance as they are.
            (
                Kind::Receive,
                Status::Failed(
                    Cause::Closed(Conflict::Overdraft) | Cause::ClosedLater(Conflict::Overdraft, _),
                ),
                _,
            ) => [less(self.amount, self.lost), self.paid_out()],
            (Kind::Receive | Kind::Accept | Kind::Deposit(..), ..) => {
                let came = self.net().map(|net| net.try_add(self.fee).unwrap_or(self.amount));
                [came.unwrap_or_default(), self.paid_out()]
            }
            // Another device has spent the notes that it has lost.
            (_, Status::Pending | Status::Failed(_), _) => [Amount::ZERO, gone(self.lost)],
            (Kind::Send | Kind::Lock(_) | Kind::Overtaken | Kind::Gone | Kind::Void, ..) => {
                [Amount::ZERO, self.amount]
            }
            _ => [Amount::ZERO, self.paid_out()],
        };
        [came, went, self.fee]
    }

    pub(crate) fn new(number: u64, began_at_s: u64, kind: Kind, amount: Amount) -> Self {
        Self {
            number,
            began_at_s,
            kind,
            amount,
            status: if kind == Kind::Send { Status::Unclaimed } else { Status::Pending },
            lost: Amount::ZERO,
            fee: Amount::ZERO,
            receipts: Vec::new(),
            in_flight: Vec::new(),
            is_shared: false,
            found: None,
        }
    }
}

impl Kind {
    /// A restore that has yet to find its notes.
    pub const SEARCHING: Self = Self::Restore(RestoreStep::Searching);

    pub(crate) const CUTTING: Self = Self::Restore(RestoreStep::Cutting);

    /// Whether it reissues notes that are new to the wallet, keeping those that are not spent.
    pub(crate) fn is_incoming(self) -> bool {
        matches!(self, Self::Receive | Self::Accept | Self::Restore(_))
    }

    /// Whether its requests pay someone, so that a member who hears "failed" will pay again.
    pub(crate) fn is_payment(self) -> bool {
        matches!(self, Self::Redeem(..) | Self::Lock(_) | Self::Send)
    }

    /// Whether someone else may hold the keys of its inputs, and so can have it refused at will.
    pub(crate) fn is_contested(self) -> bool {
        matches!(self, Self::Receive | Self::Restore(_))
    }
}
