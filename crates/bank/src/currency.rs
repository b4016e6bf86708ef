//! How a mint's unit stands to the currency that banks count in.

use harbormint_protocol::{Amount, Unit};

/// How many decimals banks count for `unit`. `None` if it is no currency of ISO 4217.
pub fn decimals(unit: &Unit) -> Option<u8> {
    iso_currency::Currency::from_code(&unit.code.to_uppercase())?.exponent()?.try_into().ok()
}

/// The smallest amount that a bank can transfer.
pub fn step(unit: &Unit) -> Option<Amount> {
    Some(Amount(10u64.pow(unit.decimals.saturating_sub(decimals(unit)?).into())))
}
