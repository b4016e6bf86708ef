//! Finding codes in text as people paste it: quoted, linked, wrapped, or inside a sentence.
//!
//! `docs/wallet.md` has the rules, and `docs/pasted-text.json` the cases.

use std::ops::Range;

use bech32::{Bech32m, Checksum, Fe32, Hrp, primitives::checksum::Engine};
use zeroize::Zeroizing;

use super::{TextError, TextKind};
use crate::limits::PASTED_BYTES_MAX;

/// Pasted text in lower case, without the characters that cannot be seen.
pub struct Pasted(Zeroizing<String>);

/// Where one code stands in a [`Pasted`] text.
pub struct Sighting {
    /// What its prefix says.
    pub kind: TextKind,
    /// The bytes of a whole code, or of a damaged one's first word.
    pub range: Range<usize>,
    /// Whether its checksum holds.
    pub is_whole: bool,
}

impl Pasted {
    /// Cleans `text`, unless it is far longer than any code.
    pub fn new(text: &str) -> Result<Self, TextError> {
        if text.len() > PASTED_BYTES_MAX {
            return Err(TextError::TooLong);
        }
        let mut clean = Zeroizing::new(String::with_capacity(text.len()));
        clean.extend(text.chars().filter(|c| !is_invisible(*c)).map(|c| c.to_ascii_lowercase()));
        Ok(Self(clean))
    }

    /// The cleaned text.
    pub fn as_str(&self) -> &str {
        &self.0
    }

    /// The only code of the `wanted` kinds, with nothing round it. Errors name the first kind.
    pub fn only(&self, wanted: &[TextKind]) -> Result<(TextKind, Zeroizing<String>), TextError> {
        let (seen, others): (Vec<_>, Vec<_>) =
            self.codes().into_iter().partition(|code| wanted.contains(&code.kind));
        let Some(whole) = seen.iter().find(|code| code.is_whole) else {
            let found = others.first().map(|code| code.kind);
            return Err(match seen.first() {
                Some(damaged) => TextError::Mistyped(damaged.kind),
                None => TextError::WrongKind { wanted: wanted[0], found },
            });
        };
        let bare = self.bare(whole);
        // A link's label often shows how its code begins.
        if seen.iter().all(|code| bare.starts_with(self.bare(code).as_str())) {
            Ok((whole.kind, bare))
        } else {
            Err(TextError::Several(wanted[0]))
        }
    }

    /// Every code, in order.
    pub fn codes(&self) -> Vec<Sighting> {
        let mut codes: Vec<Sighting> = Vec::new();
        for (start, _) in self.0.match_indices('h') {
            if codes.last().is_none_or(|last| last.range.end <= start) {
                codes.extend(TextKind::ALL.into_iter().find_map(|kind| self.code_at(start, kind)));
            }
        }
        codes
    }

    /// A code without the line breaks in it.
    pub fn bare(&self, code: &Sighting) -> Zeroizing<String> {
        Zeroizing::new(self.0[code.range.clone()].replace(is_wrapping, ""))
    }

    /// Words that follow a code may look like more of it, so only its checksum shows where it ends.
    fn code_at(&self, start: usize, kind: TextKind) -> Option<Sighting> {
        let text = &self.0[start..];
        let data_at = prefix_end(text, kind)?;
        let letters = letters(text).skip_while(|(at, _)| *at < data_at);
        let (mut checksum, mut whole_end) = (Engine::<Bech32m>::new(), None);
        checksum.input_hrp(Hrp::parse_unchecked(kind.prefix()));
        for (at, digit) in letters.map_while(|(at, c)| Some((at, Fe32::from_char(c).ok()?))) {
            checksum.input_fe(digit);
            if *checksum.residue() == Bech32m::TARGET_RESIDUE && may_follow_code(&text[at + 1..]) {
                whole_end = Some(at + 1);
            }
        }
        let first_word = || text[data_at..].bytes().take_while(u8::is_ascii_alphanumeric).count();
        let length = whole_end.unwrap_or_else(|| data_at + first_word());
        Some(Sighting { kind, range: start..start + length, is_whole: whole_end.is_some() })
    }
}

/// Where the data begins, if `text` begins as a code of this kind does.
fn prefix_end(text: &str, kind: TextKind) -> Option<usize> {
    let (mut letters, mut end) = (letters(text), 0);
    for expected in kind.prefix().chars().chain(['1']) {
        end = letters.next().filter(|(_, c)| *c == expected)?.0 + 1;
    }
    Some(end)
}

/// A further letter of the alphabet is a typing error, unless it begins the next code.
fn may_follow_code(rest: &str) -> bool {
    !rest.starts_with(|c| Fe32::from_char(c).is_ok())
        || TextKind::ALL.into_iter().any(|kind| prefix_end(rest, kind).is_some())
}

fn letters(text: &str) -> impl Iterator<Item = (usize, char)> {
    text.char_indices().filter(|(_, c)| !is_wrapping(*c))
}

/// Mail and chat programs break long lines, and quote them in replies.
fn is_wrapping(c: char) -> bool {
    c.is_whitespace() || c == '>'
}

/// Soft hyphens, spaces of no width, marks of direction, and the byte-order mark.
fn is_invisible(c: char) -> bool {
    matches!(c.into(), 0xad_u32 | 0x200b..=0x200f | 0x202a..=0x202e | 0x2060..=0x2069 | 0xfeff)
}
