//! What a transfer in euros must keep to, or a bank may reject the whole file that has it.

use harbormint_protocol::Unit;

use crate::{BadParty, Party, cut};

/// How the IBANs of SEPA's countries begin (EPC409-09). Territories use those of their states.
const COUNTRIES: &str = "AD AL AT BE BG CH CY CZ DE DK EE ES FI FR GB GI GR HR HU IE IS IT LI LT LU \
                         LV MC MD ME MK MT NL NO PL PT RO RS SE SI SK SM VA";

/// Whether transfers in `unit` go by SEPA.
pub fn applies(unit: &Unit) -> bool {
    unit.code.eq_ignore_ascii_case("EUR")
}

/// Fails if no SEPA transfer can go to `payee`.
pub fn check(payee: &Party) -> Result<(), BadParty> {
    if !COUNTRIES.split(' ').any(|it| payee.iban.starts_with(it)) {
        return Err(BadParty::Country);
    }
    if latin(&payee.name).is_none() { Err(BadParty::Script) } else { Ok(()) }
}

/// `name` in the characters that every bank must take (EPC217-08), unless nothing of it is left.
pub(crate) fn latin(name: &str) -> Option<String> {
    let basic = |it: char| match it {
        '&' => '+',
        _ if it.is_ascii_alphanumeric() || "-?:().,'+".contains(it) => it,
        _ => ' ',
    };
    let name = String::from_iter(deunicode::deunicode_with_tofu(name, " ").chars().map(basic));
    let name = cut(&name, 70);
    name.contains(|it: char| it.is_ascii_alphanumeric()).then(|| name.trim_end().into())
}
