//! Printing a command's outcome, and its exit status. A full disk or a closed pipe changes no payment.

use std::{
    collections::BTreeMap,
    io::{self, Write},
    process::ExitCode,
};

use harbormint_protocol::{NoteFee, WindDown};
use harbormint_wallet::{Error, Operation, Wallet, quote_large_numbers};
use serde_json::{Value, json};

use super::{
    report::{self, Ending, Report},
    wording,
};

/// The exit status of an operation that may yet succeed, and so must not be repeated.
const UNFINISHED: u8 = 3;

/// What a command has done or found on its way, however it ends.
#[derive(Default)]
pub struct News {
    /// Earlier operations that have ended.
    pub finished: Vec<Operation>,
    /// What shops have answered to some of those, by their numbers.
    pub deliveries: BTreeMap<u64, Report>,
    pub note_fee: NoteFee,
    /// It may have delivered tokens to shops.
    pub is_check: bool,
    /// It has a key, and has not learnt that this has paid nothing.
    pub is_key_in_doubt: bool,
    pub has_proxy: bool,
    pub has_gateways: bool,
    pub went_direct: bool,
    pub was_copy: bool,
    pub needs_backup: bool,
    pub wind_down: Option<WindDown>,
    /// The payment that its outcome shows. The wallet stays locked until that is printed and recorded.
    pub shown: Option<(Wallet, u64)>,
}

impl News {
    fn words(&self, operation: &Operation) -> String {
        match self.deliveries.get(&operation.number) {
            Some(Report { text, aside, .. }) => {
                format!("Operation {}: {}", operation.number, format!("{text} {aside}").trim())
            }
            None => wording::news(operation, self.note_fee),
        }
    }

    fn json(&self, operation: &Operation) -> Value {
        let mut json = wording::operation_json(operation);
        if let Some(delivery) = self.deliveries.get(&operation.number) {
            for key in ["proof", "error"] {
                json[key] = delivery.json[key].clone();
            }
        }
        json
    }
}

/// Prints a command's outcome, with its `news`.
pub fn print(outcome: Result<Report, Error>, news: &News, as_json: bool) -> ExitCode {
    let mut report = outcome.unwrap_or_else(|error| match error {
        _ if news.is_key_in_doubt && !is_about_input(&error) => Report {
            ending: Ending::Unfinished,
            ..report::error(&error).adding(
                "A payment with this key may have been made. Run the same command again: it pays \
                 nobody twice.",
            )
        },
        Error::NoAnswer { .. } | Error::Stopped if !news.is_check => {
            report::error(&error).adding("This command has paid nothing. You can run it again.")
        }
        _ => report::error(&error),
    });
    if report.is_mint_silent && news.has_proxy {
        report = report.adding("The environment names a proxy. See that it is running.");
    } else if report.is_mint_silent && news.has_gateways && !news.went_direct {
        report = report.adding(
            "If only the gateway is at fault, `--direct` asks the guardians. They then see your network address.",
        );
    }
    for (is_so, key, words) in [
        (
            news.was_copy,
            "was_copy",
            "These files were a copy or a backup, so the wallet has been restored. That moves the \
             money here from any other copy, takes back unclaimed tokens that were made since the \
             copy, and changes your address for locked notes.",
        ),
        (
            news.went_direct,
            "went_direct",
            "No gateway answered in time, so the wallet went direct. The guardians have seen your \
             network address.",
        ),
        (
            news.needs_backup,
            "needs_backup",
            "If this folder is lost, only your 12 words bring the money back. Write down what \
             `harbormint wallet words` prints, and then run `harbormint wallet words --confirm`.",
        ),
    ] {
        if is_so {
            report.json[key] = true.into();
            report = report.adding(words);
        }
    }
    if let Some(WindDown { notice, successor }) = &news.wind_down {
        let (notice, successor) = (&**notice, successor.as_deref());
        report.json["winding_down"] = json!({ "notice": notice, "successor": successor });
        let next = successor.map(|invite| format!(
            "\nThey recommend the mint {invite}\nIf it has this reserve, join it in another --folder, and give \
             the address that this prints to `redeem AMOUNT --to ADDRESS` here. `transfer all --to \
             ADDRESS` moves what you have redeemed already. Then `deposit` it there. If not, use `cash-out`."
        ));
        report = report.adding(&format!(
            "This mint is winding down, so redeem your money. Its operators say: \"{notice}\"{}\n\
             Once it is off, your words find only the first address that `account` lists. \
             `transfer all --to` that address moves the rest there.",
            next.unwrap_or_default()
        ));
    }
    let Report { text, aside, mut json, ending, deed, .. } = report;
    let tell_news = || news.finished.iter().for_each(|operation| tell(&news.words(operation)));
    let printed = if as_json {
        json["finished"] = news.finished.iter().map(|operation| news.json(operation)).collect();
        quote_large_numbers(&mut json);
        write_line(io::stdout(), &json.to_string()).inspect_err(|_| tell_news())
    } else {
        tell_news();
        write_line(io::stdout(), &text)
    };
    if let Err(error) = &printed {
        tell(&format!("The result cannot be printed: {error}."));
        tell(deed.as_deref().unwrap_or_default());
    }
    if !as_json || printed.is_err() {
        tell(&aside);
    }
    if let (Ok(()), Some((wallet, number))) = (&printed, &news.shown) {
        // If this fails, an equal payment is refused, and says what to do.
        let _ = wallet.note_shown(*number);
    }
    match ending {
        Ending::Unfinished => UNFINISHED.into(),
        Ending::Success if printed.is_ok() || deed.is_some() => ExitCode::SUCCESS,
        Ending::Success | Ending::Failure => ExitCode::FAILURE,
    }
}

/// Whether no run of the same command line can have paid.
fn is_about_input(error: &Error) -> bool {
    matches!(
        error,
        Error::Text(_)
            | Error::BadAmount
            | Error::UnclearAmount(_)
            | Error::BadLabel
            | Error::BadList(_)
            | Error::KeyReused(_)
            | Error::CashOut(_)
    )
}

/// Writes a line for people, on standard error.
pub fn tell(text: &str) {
    // There is nowhere left to complain.
    let _ = write_line(io::stderr(), text);
}

fn write_line(mut output: impl Write, text: &str) -> io::Result<()> {
    if text.is_empty() { Ok(()) } else { writeln!(output, "{text}") }
}
