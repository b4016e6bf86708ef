//! What the wallet's commands print, for people and as JSON.

use std::{collections::BTreeSet, fmt::Display, time::SystemTime};

use harbormint_protocol::{Address, Amount, Invite, LockedToken, Payee, Token, encode};
use harbormint_wallet::{Balance, Error, Kind, Operation, Status, Wallet};
use serde_json::{Value, json};

const TAKEN_ELSEWHERE: &str = "another device with your 12 words has taken it";

/// One command's result, in both forms.
#[derive(Default)]
pub struct Report {
    pub text: String,
    /// For people only. It goes to standard error, so that `text` can be piped.
    pub aside: String,
    pub json: Value,
    /// An operation may yet succeed, or may have elsewhere, and so must not be repeated.
    pub unfinished: bool,
    /// What the command has done with money. That stands even if the report cannot be printed.
    pub deed: Option<String>,
}

pub fn error(error: &Error) -> Report {
    let mut json = json!({ "error": error_json(error) });
    if let Error::Repeated(first) = error {
        json["operation"] = operation_json(first);
    }
    let aside = format!("error {}: {error}", error.code());
    let unfinished = error.unfinished().is_some()
        || matches!(error, Error::TakenElsewhere { .. } | Error::ClaimedElsewhere);
    Report { aside, json, unfinished, ..Report::default() }
}

/// How an earlier operation has ended on the way of a command.
pub fn news(operation: &Operation) -> String {
    let doubt = doubt(operation).map(|doubt| format!(" {doubt}")).unwrap_or_default();
    format!("Operation {}: {}{doubt}", operation.number, sentence(operation))
}

/// An operation that was left pending can be in a copy of the files, which may have completed it.
fn doubt(operation: &Operation) -> Option<&'static str> {
    match (operation.kind, operation.status) {
        (_, Status::Unknown) => Some(
            "If this wallet is a backup or has a copy, that may have finished this very payment: \
             look there before you ask the payer to pay again.",
        ),
        (Kind::Receive | Kind::Accept, Status::Spent) => Some(
            "If this wallet is a backup or has a copy, that may have received this very token.",
        ),
        (Kind::Deposit(_), Status::Spent) => Some("If that device is lost, restore this one."),
        _ => None,
    }
}

pub fn joined(wallet: &Wallet) -> Report {
    let (federation, address) = (wallet.federation(), wallet.address().to_string());
    let (name, n, t) = (&federation.charter().name, federation.n(), federation.t());
    Report {
        text: format!(
            "Joined {name:?}: {n} guardians, of which any {t} can issue notes.\n\
             Your address at the reserve is {address}"
        ),
        aside: "\nTo get some notes:\n  harbormint wallet faucet 1000\n  harbormint wallet deposit 1000"
            .into(),
        json: json!({
            "federation": federation.id(), "name": name, "guardians": n, "threshold": t,
            "address": address,
        }), ..Report::default() }
}

pub fn backup(wallet: &Wallet) -> Result<Report, Error> {
    let words = wallet.seed().words().to_string();
    let invite = Invite::new(wallet.federation(), wallet.gateways().into()).to_string();
    let paid: BTreeSet<_> = wallet.open_payees()?.iter().map(Payee::to_string).collect();
    let balance = wallet.balance()?;
    let not_covered = balance.locked.try_add(balance.unconfirmed)?;
    let asides = [
        Some("Keep both the words and the invite code: `harbormint wallet restore` needs them. \
              Whoever has the words can take your money.".into()),
        (!paid.is_empty()).then(|| {
            "To get back a locked token that is not claimed, give its payee's address to `--paid`.".into()
        }),
        (not_covered > Amount::ZERO).then(|| {
            format!("Until `harbormint wallet check` reissues it, this may not cover {not_covered}.")
        }),
    ];
    Ok(Report {
        json: json!({ "words": words, "invite": invite, "paid": paid, "not_covered": not_covered }),
        text: lines([words, invite].into_iter().chain(paid)),
        aside: lines(asides.into_iter().flatten()),
        ..Report::default()
    })
}

pub fn payee(payee: Payee) -> Report {
    Report {
        text: payee.to_string(),
        aside: "Notes that are locked to this address are final even offline. It belongs to this \
                folder alone, and a restore changes it."
            .into(),
        json: json!({ "address": payee.to_string() }),
        ..Report::default()
    }
}

pub fn account(address: Address, held: Result<Amount, Error>) -> Report {
    Report {
        text: address.to_string(),
        json: json!({ "address": address.to_string(), "amount": held.as_ref().ok() }),
        aside: match held {
            Ok(amount) => format!("This account at the reserve holds {amount}."),
            Err(error) => format!("What it holds is not known: {error}."),
        },
        ..Report::default()
    }
}

pub fn balance(wallet: &Wallet) -> Result<Report, Error> {
    let (balance, unfinished) = (wallet.balance()?, wallet.pending()?);
    let others = [
        (balance.pending, "pending: waiting for an answer"),
        (
            balance.unconfirmed,
            "unconfirmed: not yet reissued, so a payer or another device can still spend it",
        ),
        (balance.locked, "locked to you: final, but not spendable or in your backup until `check`"),
        (balance.unclaimed, "sent, and not yet seen spent"),
    ];
    let shown = others.into_iter().filter(|(amount, _)| *amount > Amount::ZERO);
    let rows: Vec<_> = [(balance.spendable, "spendable")].into_iter().chain(shown).collect();
    let width = rows.iter().map(|(amount, _)| amount.to_string().len()).max().unwrap_or(0);
    Ok(Report {
        text: lines(rows.iter().map(|(amount, label)| format!("{amount:>width$} {label}"))),
        aside: lines(
            unfinished
                .iter()
                .map(|operation| {
                    let (number, kind, amount) =
                        (operation.number, kind(operation), operation.amount);
                    format!("Operation {number} ({kind} {amount}) is not finished.")
                })
                .chain(short_of_change(wallet)?),
        ),
        json: json!({
            "balance": balance_json(balance),
            "offline_price_max": wallet.reach()?,
            "unfinished": unfinished.iter().map(operation_json).collect::<Value>(),
        }),
        ..Report::default()
    })
}

pub fn checked(wallet: &Wallet) -> Result<Report, Error> {
    Ok(Report { unfinished: !wallet.pending()?.is_empty(), ..balance(wallet)? })
}

pub fn checked_token(amount: Amount, spent: Amount, is_for_another: bool) -> Report {
    let state = match spent {
        Amount::ZERO if is_for_another => {
            "none of it is spent. It is locked to another address, so it is no payment here".into()
        }
        Amount::ZERO => "none of it is spent. It is not yours until you receive it".into(),
        _ if spent == amount => "all of it is spent".into(),
        _ => format!("{spent} of it is spent"),
    };
    Report {
        text: format!("The token is genuine and for {amount}, and {state}."),
        json: json!({ "amount": amount, "spent": spent, "locked_to_another": is_for_another }),
        ..Report::default()
    }
}

/// The operation is on disk, so this cannot fail. A balance that cannot be read is left out.
pub fn operation(wallet: &Wallet, operation: &Operation) -> Report {
    let balance = wallet.balance().ok().map(balance_json);
    let mut json = json!({ "operation": operation_json(operation), "balance": balance });
    let text = match (operation.kind, operation.status) {
        (Kind::Faucet(_), _) => sentence(operation),
        (Kind::Receive, Status::Pending) => {
            let warning = "The token can still be double-spent until it is reissued: the payer \
                           can spend it again, and may have done so already.";
            json["warning"] = warning.into();
            format!(
                "The token is genuine and for {}, but the money is NOT yours yet.\n{warning}\n\
                 Run `harbormint wallet check` as soon as you are online.",
                operation.amount
            )
        }
        (Kind::Accept, Status::Pending) => {
            json["final"] = true.into();
            json["warning"] = "The backup does not cover it until it is reissued.".into();
            format!(
                "Accepted {}. The payment is final: nobody else can spend it.\n\
                 Run `harbormint wallet check` when you are online. Until then you cannot spend it, \
                 and your backup does not cover it: keep the token.",
                operation.amount
            )
        }
        _ => format!("{}{}", sentence(operation), what_is_left(wallet)),
    };
    let deed = Some(format!("Operation {}: {text}", operation.number));
    Report { text, json, deed, ..Report::default() }
}

pub fn sent(wallet: &Wallet, payment: &Operation, token: &Token) -> Report {
    let (amount, left) = (payment.amount, what_is_left(wallet));
    let aside = format!("Whoever has this token can take the {amount}.{left}");
    let aside = lines([aside].into_iter().chain(short_of_change(wallet).ok().flatten()));
    with_token(operation(wallet, payment), token, aside)
}

pub fn locked(wallet: &Wallet, payment: &Operation, token: &LockedToken) -> Report {
    let (amount, left) = (payment.amount, what_is_left(wallet));
    let aside = format!("Only the payee can take the {amount}, with this token.{left}");
    with_token(operation(wallet, payment), token, aside)
}

/// For a balance or a token, if the question whether the wallet is overtaken got no answer.
pub fn unchecked(mut report: Report) -> Report {
    let warning = "The mint did not answer, so these notes are not checked. They are worthless if \
                   your 12 words have been restored on another device.";
    report.json["warning"] = warning.into();
    report.aside = lines([report.aside, warning.into()].into_iter().filter(|it| !it.is_empty()));
    report
}

fn with_token(mut report: Report, token: &impl Display, aside: String) -> Report {
    report.json["token"] = token.to_string().into();
    Report { text: token.to_string(), aside, ..report }
}

fn what_is_left(wallet: &Wallet) -> String {
    wallet.balance().map(|it| format!(" You can spend {}.", it.spendable)).unwrap_or_default()
}

pub fn restored(wallet: &Wallet, restore: &Operation, own_words: bool) -> Report {
    let asides = [
        own_words.then_some(
            "That was with this wallet's own words: none were read. For those of a backup, run \
             `harbormint wallet --folder NEW restore INVITE`.",
        ),
        Some(
            "Your address for locked notes is new: give payers what `harbormint wallet address` \
             prints now.",
        ),
    ];
    let aside = lines(asides.into_iter().flatten().map(String::from));
    Report { aside, ..operation(wallet, restore) }
}

pub fn token(token: &impl Display, amount: Amount) -> Report {
    let text = token.to_string();
    Report { json: json!({ "token": text, "amount": amount }), text, ..Report::default() }
}

pub fn history(newest_first: &[Operation]) -> Report {
    let row = |number: &str, when: &str, kind: &str, amount: &str, status: &str| {
        format!("{number:>4}  {when:<12}{kind:<10}{amount:>15}  {status}")
    };
    let rows = newest_first.iter().rev().map(|op| {
        let status = match (op.failure(), op.status) {
            (Some(error @ Error::ClaimedElsewhere), _) => format!("made: {error}"),
            (Some(error), _) => match doubt(op) {
                Some(doubt) => format!("failed: {error}. {doubt}"),
                None => format!("failed: {error}"),
            },
            (None, Status::Unknown) => {
                format!("not known: {TAKEN_ELSEWHERE}. {}", doubt(op).unwrap_or_default())
            }
            (None, Status::Returning(number)) => format!("being taken back: see {number}"),
            (None, Status::Returned(number)) if is_partly_spent(op) => {
                format!("{} spent, the rest returned: see {number}", op.lost)
            }
            (None, Status::Returned(number)) => format!("returned: see {number}"),
            (None, _) if is_partly_spent(op) => format!("{} of it spent", op.lost),
            (None, _) if op.kind == Kind::Gone => "a token's notes, spent elsewhere".into(),
            (None, Status::Unclaimed) => "not seen spent".into(),
            (None, Status::Done) if op.cashed_out() > Amount::ZERO => "paid to your account".into(),
            (None, _) => status(op).into(),
        };
        let status =
            if op.fee == Amount::ZERO { status } else { format!("{status}, fee {}", op.fee) };
        row(&op.number.to_string(), &ago(op.began_at_s), kind(op), &op.amount.to_string(), &status)
    });
    Report {
        text: lines([row("#", "when", "what", "amount", "status")].into_iter().chain(rows)),
        json: json!({ "operations": newest_first.iter().rev().map(operation_json).collect::<Value>() }),
        ..Report::default()
    }
}

/// A warning, if some price that the wallet could afford needs a network.
fn short_of_change(wallet: &Wallet) -> Result<Option<String>, Error> {
    let reach = wallet.reach()?;
    Ok((reach < wallet.balance()?.spendable).then(|| {
        let remedy = match wallet.fee().0 {
            Amount::ZERO => "`harbormint wallet check` gets change",
            _ => "Online, the wallet makes change for a fee",
        };
        format!("Offline, some prices above {reach} cannot be paid. {remedy}.")
    }))
}

/// Whether it is a token of which others have spent some, but not all.
fn is_partly_spent(operation: &Operation) -> bool {
    operation.kind == Kind::Send && (1..operation.amount.0).contains(&operation.lost.0)
}

/// How an operation stands.
fn sentence(operation: &Operation) -> String {
    let amount = operation.amount;
    match operation.failure() {
        Some(error @ Error::ClaimedElsewhere) => {
            return format!("Deposited {amount}, but {error}.");
        }
        Some(error) => return format!("FAILED to {} {amount}: {error}.", kind(operation)),
        None => {}
    }
    let cashed_out = operation.cashed_out();
    let what = match operation.kind {
        _ if operation.status == Status::Unknown => format!(
            "It is NOT KNOWN whether the token for {amount} was a new payment: {TAKEN_ELSEWHERE}."
        ),
        _ if cashed_out > Amount::ZERO => format!(
            "The mint has stopped issuing notes, so {cashed_out} goes to your account at the reserve \
             instead. That is not private: whoever knows the amount can find your account."
        ),
        Kind::Faucet(_) => format!("The faucet put {amount} in your account at the reserve."),
        Kind::Deposit(_) => format!("Deposited {amount}."),
        Kind::Lock(_) if operation.status == Status::Unclaimed => {
            format!("Locked {amount}. `harbormint wallet token {}` prints it.", operation.number)
        }
        Kind::Lock(_) => format!("The payee has claimed the token for {amount}."),
        Kind::Send if is_partly_spent(operation) => format!(
            "Of the token for {amount}, {} is spent. The mint does not say by whom.",
            operation.lost
        ),
        Kind::Send if operation.status == Status::Unclaimed => {
            format!(
                "Put {amount} in a token. `harbormint wallet token {}` prints it.",
                operation.number
            )
        }
        Kind::Send => format!(
            "The token for {amount} is spent. The mint does not say by whom: the payee, anyone \
             else who saw it, or a restore with your 12 words."
        ),
        Kind::Overtaken => format!(
            "Another device with your 12 words has taken {amount}, by a restore or a payment. If \
             that was not you, someone else has your words."
        ),
        Kind::Gone => format!(
            "Notes worth {amount} have left your balance. They were in a token that the mint did not \
             reissue, and are now spent. Anyone who had that token can have done it."
        ),
        Kind::Restore(_) => format!("Restored notes worth {amount}."),
        Kind::FindDeposits => "The reserve has answered, and any deposit is taken up.".into(),
        Kind::Receive | Kind::Accept => format!("Received {amount}."),
        Kind::Redeem(account) => format!("The reserve paid {amount} to {}.", Address(account)),
        Kind::Change => format!("Made change for {amount}."),
    };
    match operation.fee {
        Amount::ZERO => what,
        fee => format!("{what} The mint's fee was {fee}."),
    }
}

fn kind(operation: &Operation) -> &'static str {
    match operation.kind {
        Kind::Faucet(_) => "faucet",
        Kind::Deposit(_) => "deposit",
        Kind::Send => "send",
        Kind::Lock(_) => "lock",
        Kind::Receive | Kind::Accept => "receive",
        Kind::Restore(_) | Kind::FindDeposits => "restore",
        Kind::Redeem(_) => "redeem",
        Kind::Change => "change",
        Kind::Overtaken => "overtaken",
        Kind::Gone => "gone",
    }
}

fn status(operation: &Operation) -> &'static str {
    match operation.status {
        Status::Pending => "pending",
        Status::Unclaimed => "unclaimed",
        Status::Done if operation.kind == Kind::Send => "spent",
        Status::Done => "done",
        Status::Returning(_) => "returning",
        Status::Returned(_) => "returned",
        Status::Unknown => "unknown",
        // The reserve has moved the money, and a member who heard "failed" would deposit again.
        Status::Spent if matches!(operation.kind, Kind::Deposit(_)) => "elsewhere",
        Status::Spent | Status::Refused(_) | Status::Closed(_) => "failed",
    }
}

fn ago(time_s: u64) -> String {
    #[expect(clippy::disallowed_methods, reason = "the history is in wall time")]
    let now_s = SystemTime::UNIX_EPOCH.elapsed().unwrap_or_default().as_secs();
    match now_s.saturating_sub(time_s) / 60 {
        0 => "just now".into(),
        minutes @ ..120 => format!("{minutes} min ago"),
        minutes @ ..2880 => format!("{} h ago", minutes / 60),
        minutes => format!("{} d ago", minutes / 1440),
    }
}

fn lines(lines: impl Iterator<Item = String>) -> String {
    lines.collect::<Vec<_>>().join("\n")
}

pub fn operation_json(operation: &Operation) -> Value {
    let receipts = operation.receipts.iter().map(|receipt| {
        let (fact, bytes) = (receipt.fact, hex::encode(encode(receipt)));
        json!({ "request": fact.id, "position": fact.position, "bytes": bytes })
    });
    json!({
        "number": operation.number,
        "time": operation.began_at_s,
        "kind": kind(operation),
        "amount": operation.amount,
        "fee": operation.fee,
        "spent": (operation.kind == Kind::Send).then_some(operation.lost),
        "cashed_out": operation.cashed_out(),
        "paid": matches!(operation.kind, Kind::Redeem(_)).then(|| operation.paid_out()),
        "status": status(operation),
        "error": operation.failure().as_ref().map(error_json),
        "warning": doubt(operation),
        "receipts": receipts.collect::<Value>(),
    })
}

fn balance_json(Balance { spendable, pending, unconfirmed, locked, unclaimed }: Balance) -> Value {
    json!({
        "spendable": spendable, "pending": pending,
        "unconfirmed": unconfirmed, "locked": locked, "unclaimed": unclaimed,
    })
}

fn error_json(error: &Error) -> Value {
    let mut json = json!({ "code": error.code(), "message": error.to_string() });
    match error {
        Error::Spent { lost, kept } => (json["lost"], json["kept"]) = (json!(lost), json!(kept)),
        Error::PartlyPaid { paid, .. } => json["paid"] = json!(paid),
        Error::TakenElsewhere { number } => json["operation"] = json!(number),
        _ => {}
    }
    if let Some(number) = error.unfinished() {
        json["operation"] = json!(number);
    }
    json
}
