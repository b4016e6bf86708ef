//! Mint updates: amendments that a payer hands to a payee who is offline.

use harbormint_protocol::{MintUpdate, Pasted, TextKind};
use harbormint_wallet::{Error, Wallet};
use serde_json::json;

use super::report::Report;

pub fn shown(update: &MintUpdate) -> Report {
    let text = update.to_string();
    let aside = "The payee receives this like a token, or in one text with it. It holds no money.";
    Report { json: json!({ "update": text }), text, aside: aside.into(), ..Report::default() }
}

/// Takes the update in `text`, if it has one. Returns a report if it has no other code.
pub fn take(wallet: &Wallet, text: &str) -> Result<Option<Report>, Error> {
    let codes = Pasted::new(text)?.codes();
    let updates = codes.iter().filter(|code| code.kind == TextKind::MintUpdate).count();
    if updates == 0 {
        return Ok(None);
    }
    wallet.take_update(&text.parse()?)?;
    let amendments = wallet.federation().amendments().0.len();
    Ok((updates == codes.len()).then(|| Report {
        text: "The wallet has the mint's new keys. That was no payment: now receive the token."
            .into(),
        json: json!({ "amendments": amendments }),
        ..Report::default()
    }))
}
