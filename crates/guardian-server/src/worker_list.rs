//! The file in which an operator lists the keys of their workers. It is read again each second.

use std::{fs, io, path::PathBuf, thread};

use harbormint_crypto::tweak::BaseKey;
use tokio::sync::watch;

use crate::limits::WORKER_NAME_CHARS_MAX;
use harbormint_guardian::{WorkerList, limits::SAMPLE_INTERVAL};

/// Follows the file for as long as the result is held. While it cannot be read, the list stands.
pub(super) fn follow(path: PathBuf) -> watch::Receiver<WorkerList> {
    let (show, list) = watch::channel(WorkerList::default());
    let mut last = None;
    let mut look = move || {
        let read = match fs::read(&path) {
            Err(error) if error.kind() == io::ErrorKind::NotFound => Ok(Vec::new()),
            read => read.map_err(|error| error.to_string()),
        };
        if last.replace(read.clone()).as_ref() != Some(&read) {
            match read.map(|bytes| parse(&String::from_utf8_lossy(&bytes))) {
                Ok((list, bad_lines)) => {
                    for line in bad_lines {
                        tracing::warn!(file = %path.display(), line, "this is no worker's key");
                    }
                    show.send_replace(list);
                }
                Err(error) => tracing::warn!("cannot read {}: {error}", path.display()),
            }
        }
        !show.is_closed()
    };
    look();
    // A thread, since a read from a network volume can hang.
    thread::spawn(move || {
        while look() {
            thread::sleep(SAMPLE_INTERVAL);
        }
    });
    list
}

/// Each line is a key and then perhaps a name. Also returns the numbers of the lines that are not.
fn parse(text: &str) -> (WorkerList, Vec<usize>) {
    let (mut list, mut bad_lines) = (WorkerList::new(), Vec::new());
    for (number, line) in (1..).zip(text.trim_start_matches('\u{feff}').lines()) {
        let line = line.split('#').next().unwrap_or_default().trim();
        let (key, name) = line.split_once(char::is_whitespace).unwrap_or((line, ""));
        // Anyone can prove a key of small order, such as a placeholder of zeros.
        match key.parse().ok().filter(|key| BaseKey::decode(*key).is_some()) {
            Some(public) => {
                let name = if name.is_empty() { &key[..8] } else { name.trim() };
                let name: String = name.chars().take(WORKER_NAME_CHARS_MAX).collect();
                list.insert(public, name.into());
            }
            None if line.is_empty() => {}
            None => bad_lines.push(number),
        }
    }
    (list, bad_lines)
}

#[cfg(test)]
mod tests {
    use harbormint_crypto::ed25519::SigningKey;

    use super::*;

    #[test]
    fn a_list_is_read_as_people_write_it_and_a_bad_line_costs_only_itself() {
        let keys = [1, 2, 3].map(|seed| SigningKey::from_seed([seed; 32]).public());
        let [a, b, c] = keys.map(|key| key.to_string());
        let (b, short) = (b.to_uppercase(), &c[1..]);
        let text = format!("\u{feff}{a}\r\n\n  {b}\t rack 2  # new\n# {c}\n{short}\n");
        let expected = [(keys[0], a[..8].into()), (keys[1], "rack 2".into())];
        assert_eq!(parse(&text), (expected.into(), vec![5]));
    }

    #[test]
    fn a_key_that_anyone_can_prove_is_not_listed() {
        let text = format!("{} placeholder\n01{}\n", "00".repeat(32), "00".repeat(31));
        assert_eq!(parse(&text), (WorkerList::new(), vec![1, 2]));
    }
}
