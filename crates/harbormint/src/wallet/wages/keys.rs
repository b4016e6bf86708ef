//! Telling which rows of a payroll an earlier run has paid, however the file was sorted or edited since.

use std::{
    collections::{BTreeMap, BTreeSet, VecDeque},
    mem,
};

use harbormint_reserve::HttpReserve;
use harbormint_wallet::{Error, Label, Network, Operation, Payment, Route, Wallet};

use super::{WageFile, at};

/// Has the wallet learn what runs of this `payroll` on other devices have paid to the payees in `file`.
///
/// Rows may have been removed since, so it asks for more keys than a payee has rows. A run that was cut
/// short leaves gaps, but pays no number above twice the highest before a gap: see [`Wallet::pay_many`].
pub async fn recall(
    wallet: &Wallet,
    network: &Network<Route, HttpReserve>,
    payroll: &str,
    file: &WageFile,
) -> Result<(), Error> {
    let mut memos = BTreeMap::<_, Vec<_>>::new();
    for (_, payment) in file.payments() {
        memos.entry(prefix(payroll, payment)).or_default().push(payment.label.memo.clone());
    }
    let label =
        |prefix: &str, number: usize, memo| Label { key: format!("{prefix}{number}"), memo };
    let (mut labels, mut lasts) = (Vec::new(), Vec::new());
    for (prefix, memos) in memos {
        lasts.push((prefix.clone(), memos.len() + 1));
        let memos = memos.into_iter().chain([String::new()]);
        labels.extend((1..).zip(memos).map(|(number, memo)| label(&prefix, number, memo)));
    }
    while !labels.is_empty() {
        wallet.recall_payments(network, &Vec::from_iter(&labels)).await?;
        labels.clear();
        for (prefix, last) in mem::take(&mut lasts) {
            let paid = wallet.paid_under(&prefix)?;
            let numbers = paid.iter().flat_map(|(it, _)| it.key[prefix.len()..].parse::<usize>());
            // A key that a member has typed may have any number, and is no reason to ask for ever.
            let end = 2 * numbers.filter(|it| *it <= last).max().unwrap_or(0);
            if end > last {
                labels.extend((last + 1..=end).map(|it| label(&prefix, it, String::new())));
                lasts.push((prefix, end));
            }
        }
    }
    Ok(())
}

fn prefix(payroll: &str, payment: &Payment) -> String {
    format!("{payroll}/{}/", payment.to.address().unwrap_or_default())
}

/// Gives each row the key of the payment that has paid it, or else a new one.
///
/// A key is the `payroll`'s, the payee, and a number that tells that payee's payments apart.
pub fn assign(wallet: &Wallet, payroll: &str, file: &mut WageFile) -> Result<(), Error> {
    let mut by_payee = BTreeMap::<_, Vec<_>>::new();
    for (row, payment) in &mut file.rows {
        let Some(payment) = payment else { continue };
        by_payee.entry(prefix(payroll, payment)).or_default().push((row, payment));
    }
    for (prefix, mut rows) in by_payee {
        let mut paid = VecDeque::from(wallet.paid_under(&prefix)?);
        let taken = BTreeSet::from_iter(paid.iter().map(|(label, _)| label.key.clone()));
        for memo_counts in [true, false] {
            rows.retain_mut(|(_, row)| {
                let is_it = |(label, operation): &(Label, Operation)| {
                    operation.amount == row.amount && (!memo_counts || label.memo == row.label.memo)
                };
                let first = paid.iter().position(is_it).and_then(|place| paid.remove(place));
                first.map(|(label, _)| row.label.key = label.key).is_none()
            });
        }
        if let (Some((row, _)), Some((_, first))) = (rows.first(), paid.front()) {
            return Err(at(
                row,
                format!(
                    "an earlier run has paid this payee another amount, {}. To finish that \
                 payroll, put that amount back. A new --key begins a new one, and pays every row",
                    first.amount
                ),
            ));
        }
        let free = (1u64..).map(|it| format!("{prefix}{it}")).filter(|key| !taken.contains(key));
        for ((_, row), key) in rows.into_iter().zip(free) {
            row.label.key = key;
        }
    }
    Ok(())
}
