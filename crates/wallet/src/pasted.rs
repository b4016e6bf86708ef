//! Finding a token or a backup in pasted text. `docs/wallet.md` has the rules.

use std::{fmt, str::FromStr};

use bip39::Language;
use harbormint_protocol::{
    Amount, LockedToken, Note, Overflow, Pasted, Payee, TextError, TextKind, Token,
};
use zeroize::Zeroizing;

use crate::{Error, Seed, limits::MISSPELT_WORDS_MAX};

/// What a payer may hand over.
#[derive(Clone, Debug)]
pub enum AnyToken {
    /// Whoever reads it can spend it.
    Open(Token),
    /// Only its payee can spend it.
    Locked(LockedToken),
}

/// What a restore takes from a backup, beside the invite.
pub struct Backup {
    /// The words.
    pub seed: Seed,
    /// The payees of locked tokens that were unclaimed.
    pub paid: Vec<Payee>,
}

/// Why a text does not give a wallet's words. No message shows a word, since errors get into logs.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
#[allow(missing_docs, reason = "the messages say it")]
pub enum WordsError {
    #[error("word {0} is not one that a backup can have: check its spelling")]
    Misspelt(usize),
    #[error("these words do not fit together: check each of them, and their order")]
    Checksum,
    #[error("a backup has 12 words, and this text has {0}")]
    Count(usize),
    #[error("the text holds the words of more than one wallet: give one at a time")]
    Several,
    #[error(
        "these {0} words have never been used at this mint, and a new wallet has 12. Are they from \
         another program?"
    )]
    NoPast(usize),
    #[error("these are not the words of this wallet")]
    NotOurs,
}

impl AnyToken {
    /// What the notes claim to be worth.
    pub fn amount(&self) -> Result<Amount, Overflow> {
        match self {
            Self::Open(token) => token.amount(),
            Self::Locked(token) => token.amount(),
        }
    }

    /// The notes as the mint knows them.
    pub fn plain_notes(&self) -> Vec<Note> {
        match self {
            Self::Open(token) => token.plain_notes(),
            Self::Locked(token) => token.plain_notes(),
        }
    }
}

impl fmt::Display for AnyToken {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self {
            Self::Open(token) => token.fmt(f),
            Self::Locked(token) => token.fmt(f),
        }
    }
}

impl FromStr for AnyToken {
    type Err = TextError;

    fn from_str(text: &str) -> Result<Self, TextError> {
        match Pasted::new(text)?.only(&[TextKind::Token, TextKind::LockedToken])? {
            // Its root is a code of its own.
            (TextKind::Token, _) => text.parse().map(Self::Open),
            (_, code) => code.parse().map(Self::Locked),
        }
    }
}

impl FromStr for Backup {
    type Err = Error;

    fn from_str(text: &str) -> Result<Self, Error> {
        let (pasted, mut paid, mut from) = (Pasted::new(text)?, Vec::new(), 0);
        // Without its codes and quotes, and with a colon wherever a paragraph ends.
        let mut prose = Zeroizing::new(String::with_capacity(text.len() + 1));
        let mut add = |part: &str| {
            for line in part.split_inclusive('\n') {
                let line = if line.trim().is_empty() { ":" } else { line };
                prose.extend(line.chars().map(|c| if "\"“”".contains(c) { ':' } else { c }));
            }
            prose.push(':');
        };
        for code in pasted.codes() {
            add(&pasted.as_str()[from..code.range.start]);
            from = code.range.end;
            if code.kind == TextKind::Payee {
                paid.push(pasted.bare(&code).parse()?);
            }
        }
        add(&pasted.as_str()[from..]);
        Ok(Self { seed: find_seed(&prose)?, paid })
    }
}

/// A word, and the number that stands before it in a list.
#[derive(Clone, Copy)]
struct Word<'a> {
    number: Option<usize>,
    text: &'a str,
}

/// One in 16 rows of listed words passes the checksum, so only rows that the text sets apart are tried.
fn find_seed(prose: &str) -> Result<Seed, WordsError> {
    let all = words(prose);
    let ways_to_cut: [Vec<Vec<Word>>; 4] = [
        vec![all.clone()],
        prose.split(':').map(words).collect(),
        prose.split([':', '\n']).map(words).collect(),
        all.split(|word| !is_listed(word)).map(Vec::from).collect(),
    ];
    let mut first_attempt = None;
    for pieces in ways_to_cut {
        let attempts: Vec<_> = pieces.into_iter().filter_map(attempt).collect();
        let mut seeds: Vec<_> = attempts.iter().filter_map(|words| seed(words)).collect();
        seeds.dedup_by_key(|seed| seed.words());
        if let Some(seed) = seeds.pop() {
            return if seeds.is_empty() { Ok(seed) } else { Err(WordsError::Several) };
        }
        first_attempt = first_attempt.or(attempts.first().cloned());
        if attempts.iter().any(|words| words.len() == 24) {
            break;
        }
    }
    // A title such as "Seed phrase" is made of listed words.
    let untitled = || attempt(words(prose.split_once('\n')?.1));
    let found = seed(&all).or_else(|| seed(&untitled()?));
    let blamed = first_attempt.or(Some(all.clone()).filter(|all| [12, 24].contains(&all.len())));
    found.ok_or(match blamed.map(|words| words.iter().position(|w| !is_listed(w))) {
        Some(Some(index)) => WordsError::Misspelt(index + 1),
        Some(None) => WordsError::Checksum,
        None => WordsError::Count(all.len()),
    })
}

/// The words in their order, if they look like a backup.
fn attempt(mut words: Vec<Word>) -> Option<Vec<Word>> {
    let misspelt = words.iter().filter(|word| !is_listed(word)).count();
    if ![12, 24].contains(&words.len()) || misspelt > MISSPELT_WORDS_MAX {
        return None;
    }
    // A card with two columns reads 1, 7, 2, 8.
    if (1..=words.len()).all(|number| words.iter().any(|word| word.number == Some(number))) {
        words.sort_by_key(|word| word.number);
    }
    Some(words)
}

fn words(mut text: &str) -> Vec<Word<'_>> {
    let mut words = Vec::new();
    while let Some(start) = text.find(char::is_alphabetic) {
        let (before, rest) = text.split_at(start);
        let length = rest.find(|c: char| !c.is_alphabetic()).unwrap_or(rest.len());
        let number = before.rsplit(|c: char| !c.is_ascii_digit()).find_map(|it| it.parse().ok());
        words.push(Word { number, text: &rest[..length] });
        text = &rest[length..];
    }
    words
}

fn is_listed(word: &Word) -> bool {
    Language::English.find_word(word.text).is_some()
}

fn seed(words: &[Word]) -> Option<Seed> {
    let words: Vec<_> = words.iter().map(|word| word.text).collect();
    Seed::from_words(&Zeroizing::new(words.join(" ")))
}
