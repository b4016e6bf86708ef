//! What the wallet's commands read. Secrets come by standard input, where other users cannot see.

use std::io::{self, BufRead, IsTerminal, Read, Write};

use harbormint_protocol::{PaymentRequest, TextError, limits::PASTED_BYTES_MAX};
use harbormint_wallet::{AnyToken, Backup, Error, WordsError};
use rustix::process::{getpgrp, getpid};
use zeroize::Zeroizing;

/// The argument, or standard input if it is `-`.
pub fn read_token(argument: &str) -> Result<String, Error> {
    if argument != "-" {
        return Ok(argument.into());
    }
    Ok(read("Paste the token: ", |text| text.parse::<AnyToken>().is_ok())?.to_string())
}

/// The same for a payment request.
pub fn read_request(argument: &str) -> Result<String, Error> {
    if argument != "-" {
        return Ok(argument.into());
    }
    Ok(read("Paste the request: ", |text| text.parse::<PaymentRequest>().is_ok())?.to_string())
}

/// The words, or a whole backup as `words` prints it.
pub fn read_backup() -> Result<Zeroizing<String>, Error> {
    read("Your 12 words: ", |text| {
        !matches!(text.parse::<Backup>(), Err(Error::Words(WordsError::Count(..12))))
    })
}

/// Whether a person has typed this very command, and so can be asked.
///
/// A script may have the terminal too. But only a shell that takes commands from a person makes each
/// the leader of a process group.
pub fn is_typed() -> bool {
    io::stdin().is_terminal() && io::stderr().is_terminal() && getpgrp() == getpid()
}

/// Asks a person whether to go on. Ctrl-C is heard meanwhile.
pub async fn confirms() -> bool {
    let answer = tokio::task::spawn_blocking(|| read("Go on? [y/N] ", |_| true)).await;
    matches!(answer, Ok(Ok(text)) if ["y", "yes"].contains(&text.trim().to_lowercase().as_str()))
}

/// All of a file or a pipe. From a terminal, lines until the text `is_whole` or one is empty.
fn read(prompt: &str, is_whole: impl Fn(&str) -> bool) -> Result<Zeroizing<String>, Error> {
    let mut input = io::stdin().lock().take(PASTED_BYTES_MAX as u64 + 1);
    let mut bytes = Zeroizing::new(Vec::new());
    // This follows a byte-order mark, with which Windows saves text as UTF-16.
    let decode = |bytes: &[u8]| Zeroizing::new(encoding_rs::UTF_8.decode(bytes).0.into_owned());
    if io::stdin().is_terminal() {
        let _ = write!(io::stderr(), "{prompt}");
        while input.read_until(b'\n', &mut bytes)? > 1 && !is_whole(&decode(&bytes)) {}
    } else {
        input.read_to_end(&mut bytes)?;
    }
    if input.limit() == 0 { Err(TextError::TooLong.into()) } else { Ok(decode(&bytes)) }
}
