//! Printing a command's outcome, and its exit status. A full disk or a closed pipe changes no payment.

use std::{
    io::{self, Write},
    process::ExitCode,
};

use harbormint_wallet::{Error, Operation};

use super::report::{self, Report};

/// The exit status of an operation that may yet succeed, and so must not be repeated.
const UNFINISHED: u8 = 3;

/// Prints a command's outcome, after the earlier operations that it `finished` on its way.
pub fn print(outcome: Result<Report, Error>, finished: &[Operation], as_json: bool) -> ExitCode {
    let is_ok = outcome.is_ok();
    let Report { text, aside, mut json, unfinished, deed } =
        outcome.unwrap_or_else(|error| report::error(&error));
    let tell_news = || finished.iter().for_each(|operation| tell(&report::news(operation)));
    let printed = if as_json {
        json["finished"] = finished.iter().map(report::operation_json).collect();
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
    if unfinished {
        UNFINISHED.into()
    } else if is_ok && (printed.is_ok() || deed.is_some()) {
        ExitCode::SUCCESS
    } else {
        ExitCode::FAILURE
    }
}

fn tell(text: &str) {
    // There is nowhere left to complain.
    let _ = write_line(io::stderr(), text);
}

fn write_line(mut output: impl Write, text: &str) -> io::Result<()> {
    if text.is_empty() { Ok(()) } else { writeln!(output, "{text}") }
}
