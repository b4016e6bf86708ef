//! Telling which rows of a payroll an earlier run has paid, however the file was sorted or edited since.

use std::collections::{BTreeMap, BTreeSet, VecDeque};

use harbormint_wallet::{Error, Label, Operation, Payment, Wallet};

use super::sheet::Row;

/// Gives each row the key of the payment that has paid it, or else a new one.
///
/// A key is the `payroll`'s, the payee, and a number that tells that payee's payments apart.
pub fn assign(wallet: &Wallet, payroll: &str, rows: &mut [(Row, Payment)]) -> Result<(), Error> {
    let mut by_payee = BTreeMap::<_, Vec<_>>::new();
    for row in rows {
        by_payee.entry(row.1.to.address().unwrap_or_default()).or_default().push(row);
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
                let first = paid.iter().position(is_it).and_then(|at| paid.remove(at));
                first.map(|(label, _)| row.label.key = label.key).is_none()
            });
        }
        if let (Some((row, _)), Some((_, first))) = (rows.first(), paid.front()) {
            return Err(Error::BadList(format!(
                "line {}: an earlier run has paid this payee another amount, {}. To finish that \
                 payroll, put that amount back. A new --key begins a new one, and pays every row",
                row.line, first.amount
            )));
        }
        let free = (1u64..).map(|it| format!("{prefix}{it}")).filter(|key| !taken.contains(key));
        for ((_, row), key) in rows.into_iter().zip(free) {
            row.label.key = key;
        }
    }
    Ok(())
}
