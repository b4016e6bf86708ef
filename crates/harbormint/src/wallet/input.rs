//! What the wallet's commands read. Secrets can come by standard input, where others cannot see.

use std::io::{self, BufRead, IsTerminal, Read, Write};

use harbormint_protocol::{LockedToken, TextError, Token, limits::TEXT_CHARS_MAX};
use harbormint_wallet::{Error, Seed};
use zeroize::Zeroizing;

/// What a payer may hand over.
pub enum AnyToken {
    Open(Token),
    Locked(LockedToken),
}

pub fn parse_token(text: &str) -> Result<AnyToken, Error> {
    match text.parse() {
        Err(TextError::WrongKind(_)) => Ok(AnyToken::Open(text.parse()?)),
        locked => Ok(AnyToken::Locked(locked?)),
    }
}

/// The argument, or standard input if it is `-`.
pub fn read_text(argument: &str) -> io::Result<String> {
    if argument != "-" {
        return Ok(argument.into());
    }
    // Twice the limit leaves room for line breaks.
    let mut text = Vec::new();
    io::stdin().take(2 * TEXT_CHARS_MAX as u64).read_to_end(&mut text)?;
    Ok(String::from_utf8_lossy(&text).into())
}

/// One line from a terminal, or all of a file. That may be a whole backup, as `words` prints it.
pub fn read_words() -> Result<Seed, Error> {
    let (mut input, mut words) =
        (io::stdin().lock().take(WORDS_BYTES_MAX), Zeroizing::<String>::default());
    let read = if io::stdin().is_terminal() {
        let _ = write!(io::stderr(), "Your 12 words: ");
        input.read_line(&mut words)
    } else {
        input.read_to_string(&mut words)
    };
    words.make_ascii_lowercase();
    let codes = words.find("hminvite1").unwrap_or(words.len());
    read.ok().and_then(|_| Seed::from_words(&words[..codes])).ok_or(Error::BadWords)
}

const WORDS_BYTES_MAX: u64 = 1024;
