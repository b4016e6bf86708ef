//! Reading what a person types or pastes. What is left unread would go to the shell, and into its history.

use std::{
    io::{self, BufRead, Write},
    sync::atomic::{AtomicBool, Ordering::Relaxed},
};

use harbormint_protocol::limits::PASTED_BYTES_MAX;
use harbormint_wallet::Error;
use rustix::{
    event::{PollFd, PollFlags, Timespec, poll},
    process::{Signal, kill_process_group},
    termios::{
        LocalModes, OptionalActions, SpecialCodeIndex, tcdrain, tcgetattr, tcgetpgrp, tcsetattr,
    },
};
use signal_hook::low_level::emulate_default_handler;

/// A paste may come in pieces. After so long a silence it is over.
const PASTE_PAUSE: Timespec = Timespec { tv_sec: 0, tv_nsec: 300_000_000 };

const CTRL_C: u8 = 3;
const CTRL_D: u8 = 4;
const CTRL_H: u8 = 8;
const CTRL_U: u8 = 21;
const CTRL_W: u8 = 23;
const CTRL_Z: u8 = 26;
const CTRL_BACKSLASH: u8 = 28;
const BACKSPACE: u8 = 127;

/// Ctrl-C was typed at a prompt, and its signal waits until the command has said so.
static IS_INTERRUPTED: AtomicBool = AtomicBool::new(false);

/// Reads standard input into `bytes`, until they end with a line and `are_whole`, or Enter comes alone.
pub fn read(
    prompt: &str,
    bytes: &mut Vec<u8>,
    are_whole: impl Fn(&[u8]) -> bool,
) -> Result<(), Error> {
    // This stops a job until it is in the foreground. Before that, the modes are the shell's own.
    tcdrain(io::stdin()).map_err(io::Error::from)?;
    let usual = tcgetattr(io::stdin()).map_err(io::Error::from)?;
    // A terminal that edits lines cuts one off after 4,095 bytes, and hides one that has no end yet.
    // Ctrl-C must not leave it changed, so a key's signal is sent only once it is as usual.
    let mut plain = usual.clone();
    plain.local_modes -= LocalModes::ICANON | LocalModes::ISIG | LocalModes::ECHOCTL;
    plain.special_codes[SpecialCodeIndex::VMIN] = 1;
    plain.special_codes[SpecialCodeIndex::VTIME] = 0;
    loop {
        tcsetattr(io::stdin(), OptionalActions::Now, &plain).map_err(io::Error::from)?;
        let _ = write!(io::stderr(), "{prompt}");
        let ended = read_keys(bytes, &are_whole);
        // The text is in hand, even if the terminal has gone.
        let _ = tcsetattr(io::stdin(), OptionalActions::Flush, &usual);
        let Some(signal) = ended? else { return Ok(()) };
        if signal == Signal::INT {
            IS_INTERRUPTED.store(true, Relaxed);
        } else {
            signal_job(signal);
        }
        if signal != Signal::TSTP {
            return Err(Error::Stopped);
        }
        bytes.clear();
    }
}

/// Dies of a Ctrl-C that was typed at a prompt. Only then does a bash script stop too.
pub fn pass_on_interrupt() {
    if IS_INTERRUPTED.load(Relaxed) && signal_job(Signal::INT) {
        // Tokio never removes a handler.
        let _ = emulate_default_handler(Signal::INT.as_raw());
    }
}

/// Signals the whole job, with any script around this command. Another session's terminal names no job.
fn signal_job(signal: Signal) -> bool {
    tcgetpgrp(io::stdin()).and_then(|job| kill_process_group(job, signal)).is_ok()
}

fn signal_of(key: u8) -> Option<Signal> {
    match key {
        CTRL_C => Some(Signal::INT),
        CTRL_Z => Some(Signal::TSTP),
        CTRL_BACKSLASH => Some(Signal::QUIT),
        _ => None,
    }
}

/// Returns the signal of the key that has cut the text short, if one has.
fn read_keys(
    bytes: &mut Vec<u8>,
    are_whole: impl Fn(&[u8]) -> bool,
) -> Result<Option<Signal>, Error> {
    let (mut input, mut judged) = (io::stdin().lock(), 0);
    loop {
        let keys = input.fill_buf().unwrap_or_default();
        let (count, is_over) = (keys.len(), keys.is_empty() || keys.contains(&CTRL_D));
        let signal = keys.iter().copied().find_map(signal_of);
        keys.iter().for_each(|key| edit(bytes, *key));
        input.consume(count);
        if signal.is_some() {
            return Ok(signal);
        } else if is_over && bytes.is_empty() {
            return Err(Error::Stopped);
        } else if is_over {
            return Ok(None);
        }
        let is_quiet =
            || poll(&mut [PollFd::new(&input, PollFlags::IN)], Some(&PASTE_PAUSE)) == Ok(0);
        let is_full = bytes.len() > PASTED_BYTES_MAX;
        if (is_full || bytes.ends_with(b"\n")) && is_quiet() {
            if is_full || bytes.len() == judged + 1 || are_whole(bytes) {
                return Ok(None);
            }
            judged = bytes.len();
        }
    }
}

fn edit(bytes: &mut Vec<u8>, key: u8) {
    match key {
        BACKSPACE | CTRL_H | CTRL_U | CTRL_W => {
            while let Some(erased) = bytes.pop_if(|last| *last != b'\n') {
                // The later bytes of a character take no place of their own.
                if erased & 0xc0 != 0x80 {
                    let _ = write!(io::stderr(), "\x08 \x08");
                    let began_word = !erased.is_ascii_whitespace()
                        && bytes.last().is_none_or(u8::is_ascii_whitespace);
                    if key != CTRL_U && (key != CTRL_W || began_word) {
                        break;
                    }
                }
            }
        }
        CTRL_D => {}
        _ if bytes.len() > PASTED_BYTES_MAX => {}
        _ => bytes.push(key),
    }
}
