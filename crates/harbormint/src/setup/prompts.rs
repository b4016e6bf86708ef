//! What `setup run` asks its operator.

use std::io::{self, BufRead};

use anyhow::{Context, Result, ensure};
use harbormint_protocol::GuardianCode;

/// Shows `own`, and reads the others' codes until there are `count` in all. They may be pasted with
/// the words around them, and more than once.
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
            if !codes.contains(&code) {
                codes.push(code);
            }
        }
    }
    ensure!(codes.len() == count, "those are {} guardians with you, and not {count}", codes.len());
    Ok(codes)
}

/// Only a yes or a no is an answer: other lines may be left over from pasting.
pub fn is_confirmed() -> Result<bool> {
    let mut lines = io::stdin().lines();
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
    use harbormint_crypto::ed25519::SigningKey;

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
    }
}
