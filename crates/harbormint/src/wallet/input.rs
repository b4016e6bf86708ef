//! What the wallet's commands read. Secrets come by standard input, where other users cannot see.

use std::{
    fs::File,
    io::{self, BufRead, BufReader, IsTerminal, Read, Write},
    path::Path,
};

use harbormint_protocol::{
    Invite, MintUpdate, PaymentRequest, TextError, limits::PASTED_BYTES_MAX,
};
use harbormint_wallet::{AnyToken, Backup, Error, WordsError};
use nix::unistd::{getpgid, getpgrp, getpid, getppid, getsid, tcgetpgrp};
use zeroize::Zeroizing;

use super::terminal;

const TERMINAL: &str = "/dev/tty";

/// The argument, or standard input if it is `-`.
pub fn read_token(argument: &str) -> Result<String, Error> {
    if argument != "-" {
        return Ok(argument.into());
    }
    let is_whole =
        |text: &str| text.parse::<AnyToken>().is_ok() || text.parse::<MintUpdate>().is_ok();
    Ok(read("Paste the token: ", is_whole)?.to_string())
}

/// The same for a payment request.
pub fn read_request(argument: &str) -> Result<String, Error> {
    if argument != "-" {
        return Ok(argument.into());
    }
    Ok(read("Paste the request: ", |text| text.parse::<PaymentRequest>().is_ok())?.to_string())
}

/// The first so many bytes of a list.
pub fn read_file(path: &Path, bytes_max: u64) -> Result<Vec<u8>, Error> {
    let mut bytes = Vec::new();
    let read = File::open(path).and_then(|file| file.take(bytes_max).read_to_end(&mut bytes));
    read.map(|_| bytes).map_err(|why| Error::BadList(format!("{}: {why}", path.display())))
}

/// The words, or a whole backup as `words` prints it.
pub fn read_backup() -> Result<Zeroizing<String>, Error> {
    read("Your 12 words: ", has_words)
}

/// The same, with the invite code that a new machine needs.
pub fn read_backup_and_invite() -> Result<Zeroizing<String>, Error> {
    read("Your 12 words, and the invite code: ", |text| {
        has_words(text) && text.parse::<Invite>().is_ok()
    })
}

fn has_words(text: &str) -> bool {
    !matches!(text.parse::<Backup>(), Err(Error::Words(WordsError::Count(..12))))
}

/// Whether a person has typed this very command, and so can be asked.
///
/// A script may have the terminal too. But only a shell that takes commands from a person gives each
/// command or pipeline a process group of its own. A parent in another session has only adopted it.
pub fn is_typed() -> bool {
    // Init's group and session may be 0, which rustix's type for an id cannot hold.
    let parent = Some(getppid());
    let has_own_group = || getpgid(parent) != Ok(getpgrp()) && getsid(parent) == getsid(None);
    let is_in_foreground = || File::open(TERMINAL).is_ok_and(|it| tcgetpgrp(it) == Ok(getpgrp()));
    io::stderr().is_terminal()
        && (io::stdin().is_terminal() && getpgrp() == getpid()
            || has_own_group() && is_in_foreground())
}

/// Asks a person whether to go on, also if standard input is a file. Ctrl-C is heard meanwhile.
pub async fn confirms() -> bool {
    let ask = || {
        let _ = write!(io::stderr(), "Go on? [y/N] ");
        let mut answer = String::new();
        match io::stdin().is_terminal() {
            true => io::stdin().read_line(&mut answer)?,
            false => BufReader::new(File::open(TERMINAL)?).read_line(&mut answer)?,
        };
        io::Result::Ok(answer)
    };
    let answer = tokio::task::spawn_blocking(ask).await;
    matches!(answer, Ok(Ok(text)) if ["y", "yes"].contains(&text.trim().to_lowercase().as_str()))
}

/// All of a file or a pipe. From a terminal, what has come once the text `is_whole`.
fn read(prompt: &str, is_whole: impl Fn(&str) -> bool) -> Result<Zeroizing<String>, Error> {
    let mut bytes = Zeroizing::new(Vec::new());
    // This follows a byte-order mark, with which Windows saves text as UTF-16.
    let decode = |bytes: &[u8]| Zeroizing::new(encoding_rs::UTF_8.decode(bytes).0.into_owned());
    if io::stdin().is_terminal() {
        terminal::read(prompt, &mut bytes, |bytes| is_whole(&decode(bytes)))?;
    } else {
        io::stdin().take(PASTED_BYTES_MAX as u64 + 1).read_to_end(&mut bytes)?;
    }
    if bytes.len() > PASTED_BYTES_MAX { Err(TextError::TooLong.into()) } else { Ok(decode(&bytes)) }
}
