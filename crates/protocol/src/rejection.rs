//! Bad input, by number.

use borsh::{BorshDeserialize, BorshSerialize};

use crate::{
    Overflow,
    limits::{INPUTS_MAX, OUTPUTS_MAX, READ_ITEMS_MAX},
};

/// What is wrong with some bytes, whatever the state of the ledger.
///
/// A rejection changes nothing and is never recorded. It is about one *copy* of a request: a sound
/// copy with the same id can still be accepted. The final answer is a [`Refusal`](crate::Refusal).
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error, BorshSerialize, BorshDeserialize)]
#[borsh(use_discriminant = true)]
#[repr(u8)]
#[allow(missing_docs, reason = "the messages say it")]
pub enum Rejection {
    #[error("the message is cut short or is not in the protocol's encoding")]
    Malformed = 101,
    #[error("the message is too large")]
    TooLarge = 102,
    #[error("a request must hand in something of value")]
    NoInputs = 103,
    #[error("a request may spend at most {INPUTS_MAX} notes")]
    TooManyInputs = 104,
    #[error("a request may ask for at most {OUTPUTS_MAX} notes")]
    TooManyOutputs = 105,
    #[error("this federation has no such keyset, as far as is known here")]
    UnknownKeyset = 106,
    #[error("the same note is handed in twice")]
    RepeatedInput = 107,
    #[error("the amounts are too large to add up")]
    Overflow = 108,
    #[error("the inputs are not worth the outputs and their fee")]
    Unbalanced = 109,
    #[error("a blinded message is not a valid point")]
    InvalidPoint = 110,
    #[error("a note does not carry the mint's signature")]
    ForgedNote = 111,
    #[error("the request is not signed by the owner of each input and of its tag")]
    BadWitness = 112,
    #[error("the guardians have not attested this deposit")]
    UnattestedDeposit = 113,
    #[error("a payout must be of some value, and to an account other than the mint's")]
    BadPayout = 114,
    #[error("the reserve knows no such transfer to this mint")]
    NoSuchDeposit = 115,
    #[error("a read may ask about at most {READ_ITEMS_MAX} things")]
    TooManyItems = 116,
    #[error("the proof convicts nobody")]
    BadProof = 117,
}

impl Rejection {
    /// The number by which documents and other programs know it.
    pub fn code(self) -> u16 {
        self as u16
    }
}

impl From<Overflow> for Rejection {
    fn from(_: Overflow) -> Self {
        Self::Overflow
    }
}
