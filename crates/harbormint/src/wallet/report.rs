//! What the wallet's commands print, for people and as JSON.

use std::{collections::BTreeSet, fmt::Display};

use harbormint_protocol::{Address, Amount, Invite, Payee, Token, TrySum};
use harbormint_wallet::{
    Balance, Error, Failure, Kind, Operation, Party, Progress, Status, Wallet,
};
use serde_json::{Value, json};

use super::{
    consent::Audience,
    wording::{self, failure_json, operation_json, sentence},
};

const STALE_COPY: &str = "These files are a copy or a backup, and may be out of date. `harbormint wallet \
                          restore` restores them, which moves all that is left here from the original.";
const COPY_IN_USE: &str = "Another copy of this wallet may be in use. The next command that is online \
                           drops all that it has spent.";

/// One command's result, in both forms.
#[derive(Default)]
pub struct Report {
    pub text: String,
    /// For people only. It goes to standard error, so that `text` can be piped.
    pub aside: String,
    pub json: Value,
    pub ending: Ending,
    pub is_mint_silent: bool,
    /// What the command has done with money. That stands even if the report cannot be printed.
    pub deed: Option<String>,
}

/// What the exit status says.
#[derive(Clone, Copy, Default, PartialEq, Eq)]
pub enum Ending {
    #[default]
    Success,
    Failure,
    /// An operation may yet succeed, or may have elsewhere or in part, and so must not be repeated.
    Unfinished,
}

impl Ending {
    /// Whoever hears "failed" of a payment makes all of it again.
    fn of(kind: Kind, failure: &Failure) -> Self {
        match (kind, failure) {
            (Kind::Redeem(..), Failure::PartlyPaid { .. }) => Self::Unfinished,
            _ => Self::Failure,
        }
    }
}

impl Report {
    /// Adds a line for people.
    pub fn adding(self, line: &str) -> Self {
        Self {
            aside: lines([self.aside, line.into()].into_iter().filter(|it| !it.is_empty())),
            ..self
        }
    }

    /// For a command that could not learn whether a restore elsewhere has taken the money.
    pub fn unchecked(mut self, silence: &Error) -> Self {
        if self.ending == Ending::Failure || self.is_mint_silent {
            return self;
        }
        let warning = format!(
            "This is as of the wallet's last contact, since {silence}. If you have restored your 12 \
             words on another device since, or used an image of this disk, a token from here may be \
             worthless."
        );
        self.json["warning"] = warning.as_str().into();
        Self { is_mint_silent: true, ..self.adding(&warning) }
    }

    pub fn of_restore(mut self, with_own_words: bool) -> Self {
        if with_own_words {
            self = self.adding(
                "That was with this wallet's own words: none were read. For those of a backup, run \
                 `harbormint wallet --folder NEW restore < BACKUP`.",
            );
        }
        self.adding(
            "Your address for locked notes is new: give payers what `harbormint wallet address` \
             prints now.",
        )
    }

    pub fn of_error(error: Value, ending: Ending, cause: Option<&Error>) -> Self {
        let aside =
            format!("error {}: {}", error["code"], error["message"].as_str().unwrap_or_default());
        let is_mint_silent = matches!(cause, Some(Error::NoAnswer { party: Party::Mint, .. }));
        Self { aside, json: json!({ "error": error }), ending, is_mint_silent, ..Self::default() }
    }
}

/// An error's number and message, and no more.
pub fn refusal(error: &Error) -> Report {
    let json = match error {
        Error::Preparing(failure) => failure_json(failure),
        _ => json!({ "code": error.code(), "message": error.to_string() }),
    };
    Report::of_error(json, Ending::Failure, Some(error))
}

/// For a command that has started no operation of its own.
pub fn error(error: &Error) -> Report {
    let mut report = refusal(error);
    match error {
        Error::Repeated(first) | Error::PaidBefore(first) => {
            report.json["operation"] = operation_json(first)
        }
        Error::Unshown(first) => {
            // Whoever hears "failed" pays again.
            (report.json["operation"], report.ending) = (operation_json(first), Ending::Unfinished);
            let next = match first.kind {
                Kind::Send | Kind::Lock(_) => {
                    format!(
                        "`harbormint wallet token {}` prints its token. After that",
                        first.number
                    )
                }
                _ => "`harbormint wallet history` shows how far it has come. From now on".into(),
            };
            report = report.adding(&format!("{next}, this command makes a second payment."));
        }
        Error::Preparing(Failure::Spent { .. }) => report = report.adding(COPY_IN_USE),
        Error::OtherAddress => report = report.adding("Give it to `harbormint wallet recover`."),
        _ => {}
    }
    report
}

/// For a command whose operation has started. This cannot fail: what cannot be read is left out.
pub fn progress(wallet: &Wallet, progress: &Progress) -> Report {
    let unfinished = |number: &u64, cause| {
        let error = json!({ "code": progress.code(), "message": progress.to_string(), "operation": number });
        Report::of_error(error, Ending::Unfinished, cause)
    };
    match progress {
        Progress::Done(op) if matches!(op.kind, Kind::Lock(_)) => locked(wallet, op),
        Progress::Done(op) => operation(wallet, op),
        Progress::Failed(op, failure) => failed(op, failure),
        Progress::Pending { number, why } => unfinished(number, Some(why)),
        Progress::InDoubt { number, .. } => unfinished(number, None),
    }
}

fn failed(op: &Operation, failure: &Failure) -> Report {
    let mut report = Report::of_error(failure_json(failure), Ending::of(op.kind, failure), None);
    report.json["operation"] = operation_json(op);
    match op.kind {
        Kind::Lock(_) | Kind::Redeem(..) | Kind::Change if op.lost > Amount::ZERO => {
            report.adding(COPY_IN_USE)
        }
        Kind::Restore(_) => report.adding(&wording::doubt(op).unwrap_or_default()),
        _ => report,
    }
}

/// Only a person is shown the words, since the output of a script may go to a log.
pub fn joined(wallet: &Wallet, audience: Audience) -> Result<Report, Error> {
    let (federation, address) = (wallet.federation(), wallet.address().to_string());
    let (name, n, t) = (&federation.charter().name, federation.n(), federation.t());
    let fee = wallet.fee().0;
    let report = Report {
        text: format!(
            "Joined {name:?}: {n} guardians, of which any {t} can issue notes.\n\
             Your address at the reserve is {address}"
        ),
        aside: format!(
            "The mint's fee is {fee} for each new note.\n\n\
             `harbormint wallet deposit` shows how to pay money in, and then turns it into notes. At a mint with play money:\n  \
             harbormint wallet faucet 1000\n  harbormint wallet deposit 1000\n"
        ),
        json: json!({
            "federation": federation.id(), "name": name, "guardians": n, "threshold": t,
            "address": address, "note_fee": fee, "unit": federation.charter().unit,
        }),
        ..Report::default()
    };
    if audience != Audience::Person || wallet.is_backed_up()? {
        return Ok(report);
    }
    let Report { text, aside, .. } = backup(wallet)?;
    Ok(report.adding(&format!("This is your backup:\n\n{text}\n\n{aside}")))
}

pub fn backed_up() -> Report {
    let text = "Those are the right words. Keep them safe, with the invite code.".into();
    Report { text, json: json!({ "confirmed": true }), ..Report::default() }
}

pub fn backup(wallet: &Wallet) -> Result<Report, Error> {
    let words = wallet.seed().words().to_string();
    let invite = Invite::new(wallet.federation(), wallet.gateways()).to_string();
    let paid: BTreeSet<_> = wallet.open_payees()?.iter().map(Payee::to_string).collect();
    let balance = wallet.balance()?;
    let not_covered = balance.locked.try_add(balance.unconfirmed)?;
    let asides = [
        Some(
            "Keep both the words and the invite code: `harbormint wallet restore` needs them. \
              Whoever has the words can take your money."
                .into(),
        ),
        (!paid.is_empty()).then(|| {
            "The other lines are the payees of locked payments that may be unclaimed.".into()
        }),
        (not_covered > Amount::ZERO).then(|| {
            format!(
                "Until `harbormint wallet check` reissues it, this may not cover {not_covered}."
            )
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
        aside:
            "Only you can spend notes that are locked to this address. It belongs to this folder \
                alone, and a restore changes it."
                .into(),
        json: json!({ "address": payee.to_string() }),
        ..Report::default()
    }
}

/// The first of `accounts` is the standing one. Of the others, only those that hold money are shown.
pub fn account(
    wallet: &Wallet,
    accounts: &[Address],
    held: Result<Vec<Amount>, Error>,
    are_all: bool,
) -> Result<Report, Error> {
    let text = accounts[0].to_string();
    let mut json = json!({ "address": text, "amount": null });
    let aside = match held {
        // The original may have had payouts since, to accounts that a copy does not know.
        _ if !are_all && wallet.is_copy()? => {
            format!("What your accounts hold is not known. {STALE_COPY}")
        }
        Ok(held) => {
            let total = held.iter().copied().try_sum()?;
            let rows = accounts.iter().zip(held).filter(|(_, amount)| *amount > Amount::ZERO);
            let row_json = |(address, amount): (&Address, _)| json!({ "address": address.to_string(), "amount": amount });
            json["accounts"] = rows.clone().map(row_json).collect();
            let rows = rows.map(|(address, amount)| format!("  {address} {amount}"));
            let is_partial = !are_all && wallet.may_lack_accounts()?;
            (json["amount"], json["is_partial"]) = (json!(total), is_partial.into());
            let sum = match is_partial {
                true => format!(
                    "Your accounts at the reserve hold at least {total}. Another device has used your \
                     12 words, and `harbormint wallet account --all` finds what it has redeemed."
                ),
                false => format!("Your accounts at the reserve hold {total}."),
            };
            lines([sum].into_iter().chain(rows))
        }
        Err(error) => format!("What your accounts hold is not known: {error}."),
    };
    Ok(Report { text, json, aside, ..Report::default() })
}

pub fn balance(wallet: &Wallet) -> Result<Report, Error> {
    let (balance, unfinished) = (wallet.balance()?, wallet.pending()?);
    let others = [
        (balance.pending, "pending: waiting for an answer"),
        (
            balance.unconfirmed,
            "unconfirmed: not yet reissued, so a payer or another device can still spend it",
        ),
        (balance.locked, "locked to you: final, spendable and in your backup after `check`"),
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
                .map(wording::unfinished)
                .chain(wallet.is_copy()?.then(|| STALE_COPY.into()))
                .chain(short_of_change(wallet)?),
        ),
        json: json!({
            "balance": balance_json(balance),
            "is_copy": wallet.is_copy()?,
            "offline_price_max": wallet.reach()?,
            "unfinished": unfinished.iter().map(operation_json).collect::<Value>(),
        }),
        ..Report::default()
    })
}

pub fn checked(wallet: &Wallet) -> Result<Report, Error> {
    let ending = if wallet.pending()?.is_empty() { Ending::Success } else { Ending::Unfinished };
    Ok(Report { ending, ..balance(wallet)? })
}

pub fn checked_payment(wallet: &Wallet, payment: &Operation) -> Report {
    let text = match payment.status {
        Status::Unclaimed if payment.lost == Amount::ZERO => {
            format!("The token for {} is not claimed yet.", payment.amount)
        }
        _ => wording::news(payment, wallet.fee()),
    };
    Report { text, json: operation(wallet, payment).json, ..Report::default() }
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

fn operation(wallet: &Wallet, operation: &Operation) -> Report {
    let balance = wallet.balance().ok().map(balance_json);
    let mut json = json!({ "operation": operation_json(operation), "balance": balance });
    let text = match (operation.kind, operation.status) {
        (Kind::Faucet(_) | Kind::Transfer(_), _) => sentence(operation, wallet.fee()),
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
            json["final"] = false.into();
            json["warning"] = "It is final, and in the backup, only once it is reissued.".into();
            format!(
                "Accepted {}. Only you can spend it.\n\
                 Run `harbormint wallet check` when you are online. That makes it final and spendable, \
                 unless an exact copy of this wallet has taken the same token. Until then your backup \
                 may not cover it: keep the token.",
                operation.amount
            )
        }
        _ => format!("{}{}", sentence(operation, wallet.fee()), what_is_left(wallet)),
    };
    let deed = Some(format!("Operation {}: {text}", operation.number));
    let aside = wording::doubt(operation).unwrap_or_default();
    Report { text, aside, json, deed, ..Report::default() }
}

/// For a token that is locked to a request which the wallet was waiting for.
pub fn paid_in_person(wallet: &Wallet, accepted: Operation, quoted_fee: Amount) -> Report {
    let now = wallet.operation(accepted.number).ok().flatten().unwrap_or(accepted);
    if !matches!(now.status, Status::Pending | Status::Done) {
        return progress(wallet, &Progress::of(now));
    }
    let mut json = json!({ "operation": operation_json(&now), "final": true });
    json["balance"] = json!(wallet.balance().ok().map(balance_json));
    let fee = if now.status == Status::Pending { quoted_fee } else { now.fee };
    let mut text = format!("Accepted {}. It is final.", now.amount);
    if fee > Amount::ZERO {
        let net = now.amount.try_sub(fee).unwrap_or_default();
        text += &format!(" The mint's fee is {fee}, which leaves {net}.");
    }
    let aside = match now.status {
        Status::Pending => {
            "It is spendable, and in your backup, once `harbormint wallet check` has reissued it. Keep the token until then."
        }
        _ => "",
    };
    Report { deed: Some(text.clone()), text, aside: aside.into(), json, ..Report::default() }
}

pub fn sent(wallet: &Wallet, payment: &Operation, token: &Token) -> Report {
    let (amount, left) = (payment.amount, what_is_left(wallet));
    let aside = format!("Whoever has this token can take the {amount}.{left}");
    let aside = lines([aside].into_iter().chain(short_of_change(wallet).ok().flatten()));
    with_token(operation(wallet, payment), token, aside)
}

fn locked(wallet: &Wallet, payment: &Operation) -> Report {
    let (amount, left) = (payment.amount, what_is_left(wallet));
    let aside = format!("Only the payee can take the {amount}, with this token.{left}");
    match wallet.locked_token(payment.number) {
        Ok(token) => with_token(operation(wallet, payment), &token, aside),
        Err(why) => progress(wallet, &Progress::Pending { number: payment.number, why }),
    }
}

fn with_token(mut report: Report, token: &impl Display, aside: String) -> Report {
    report.json["token"] = token.to_string().into();
    Report { text: token.to_string(), aside, ..report }
}

fn what_is_left(wallet: &Wallet) -> String {
    if wallet.is_copy().unwrap_or_default() {
        return format!(" You can spend nothing yet. {STALE_COPY}");
    }
    wallet.balance().map(|it| format!(" You can spend {}.", it.spendable)).unwrap_or_default()
}

pub fn token(token: &impl Display, amount: Amount) -> Report {
    let text = token.to_string();
    Report { json: json!({ "token": text, "amount": amount }), text, ..Report::default() }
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

fn lines(lines: impl Iterator<Item = String>) -> String {
    lines.collect::<Vec<_>>().join("\n")
}

fn balance_json(Balance { spendable, pending, unconfirmed, locked, unclaimed }: Balance) -> Value {
    json!({
        "spendable": spendable, "pending": pending,
        "unconfirmed": unconfirmed, "locked": locked, "unclaimed": unclaimed,
    })
}

#[cfg(test)]
mod tests {
    use harbormint_protocol::{decode, encode};
    use harbormint_wallet::{Cause, Destination, RedeemStep};

    use super::{
        super::output::{News, print},
        *,
    };

    #[test]
    fn a_redemption_that_is_half_paid_does_not_exit_as_one_that_may_be_repeated() {
        let kind = Kind::Redeem(Destination::Own, RedeemStep::Spending);
        let head = (1u64, 0u64, kind, Amount(16), Status::Failed(Cause::Spent), Amount(8));
        // It has no fee, receipt or request in flight.
        let redeem: Operation = decode(&encode(&(head, Amount::ZERO, 0u32, 0u32, false))).unwrap();
        let status =
            |failure: &Failure| print(Ok(failed(&redeem, failure)), &News::default(), false);
        let spent = Failure::Spent { lost: Amount(8), kept: Amount::ZERO };
        assert_eq!(status(&spent), 1.into());
        assert_eq!(status(&Failure::PartlyPaid { paid: Amount(8), cause: spent.into() }), 3.into());
    }
}
