//! The options that give a mint its unit and its fee.

use anyhow::{Context, Result, ensure};
use clap::Args;
use harbormint_guardian_server::dashboard::in_unit;
use harbormint_protocol::{Amount, NoteFee, Unit, limits::NOTE_FEE_MAX, parse_amount};

#[derive(Args)]
pub struct UnitOptions {
    /// What a new mint's money is, such as EUR. It can never change [default: plain whole numbers]
    #[arg(long, value_name = "CODE", requires = "decimals")]
    unit: Option<String>,

    /// How many decimal places that unit has. The smallest amount is also the least fee, other than 0.
    #[arg(long, value_name = "N", requires = "unit")]
    decimals: Option<u8>,
}

impl UnitOptions {
    pub fn unit(&self) -> Option<Unit> {
        Some(Unit { code: self.unit.as_ref()?.trim().into(), decimals: self.decimals? })
    }
}

/// Reads `--note-fee` as a wallet reads an amount, such as `0.01` or `1 EUR`.
///
/// Digits alone count the smallest amounts, as operators' scripts expect. A wallet would read
/// `1` as a hundred cents.
pub fn parse_fee(text: &str, unit: Option<&Unit>) -> Result<NoteFee> {
    let shown = |fee: u64| in_unit(unit, fee.into());
    let as_in_a_wallet = parse_amount(text, unit);
    let fee = match text.trim().parse() {
        Ok(count) => Amount(count),
        Err(_) => as_in_a_wallet.clone().context("cannot use --note-fee")?,
    };
    ensure!(fee.0 <= NOTE_FEE_MAX, "--note-fee is at most {}", shown(NOTE_FEE_MAX));
    if as_in_a_wallet != Ok(fee) {
        let fee = shown(fee.0);
        eprintln!("The fee is {fee} for each note: digits alone count the smallest amounts.");
    }
    Ok(NoteFee(fee))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_fee_is_read_as_in_a_wallet_unless_it_is_digits_alone() {
        let euro = Unit { code: "EUR".into(), decimals: 2 };
        let read = |text, unit| parse_fee(text, unit).ok().map(|NoteFee(fee)| fee.0);
        for (text, fee) in [("0.01", 1), ("0,02", 2), ("1", 1), ("1.00", 100), ("1 EUR", 100)] {
            assert_eq!(read(text, Some(&euro)), Some(fee), "{text}");
        }
        for text in ["", "0.001", "-1", "0.01 USD", "99999999999", "99999999.00"] {
            assert_eq!(read(text, Some(&euro)), None, "{text}");
        }
        assert_eq!([read("7", None), read("0.01", None)], [Some(7), None]);
    }
}
