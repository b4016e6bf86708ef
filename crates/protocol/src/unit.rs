//! What a mint's amounts are counted in.

use std::io;

use borsh::BorshSerialize;
use serde::{Deserialize, Serialize};

/// The most decimal places. With more, the largest note would be worth less than 500 whole units.
pub const DECIMALS_MAX: u8 = 9;
/// The longest code.
pub const CODE_LEN_MAX: usize = 12;

/// A currency, and how finely the mint divides it. An [`Amount`](crate::Amount) counts the smallest part.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Unit {
    /// Such as `EUR`: ASCII letters.
    pub code: String,
    /// With 2, an amount of 1250 is 12.50.
    pub decimals: u8,
}

impl Unit {
    pub(crate) fn is_valid(&self) -> bool {
        (1..=CODE_LEN_MAX).contains(&self.code.len())
            && self.code.bytes().all(|letter| letter.is_ascii_alphabetic())
            && self.decimals <= DECIMALS_MAX
    }
}

/// A mint without a unit has no bytes for it, so that its id and fingerprint stay as they were founded.
pub(crate) fn encode_if_some(unit: &Option<Unit>, writer: &mut impl io::Write) -> io::Result<()> {
    unit.as_ref().map_or(Ok(()), |unit| borsh::to_writer(writer, unit))
}
