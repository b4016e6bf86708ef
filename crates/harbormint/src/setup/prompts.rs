//! What `setup run` asks its operator.

use std::{io::BufRead, os::fd::AsFd};

use anyhow::{Context, Result, ensure};
use harbormint_protocol::GuardianCode;
use rustix::termios::{QueueSelector, tcflush};

/// Shows `own`, and reads the others' codes until there are `count` in all. They may be pasted with
/// the words around them, and more than once. Of two with one key, the later is a correction.
pub fn gather(own: GuardianCode, count: usize, typed: impl BufRead) -> Result<Vec<GuardianCode>> {
    println!("Send this code to the other operators. It holds no secret.\n\n  {own}\n");
    let (mut codes, mut lines) = (vec![own], typed.lines());
    while codes.len() < count {
        println!("Paste their codes, and press Enter. {} to go.", count - codes.len());
        let line = lines.next().context("the input has ended before all codes had come")??;
        let words = line.split(|c: char| !c.is_alphanumeric());
        let found = Vec::from_iter(words.filter_map(|it| it.parse::<GuardianCode>().ok()));
        if found.is_empty() && !line.trim().is_empty() {
            println!("That line has no whole code. One that is cut or mistyped does not count.");
        }
        for code in found {
            match codes.iter().position(|it| it.identity == code.identity) {
                Some(0) => {}
                Some(earlier) => codes[earlier] = code,
                None => codes.push(code),
            }
        }
    }
    ensure!(codes.len() == count, "those are {} guardians with you, and not {count}", codes.len());
    Ok(codes)
}

/// Only a yes or a no is an answer. At a terminal it must follow the question, since a pasted chat
/// may have gone on after its last code.
pub fn is_confirmed(input: impl AsFd, typed: impl BufRead) -> Result<bool> {
    // It fails for a pipe or a file, whose writer means its answer.
    _ = tcflush(input, QueueSelector::IFlush);
    let mut lines = typed.lines();
    loop {
        println!("Do all have this fingerprint, and is the key file backed up? Type yes or no.");
        match lines.next().transpose()?.map(|it| it.trim().to_lowercase()).as_deref() {
            Some("yes" | "y") => return Ok(true),
            Some("no" | "n") | None => return Ok(false),
            Some(_) => {}
        }
    }
}

#[cfg(test)]
mod tests {
    use std::{
        fs::File,
        io::{BufReader, ErrorKind, Write},
    };

    use harbormint_crypto::ed25519::SigningKey;
    use rustix::{
        event::{PollFd, PollFlags, poll},
        fs::{Mode, OFlags},
        pty::{OpenptFlags, openpt, ptsname, unlockpt},
    };

    use super::*;

    #[test]
    fn codes_are_found_in_a_pasted_chat_and_a_surplus_or_a_lack_is_refused() {
        let codes = ["A", "B", "C", "D", "E"].map(|name| GuardianCode {
            identity: SigningKey::random(&mut rand::rng()).public(),
            name: name.into(),
            address: "quay.example:7400".into(),
        });
        let [a, b, c, d, e] = &codes;
        let cut = &d.to_string()[..40];
        let gather = |typed: String| gather(a.clone(), 4, typed.as_bytes());
        let chat = format!("Bo: \"{b}\"\r\n\nhere is mine\n{a},{b}\n{cut}\n {c} {d}.\n");
        assert_eq!(gather(chat).unwrap(), codes[..4]);
        assert!(gather(format!("{b} {c} {d} {e}\n")).is_err());
        assert!(gather(format!("{b} {c} {cut}\n")).is_err());

        let [old_a, old_b] = [a, b].map(|it| GuardianCode { name: "Typo".into(), ..it.clone() });
        assert_eq!(gather(format!("{old_a}\n{old_b}\n{b}\n{c}\n{d}\n")).unwrap(), codes[..4]);
    }

    #[test]
    fn a_yes_that_was_pasted_before_the_question_confirms_nothing() {
        let mut keys = File::from(openpt(OpenptFlags::RDWR | OpenptFlags::NOCTTY).unwrap());
        unlockpt(&keys).unwrap();
        let flags = OFlags::RDWR | OFlags::NOCTTY | OFlags::NONBLOCK;
        let terminal = rustix::fs::open(ptsname(&keys, Vec::new()).unwrap(), flags, Mode::empty());
        let terminal = File::from(terminal.unwrap());
        keys.write_all(b"Yes\n").unwrap();
        poll(&mut [PollFd::new(&terminal, PollFlags::IN)], None).unwrap();

        let waits = is_confirmed(&terminal, BufReader::new(&terminal)).unwrap_err();
        assert_eq!(waits.downcast_ref::<std::io::Error>().unwrap().kind(), ErrorKind::WouldBlock);
        assert!(is_confirmed(&terminal, &b"perhaps\n Yes\n"[..]).unwrap());
    }
}
