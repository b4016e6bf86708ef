//! The things that a record holds. Each is stored in the bytes in which it travelled.

use borsh::{BorshDeserialize, BorshSerialize};
use harbormint_client::{Answer, Issued};
use harbormint_crypto::bls::EncodedPoint;
use harbormint_protocol::{
    Amount, Attested, Deposit, Federation, GuardianId, LedgerHead, Outcome, Payout, Position,
    Proof, RequestId, Serial,
};
use harbormint_reserve::Movement;
use serde::{Deserialize, Serialize};

/// Where a run starts from. Every part of a run states the same, but for its own number.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Opening {
    /// Which load generator keeps this record, from 0. Each has its own clock and its own notes.
    pub part: u16,
    /// How many there are.
    pub parts: u16,
    /// Where the ledger stood.
    pub mark: LedgerHead,
    /// What all unspent notes were worth. This much is taken to be backed.
    pub outstanding: Amount,
}

/// Something that a client did or saw.
///
/// What is sent is timed no later than it left, and what is received no earlier than it came.
/// Guardians are named by their [join numbers](Federation::join_numbers).
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub enum Event {
    /// These notes were spent before the run. Only those that the run uses need be listed.
    SpentBefore(Vec<Serial>),
    /// These bytes were sent as a request. Sending the same bytes again need not be recorded.
    Sent {
        /// An encoded request, or anything else.
        bytes: Vec<u8>,
        /// Made to be rejected. It needs no outcome, and if it is accepted it is checked in full.
        suspect: bool,
    },
    /// A client took this as the final answer to a request.
    Outcome {
        /// The receipt or the refusal.
        outcome: Outcome,
        /// The mint's blind signatures on the outputs. Empty if they did not come with it.
        signatures: Vec<EncodedPoint>,
    },
    /// After healing, a client asked for this request's outcome and signatures in vain.
    GaveUp(RequestId),
    /// A client finished a read of notes or of tags.
    Read {
        /// When it chose its nonce, in microseconds on the record's clock.
        asked_us: u64,
        /// Which notes it concluded to be spent. Empty for a read of tags.
        believed: Vec<(Serial, bool)>,
        /// The guardians' answers. They may be left out if their frames are recorded.
        answers: Vec<Attested>,
    },
    /// A frame went straight to a guardian.
    FrameSent(GuardianId, Vec<u8>),
    /// A frame came straight from a guardian.
    FrameReceived(GuardianId, Vec<u8>),
    /// A client, gateway or guardian showed this proof.
    Proof(Box<Proof>),
    /// An honest guardian holds evidence from ordering against this one, such as a double vote.
    Convicted(GuardianId),
    /// This guardian was made to cheat. Nothing that it ever signs is relied on.
    Cheats(GuardianId),
    /// This guardian's disk was emptied or replaced by an old copy. It is still held to its word.
    LostDisk(GuardianId),
    /// A line of the reserve's journal: money came into the mint's account.
    ReserveIn(Deposit),
    /// A line of the reserve's journal: money left the mint's account, for this request.
    ReserveOut(RequestId, Payout),
    /// A guardian's last word, asked for after every outcome had come and every payout was made.
    Closing {
        /// Any statement. What counts is the mark in its header.
        attested: Box<Attested>,
        /// What the guardian says of its totals.
        books: Books,
    },
    /// This guardian was made to cheat for a while. It is held to what it signed before and after.
    CheatsBetween {
        /// The cheat.
        guardian: GuardianId,
        /// When it was told to begin, in microseconds on the record's clock.
        from_us: u64,
        /// When it was told to stop.
        until_us: u64,
    },
    /// One try at a gateway. These show rejections, "try later" and retries, and are not judged.
    ///
    /// The benchmark leaves out the questions that a real wallet asks before every payment.
    Call {
        /// Names the call within its part.
        number: u64,
        /// Where it went.
        url: String,
        /// For a submission, only the BLAKE3 hash of the bytes, which are in [`Self::Sent`].
        body: Vec<u8>,
    },
    /// What came of a call. One that its caller abandoned has none.
    Response {
        /// The call.
        number: u64,
        /// The HTTP status, or `None` if no whole response came.
        status: Option<u16>,
        /// Empty for the answer to a submission, which is in [`Self::Outcome`].
        body: Vec<u8>,
    },
}

/// A guardian's totals over all keysets.
#[derive(
    Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize, Serialize, Deserialize,
)]
pub struct Books {
    /// The position that they are for.
    pub position: Position,
    /// Notes issued, less notes spent.
    pub outstanding: Amount,
    /// Payouts ordered that the reserve has not acknowledged.
    pub unpaid: Amount,
}

impl Event {
    /// A line of the reserve's journal, if it is a deposit to `federation` or a payout by it.
    pub fn of_movement(federation: &Federation, movement: &Movement) -> Option<Self> {
        match movement {
            Movement::Transfer(signed) => {
                let made = signed.transfer;
                let claim = made.claim.filter(|_| made.to == federation.account())?;
                let transfer = made.id(&federation.charter().reserve.identity);
                Some(Self::ReserveIn(Deposit { transfer, amount: made.amount, claim }))
            }
            Movement::Payout { mint, receipt } => {
                let payout = receipt.fact.payout.filter(|_| *mint == federation.id())?;
                Some(Self::ReserveOut(receipt.fact.id, payout))
            }
            Movement::Adjustment(_) | Movement::Refusal { .. } => None,
        }
    }
}

impl From<&Answer> for Event {
    fn from(answer: &Answer) -> Self {
        let (outcome, signatures) = match answer.clone() {
            Answer::Issued(Issued { receipt, signatures }) => {
                (Outcome::Accepted(receipt), signatures)
            }
            Answer::Refused(refusal) => (Outcome::Refused(refusal), Vec::new()),
        };
        Self::Outcome { outcome, signatures }
    }
}
