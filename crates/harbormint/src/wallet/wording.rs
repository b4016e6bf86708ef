//! How one operation is put, for people and as JSON.

use harbormint_protocol::{Address, Amount, Conflict, NoteFee, encode};
use harbormint_reserve::Holding;
use harbormint_wallet::{
    Cause, DepositStep, Destination, Failure, Kind, Operation, RedeemStep, RestoreStep, Status,
    now_s,
};
use serde_json::{Value, json};

const TAKEN_ELSEWHERE: &str = "another device with your 12 words has taken it";
const CLAIMED_ELSEWHERE: &str = "another device with your 12 words has claimed this deposit";

/// How an operation stands that the command did not start.
pub fn news(operation: &Operation, note_fee: NoteFee) -> String {
    if operation.status == Status::Pending {
        return unfinished(operation);
    }
    let doubt = doubt(operation).map(|doubt| format!(" {doubt}")).unwrap_or_default();
    format!("Operation {}: {}{doubt}", operation.number, sentence(operation, note_fee))
}

/// What the wallet cannot know about an operation that has ended, and what the member can do.
pub fn doubt(operation: &Operation) -> Option<String> {
    if let Some(untraced) = untraced(operation).filter(|it| *it > Amount::ZERO) {
        return Some(format!(
            "Up to {untraced} more is missing. An earlier release locked it to payees, and did not \
             record to whom. If one of them has not claimed a payment, get the address that you \
             paid, and run `harbormint wallet restore --paid ADDRESS`."
        ));
    }
    let doubt = match (operation.kind, operation.status) {
        (_, Status::Unknown) => {
            "If this wallet is a backup or has a copy, that may have finished this very payment: \
             look there before you ask the payer to pay again."
        }
        (Kind::Receive | Kind::Accept, Status::Failed(Cause::Spent)) => {
            "If this wallet is a backup or has a copy, that may have received this very token."
        }
        (_, Status::Elsewhere) => "If that device is lost, restore this one.",
        (_, Status::Overtaken) => "Ask the payee whether the money has arrived.",
        _ => return None,
    };
    Some(doubt.into())
}

/// What a pending operation waits for.
pub fn unfinished(operation: &Operation) -> String {
    let (number, amount) = (operation.number, operation.amount);
    let step = match operation.kind {
        Kind::Restore(RestoreStep::Searching) | Kind::FindDeposits => {
            return format!(
                "Operation {number} (restore) is not finished. It is still looking for your money, so there may be more."
            );
        }
        Kind::Faucet(_) | Kind::Transfer(_) | Kind::Deposit(_, DepositStep::Transferring) => {
            "It waits for the reserve"
        }
        Kind::Deposit(_, DepositStep::Claiming) => {
            "The money has left your account, and waits for the mint"
        }
        Kind::Redeem(_, RedeemStep::Delivering) => {
            "The mint has taken it, and the reserve is yet to pay"
        }
        _ => "It waits for the mint",
    };
    format!("Operation {number} ({} {amount}) is not finished. {step}.", kind(operation))
}

/// What the history shows: of money that has come in, what has arrived.
pub fn amount(operation: &Operation) -> Amount {
    operation.net().filter(|_| operation.status == Status::Done).unwrap_or(operation.amount)
}

/// The last column of the history.
pub fn standing(op: &Operation) -> String {
    let standing = match (op.failure(), op.status) {
        (Some(failure), _) => format!("failed: {failure}"),
        (None, Status::Elsewhere) => format!("made: {CLAIMED_ELSEWHERE}"),
        (None, Status::Unknown) => format!("not known: {TAKEN_ELSEWHERE}"),
        (None, Status::Returning(number)) => format!("being taken back: see {number}"),
        (None, Status::Returned(number)) if is_partly_spent(op) => {
            format!("{} spent, the rest returned: see {number}", op.lost)
        }
        (None, Status::Returned(number)) => format!("returned: see {number}"),
        (None, Status::ReturnedElsewhere) if is_partly_spent(op) => {
            format!("{} spent, the rest returned to another device of yours", op.lost)
        }
        (None, Status::ReturnedElsewhere) => "returned to another device of yours".into(),
        (None, _) if is_partly_spent(op) => format!("{} of it spent", op.lost),
        (None, _) if op.kind == Kind::Void => "notes whose keys the mint has lost".into(),
        (None, _) if op.kind == Kind::Gone => "a token's notes, spent elsewhere".into(),
        (None, Status::Unclaimed) if is_out(op) => "not seen spent".into(),
        (None, Status::Done) if op.cashed_out() > Amount::ZERO => "sent to your account".into(),
        (None, _) => status(op).into(),
    };
    let fee = match op.fee {
        Amount::ZERO => String::new(),
        fee if amount(op) < op.amount => format!(", after a fee of {fee}"),
        fee => format!(", fee {fee}"),
    };
    format!("{standing}{fee}{}", doubt(op).map(|doubt| format!(". {doubt}")).unwrap_or_default())
}

/// Whether any of its token is left to claim. One that is spent may still wait for its shop's answer.
fn is_out(operation: &Operation) -> bool {
    operation.status == Status::Unclaimed && operation.lost < operation.amount
}

/// Whether it is a token of which others have spent some, but not all.
fn is_partly_spent(operation: &Operation) -> bool {
    operation.kind == Kind::Send && (1..operation.amount.0).contains(&operation.lost.0)
}

/// How an operation stands.
pub fn sentence(operation: &Operation, note_fee: NoteFee) -> String {
    let amount = amount(operation);
    if let Some(failure) = operation.failure() {
        return format!("FAILED to {} {amount}: {failure}.", kind(operation));
    }
    let cashed_out = operation.cashed_out();
    let what = match operation.kind {
        _ if operation.status == Status::Unknown => format!(
            "It is NOT KNOWN whether the token for {amount} was a new payment: {TAKEN_ELSEWHERE}."
        ),
        _ if operation.status == Status::Elsewhere => {
            format!("Deposited {amount}, but {CLAIMED_ELSEWHERE}.")
        }
        _ if operation.status == Status::Overtaken => format!(
            "The token for {amount} is gone. Either its payee claimed it in time, or the restore on \
             your other device took it back."
        ),
        _ if matches!(
            operation.status,
            Status::Returning(_) | Status::Returned(_) | Status::ReturnedElsewhere
        ) =>
        {
            format!("The token for {amount} is {}.", standing(operation))
        }
        _ if cashed_out > Amount::ZERO => format!(
            "{}, so {cashed_out} goes to a new account of yours at the reserve: see `harbormint \
             wallet account`.",
            if cashed_out <= note_fee.0 {
                "It is too little to pay the fee of a new note"
            } else {
                "The mint has stopped issuing notes"
            }
        ),
        Kind::Faucet(_) => format!("The faucet put {amount} in your account at the reserve."),
        Kind::Transfer(signed) => {
            format!(
                "The reserve moved {amount} from your accounts to {}.",
                Address(signed.transfer.to)
            )
        }
        Kind::Deposit(..) => format!("Deposited {amount}."),
        Kind::Lock(_) if operation.status == Status::Unclaimed => {
            format!("Locked {amount}. `harbormint wallet token {}` prints it.", operation.number)
        }
        Kind::Lock(_) => format!("The payee has claimed the token for {amount}."),
        Kind::Send if is_partly_spent(operation) => format!(
            "Of the token for {amount}, {} is spent. The mint does not say by whom.",
            operation.lost
        ),
        Kind::Send if is_out(operation) => {
            format!(
                "Put {amount} in a token. `harbormint wallet token {}` prints it.",
                operation.number
            )
        }
        Kind::Send => format!(
            "The token for {amount} is spent. The mint does not say by whom: the payee, or anyone \
             else who saw it."
        ),
        Kind::Overtaken => format!(
            "Another device with your 12 words has taken {amount}, by a restore or a payment. Look \
             for the money there, and restore here only if that device is lost. If \
             that was not you, someone else has your words."
        ),
        Kind::Void => format!(
            "Notes worth {amount} have left your balance, because the mint has lost the keys that \
             signed them. `harbormint wallet restore` brings back the money that you had before."
        ),
        Kind::Gone => format!(
            "Notes worth {amount} have left your balance. They were in a token that the mint did not \
             reissue, and are now spent. Anyone who had that token can have done it."
        ),
        Kind::Restore(_) => format!("Restored notes worth {amount}."),
        Kind::FindDeposits => "The reserve has answered, and any deposit is taken up.".into(),
        Kind::Receive | Kind::Accept => format!("Received {amount}."),
        Kind::Redeem(Destination::Own, _) => format!(
            "The reserve paid {amount} to a new account of yours: see `harbormint wallet account`."
        ),
        Kind::Redeem(Destination::Account(account), _) if Holding::of(account).is_some() => {
            format!("Cashed out {amount}.")
        }
        Kind::Redeem(Destination::Account(account), _) => {
            format!("The reserve paid {amount} to {}.", Address(account))
        }
        Kind::Change => format!("Made change for {amount}."),
    };
    match operation.fee {
        Amount::ZERO => what,
        fee if amount < operation.amount => {
            format!("{what} That is after the mint's fee of {fee}.")
        }
        fee => format!("{what} The mint's fee was {fee}."),
    }
}

pub fn kind(operation: &Operation) -> &'static str {
    match operation.kind {
        Kind::Faucet(_) => "faucet",
        Kind::Transfer(_) => "transfer",
        Kind::Deposit(..) => "deposit",
        Kind::Send => "send",
        Kind::Lock(_) => "lock",
        Kind::Receive | Kind::Accept => "receive",
        Kind::Restore(_) | Kind::FindDeposits => "restore",
        Kind::Redeem(..) => "redeem",
        Kind::Change => "change",
        Kind::Overtaken => "overtaken",
        Kind::Gone => "gone",
        Kind::Void => "void",
    }
}

pub fn status(operation: &Operation) -> &'static str {
    match operation.status {
        Status::Pending => "pending",
        Status::Unclaimed if is_out(operation) => "unclaimed",
        Status::Unclaimed | Status::Spent => "spent",
        Status::Overtaken => "overtaken",
        Status::Done => "done",
        Status::Returning(_) => "returning",
        Status::Returned(_) | Status::ReturnedElsewhere => "returned",
        Status::Unknown => "unknown",
        Status::Elsewhere => "elsewhere",
        Status::Failed(_) => "failed",
    }
}

pub fn ago(time_s: u64) -> String {
    match now_s().saturating_sub(time_s) / 60 {
        0 => "just now".into(),
        minutes @ ..120 => format!("{minutes} min ago"),
        minutes @ ..2880 => format!("{} h ago", minutes / 60),
        minutes => format!("{} d ago", minutes / 1440),
    }
}

pub fn operation_json(operation: &Operation) -> Value {
    let receipts = operation.receipts.iter().map(|receipt| {
        let (fact, bytes) = (receipt.fact, hex::encode(encode(receipt)));
        json!({ "request": fact.id, "position": fact.position, "bytes": bytes })
    });
    let payouts = operation
        .payouts()
        .map(|it| json!({ "address": Address(it.account).to_string(), "amount": it.amount }));
    let error = match operation.status {
        Status::Elsewhere => {
            Some(json!({ "code": Conflict::InputSpent.code(), "message": CLAIMED_ELSEWHERE }))
        }
        _ => operation.failure().as_ref().map(failure_json),
    };
    json!({
        "number": operation.number,
        "time": operation.began_at_s,
        "kind": kind(operation),
        "amount": operation.amount,
        "payee": operation.recipient().and_then(|it| it.address()),
        "fee": operation.fee,
        "spent": (operation.kind == Kind::Send).then_some(operation.lost),
        "cashed_out": operation.cashed_out(),
        "paid": matches!(operation.kind, Kind::Redeem(..)).then(|| operation.paid_out()),
        "net": operation.net(),
        "payouts": payouts.collect::<Value>(),
        "untraced": untraced(operation),
        "status": status(operation),
        "error": error,
        "warning": doubt(operation),
        "receipts": receipts.collect::<Value>(),
    })
}

pub fn failure_json(failure: &Failure) -> Value {
    let mut json = json!({ "code": failure.code(), "message": failure.to_string() });
    match failure {
        Failure::Spent { lost, kept } => (json["lost"], json["kept"]) = (json!(lost), json!(kept)),
        Failure::PartlyPaid { paid, .. } => json["paid"] = json!(paid),
        _ => {}
    }
    json
}

/// What a restore found locked to payees whom it could not name.
fn untraced(operation: &Operation) -> Option<Amount> {
    let Kind::Restore(RestoreStep::Reissuing { untraced }) = operation.kind else { return None };
    Some(untraced)
}
