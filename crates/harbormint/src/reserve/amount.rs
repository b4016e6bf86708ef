//! Reads the keeper's amounts.

use anyhow::{Result, bail, ensure};
use harbormint_protocol::{Amount, Unit, parse_amount};

/// Reads `text` as a wallet does, except for a bare whole number in a unit with decimals.
///
/// Bank exports and the reserve's API count the smallest unit, so that could mean two amounts.
pub fn read(text: &str, unit: Option<&Unit>) -> Result<Amount> {
    let amount = parse_amount(text, unit)?;
    if let (Ok(whole), Some(Unit { code, .. })) = (text.trim().parse(), unit) {
        ensure!(
            amount == Amount(whole),
            "{whole} could mean {amount} or {}. Write the decimals, or add {code}",
            Amount(whole)
        );
    }
    Ok(amount)
}

/// Reads a whole number of the smallest unit.
pub fn read_smallest(text: &str) -> Result<Amount> {
    let Ok(whole) = text.trim().parse() else {
        bail!("with --smallest-unit, give a whole number of the mint's smallest unit")
    };
    Ok(Amount(whole))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn no_whole_number_is_taken_for_more_than_that_many_of_the_smallest_unit() {
        let read = |text, decimals| {
            read(text, Some(&Unit { code: "EUR".into(), decimals })).ok().map(|it| it.0)
        };
        for text in ["50", " 50\r\n", "+50", "050", "18446744073709551615"] {
            assert_eq!(read(text, 2), None, "{text}");
        }
        for text in ["50.00", "50,00", "50 EUR", "€50", "50.0"] {
            assert_eq!(read(text, 2), Some(5000), "{text}");
        }
        assert_eq!([read("0", 2), read("50", 0)], [Some(0), Some(50)]);
        assert!(super::read("50.25", None).is_err());
    }
}
