//! How a mint's unit stands to the currency that banks count in.

use harbormint_protocol::{Amount, Unit};

use crate::xml::Element;

/// How many decimals banks count for `unit`. `None` if it is no currency of ISO 4217.
pub fn decimals(unit: &Unit) -> Option<u8> {
    iso_currency::Currency::from_code(&unit.code.to_uppercase())?.exponent()?.try_into().ok()
}

/// The smallest amount that a bank can transfer.
pub fn step(unit: &Unit) -> Option<Amount> {
    Some(Amount(10u64.pow(unit.decimals.saturating_sub(decimals(unit)?).into())))
}

/// Reads a bank's amounts, which have cents even if the mint counts only whole units.
pub(crate) struct Scale {
    code: String,
    /// The more of the mint's and the bank's.
    decimals: usize,
    /// How many of what is read make the mint's smallest unit.
    per_unit: u64,
}

impl Scale {
    pub fn of(unit: &Unit) -> Self {
        let decimals = decimals(unit).unwrap_or_default().max(unit.decimals);
        let per_unit = 10u64.pow((decimals - unit.decimals).into());
        Self { code: unit.code.clone(), decimals: decimals.into(), per_unit }
    }

    /// Reads a decimal of XML Schema, such as `12.5`, `.50` or `12.50000`. It fits an `i64`.
    pub fn read(&self, element: &Element) -> Result<u64, String> {
        let (Element { text, currency, .. }, Self { code, decimals, .. }) = (element, self);
        if !currency.eq_ignore_ascii_case(code) {
            return Err(format!("it has an amount in {currency:?}, and the mint counts {code}"));
        }
        let (whole, fraction) = text.split_once('.').unwrap_or((text, ""));
        let fraction = fraction.trim_end_matches('0');
        let is_exact = fraction.len() <= *decimals && text.contains(|it: char| it.is_ascii_digit());
        let count = format!("{whole}{fraction:0<decimals$}").parse::<i64>().ok();
        let count = count.filter(|_| is_exact).and_then(|it| u64::try_from(it).ok());
        count.ok_or_else(|| format!("{text:?} is no amount that the mint can count"))
    }

    /// What was read, in the mint's unit.
    pub fn count(&self, read: u64, rounds_up: bool) -> Amount {
        Amount(if rounds_up { read.div_ceil(self.per_unit) } else { read / self.per_unit })
    }

    pub fn floor(&self, read: i64) -> i64 {
        read.div_euclid(self.per_unit.cast_signed())
    }

    pub fn is_exact(&self, read: u64) -> bool {
        read.is_multiple_of(self.per_unit)
    }

    pub fn show(&self, read: i128) -> String {
        let digits = format!("{:01$}", read.unsigned_abs(), self.decimals + 1);
        let (whole, fraction) = digits.split_at(digits.len() - self.decimals);
        let (sign, point) = (if read < 0 { "-" } else { "" }, &"."[..fraction.len().min(1)]);
        format!("{sign}{whole}{point}{fraction} {}", self.code)
    }
}
