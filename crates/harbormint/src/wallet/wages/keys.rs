//! Telling which rows of a payroll an earlier run has paid, however the file was sorted or edited since.

use std::collections::{BTreeMap, BTreeSet, VecDeque};

use harbormint_wallet::{Error, Label, Operation, Wallet};

use super::{WageFile, at};

/// Gives each row the key of the payment that has paid it, or else a new one.
///
/// A key is the `payroll`'s, the payee, and a number that tells that payee's payments apart.
pub fn assign(wallet: &Wallet, payroll: &str, file: &mut WageFile) -> Result<(), Error> {
    let mut by_payee = BTreeMap::<_, Vec<_>>::new();
    for (row, payment) in &mut file.rows {
        let Some(payment) = payment else { continue };
        by_payee.entry(payment.to.address().unwrap_or_default()).or_default().push((row, payment));
    }
    for (address, mut rows) in by_payee {
        let prefix = format!("{payroll}/{address}/");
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
