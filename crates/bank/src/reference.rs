//! What a member writes on a transfer: a creditor reference of ISO 11649, such as `RF47 3K9T 0XQ2 MB`.

use std::collections::BTreeSet;

use crate::letters_and_digits;

/// Crockford's base 32, which has no letter that looks like a digit.
pub(crate) const ALPHABET: &[u8; 32] = b"0123456789ABCDEFGHJKMNPQRSTVWXYZ";

/// The characters of a [`code`]. With 50 bits, a typing error that passes the check names nobody.
const CODE_LENGTH: usize = 10;

/// A short name that is drawn from `digest`.
pub fn code(digest: [u8; 32]) -> String {
    digest[..CODE_LENGTH].iter().map(|it| char::from(ALPHABET[usize::from(it % 32)])).collect()
}

/// The reference for `code`, without spaces.
pub fn of(code: &str) -> String {
    let digits = code.chars().chain("RF00".chars()).filter_map(|it| it.to_digit(36));
    let rest = digits.fold(0, |rest, it| (rest * if it < 10 { 10 } else { 100 } + it) % 97);
    format!("RF{:02}{code}", 98 - rest)
}

/// `reference` in groups of four.
pub fn printed(reference: &str) -> String {
    let characters: Vec<char> = reference.chars().collect();
    characters.chunks(4).map(String::from_iter).collect::<Vec<_>>().join(" ")
}

/// The references in a transfer's text, whatever its case, spaces, dashes and other words.
pub fn find(text: &str) -> BTreeSet<String> {
    let text = letters_and_digits(text).replace('O', "0").replace(['I', 'L'], "1");
    let candidates =
        text.match_indices("RF").filter_map(|(at, _)| text.get(at..at + 4 + CODE_LENGTH));
    candidates.filter(|it| it.is_ascii() && of(&it[4..]) == *it).map(String::from).collect()
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_check_digits_are_the_standards() {
        assert_eq!(printed(&of("539007547034")), "RF18 5390 0754 7034");
    }

    #[test]
    fn a_reference_is_found_as_people_type_it_and_not_with_a_wrong_character() {
        let reference = of("01ABRF23XZ");
        let spaced = printed(&reference);
        for text in [
            spaced.to_lowercase(),
            spaced.replace(' ', "-"),
            spaced.replace(' ', "\u{a0}").replace('0', "O").replace('1', "l"),
            format!("Für Dorf: {spaced}, danke"),
        ] {
            assert_eq!(find(&text), [reference.clone()].into(), "{text}");
        }
        for text in [spaced.replace('A', "B"), spaced.replace("23", "32"), "RF1äääääää".into()]
        {
            assert_eq!(find(&text), [].into(), "{text}");
        }
    }
}
