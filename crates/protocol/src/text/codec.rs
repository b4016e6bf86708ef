//! How anything becomes text: Bech32m (BIP 350), without its limit on length.
//!
//! The prefix says what it is, and the bytes are a version followed by Borsh. The checksum catches
//! every single wrong character, and all but one in a billion of other mistakes.

use std::fmt;

use bech32::{Bech32m, Checksum, Hrp, primitives::decode::CheckedHrpstring};
use borsh::{BorshDeserialize, BorshSerialize};
use zeroize::Zeroizing;

use super::Pasted;
use crate::{
    decode, encode,
    limits::{PASTED_BYTES_MAX, TEXT_CHARS_MAX},
};

/// Why some text is not what it should be.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
#[allow(missing_docs, reason = "the messages say it")]
pub enum TextError {
    #[error("{}", wrong_kind(*wanted, *found))]
    WrongKind { wanted: TextKind, found: Option<TextKind> },
    #[error("the {} is mistyped or cut short: copy it again, whole", .0.noun())]
    Mistyped(TextKind),
    #[error("the {} was made by a newer version of this program", .0.noun())]
    Version(TextKind),
    #[error("the {} was copied correctly, but what it holds makes no sense", .0.noun())]
    Malformed(TextKind),
    #[error("the text holds more than one {}: give one at a time", .0.noun())]
    Several(TextKind),
    #[error("the text is longer than {PASTED_BYTES_MAX} bytes: give only the part that is needed")]
    TooLong,
}

/// The things that have a text form.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
#[allow(missing_docs, reason = "each names a type")]
pub enum TextKind {
    Invite,
    Token,
    Address,
    Payee,
    LockedToken,
    GuardianCode,
    PaymentRequest,
    PaymentProof,
    MintUpdate,
    TokenRoot,
    Cheque,
}

impl TextError {
    /// The number by which documents and other programs know it.
    pub fn code(self) -> u16 {
        match self {
            Self::WrongKind { .. } => 151,
            Self::Mistyped(_) | Self::TooLong => 152,
            Self::Version(_) => 153,
            Self::Malformed(_) => 154,
            Self::Several(_) => 155,
        }
    }
}

fn wrong_kind(wanted: TextKind, found: Option<TextKind>) -> String {
    let instead = found.map(|kind| format!("{}, and ", kind.name())).unwrap_or_default();
    format!(
        "this is {instead}not {}, which would begin with \"{}1\"",
        wanted.name(),
        wanted.prefix()
    )
}

const VERSION: u8 = 1;

/// Bech32m, for text of any length that we accept.
enum LongBech32m {}

impl Checksum for LongBech32m {
    type MidstateRepr = u32;
    const CODE_LENGTH: usize = TEXT_CHARS_MAX;
    const CHECKSUM_LENGTH: usize = Bech32m::CHECKSUM_LENGTH;
    const GENERATOR_SH: [u32; 5] = Bech32m::GENERATOR_SH;
    const TARGET_RESIDUE: u32 = Bech32m::TARGET_RESIDUE;
}

impl TextKind {
    pub(super) const ALL: [Self; 11] = [
        Self::Invite,
        Self::Token,
        Self::Address,
        Self::Payee,
        Self::LockedToken,
        Self::GuardianCode,
        Self::PaymentRequest,
        Self::PaymentProof,
        Self::MintUpdate,
        Self::TokenRoot,
        Self::Cheque,
    ];

    pub(super) fn prefix(self) -> &'static str {
        match self {
            Self::Invite => "hminvite",
            Self::Token => "hmtoken",
            Self::Address => "hmaddr",
            Self::Payee => "hmpayee",
            Self::LockedToken => "hmlocked",
            Self::GuardianCode => "hmguardian",
            Self::PaymentRequest => "hmrequest",
            Self::PaymentProof => "hmproof",
            Self::MintUpdate => "hmupdate",
            Self::TokenRoot => "hmroot",
            Self::Cheque => "hmcheque",
        }
    }

    fn noun(self) -> &'static str {
        match self {
            Self::Invite => "invite code",
            Self::Token => "token",
            Self::Address => "address",
            Self::Payee => "payee's address",
            Self::LockedToken => "locked token",
            Self::GuardianCode => "guardian's code",
            Self::PaymentRequest => "payment request",
            Self::PaymentProof => "proof of payment",
            Self::MintUpdate => "mint update",
            Self::TokenRoot => "end of the token",
            Self::Cheque => "cheque",
        }
    }

    fn name(self) -> &'static str {
        match self {
            Self::Invite => "an invite code",
            Self::Token => "a token",
            Self::Address => "the address of an account at the reserve",
            Self::Payee => "a payee's address",
            Self::LockedToken => "a locked token",
            Self::GuardianCode => "a guardian's code",
            Self::PaymentRequest => "a payment request",
            Self::PaymentProof => "a proof of payment",
            Self::MintUpdate => "a mint update",
            Self::TokenRoot => "only the end of a token",
            Self::Cheque => "a cheque for a shop",
        }
    }

    pub(super) fn write(
        self,
        f: &mut fmt::Formatter<'_>,
        value: &impl BorshSerialize,
    ) -> fmt::Result {
        let bytes = Zeroizing::new(encode(&(VERSION, value)));
        let prefix = Hrp::parse_unchecked(self.prefix());
        bech32::encode_lower_to_fmt::<LongBech32m, _>(f, prefix, &bytes).map_err(|_| fmt::Error)
    }

    pub(super) fn read<T: BorshDeserialize>(self, text: &str) -> Result<T, TextError> {
        let (_, text) = Pasted::new(text)?.only(&[self])?;
        let checked = CheckedHrpstring::new::<LongBech32m>(&text);
        let checked = checked.map_err(|_| TextError::Mistyped(self))?;
        checked.validate_segwit_padding().map_err(|_| TextError::Malformed(self))?;

        let bytes: Zeroizing<Vec<u8>> = Zeroizing::new(checked.byte_iter().collect());
        match bytes.split_first() {
            Some((&VERSION, body)) => decode(body).map_err(|_| TextError::Malformed(self)),
            Some((&version, _)) if version > VERSION => Err(TextError::Version(self)),
            _ => Err(TextError::Malformed(self)),
        }
    }
}
