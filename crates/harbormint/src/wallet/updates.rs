//! Mint updates: amendments that a payer hands to a payee who is offline.

use harbormint_protocol::{Pasted, TextKind};
use harbormint_wallet::{Error, Wallet};
use serde_json::json;

use super::report::Report;

/// The amendments `after` that many, or else the newest. It says so if they do not all fit.
pub fn shown(wallet: &Wallet, after: Option<usize>) -> Report {
    let update = after.map_or_else(|| wallet.newest_update(), |known| wallet.update_after(known));
    let wanted = wallet.federation().amendments().0.len().saturating_sub(after.unwrap_or(0));
    let rest = match (wanted - update.0.len(), after) {
        (0, _) => String::new(),
        (left_out, None) => format!(
            "The first {left_out} amendments do not fit. A payee that lacks any of those needs the \
             `--after N` that its wallet names when it refuses the token."
        ),
        (_, Some(known)) => {
            format!("Not all fit. The payee also needs `--after {}`.", known + update.0.len())
        }
    };
    let text = update.to_string();
    let aside = "The payee receives this like a token, or in one text with it. It holds no money.";
    Report { json: json!({ "update": text }), text, aside: aside.into(), ..Report::default() }
        .adding(&rest)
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
