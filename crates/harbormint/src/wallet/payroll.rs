//! The commands whose payments have keys: `pay-many`, and `send`, `lock` and `redeem` with `--key`.

use harbormint_protocol::Amount;
use harbormint_sheet::{self as sheet, text_cell};
use harbormint_wallet::{
    AnyToken, Error, Label, Operation, Payment, Progress, Quote, Recipient, Status, Wallet, now_s,
};
use serde_json::{Value, json};

use super::{
    action::Payroll,
    consent::Proposal,
    report::{self, Ending, Report},
    visit::Visit,
    wages::{self, WageFile},
    wording::ago,
};

const DEFAULT_KEY: &str = "default";

/// After this, a run with no key may as well be the next payroll as a repeat of the last.
const DEFAULT_KEY_LIFE_S: u64 = 12 * 3600;

impl Payroll {
    fn name(&self) -> Result<&str, Error> {
        let key = self.key.as_deref().map_or(DEFAULT_KEY, str::trim);
        if key.is_empty() { Err(Error::BadLabel) } else { Ok(key) }
    }

    fn read(&self, wallet: &Wallet) -> Result<WageFile, Error> {
        WageFile::read(&self.contents, &self.headings, wallet.federation().charter().unit.as_ref())
    }

    /// Gives the rows of `file` their keys, and fails if any cannot be paid.
    fn with_keys(&self, wallet: &Wallet, mut file: WageFile) -> Result<WageFile, Error> {
        wages::keys::assign(wallet, self.name()?, &mut file)?;
        let is_old = |first: &Operation| first.began_at_s + DEFAULT_KEY_LIFE_S < now_s();
        let own = Some(wallet.address().to_string());
        for (row, payment) in file.payments() {
            let why = match wallet.paid_before(payment) {
                Ok(Some(first)) if self.key.is_none() && is_old(&first) => format!(
                    "a run with no key paid this payee {}. Give a new --key for a new payroll, or \
                     `--key {DEFAULT_KEY}` to finish that one",
                    ago(first.began_at_s)
                ),
                Ok(Some(first)) if self.key.is_none() && first.began_at_s > now_s() => format!(
                    "a run with no key has paid this payee, and the clock has gone back since. Give \
                     a new --key for a new payroll, or `--key {DEFAULT_KEY}` to finish that one"
                ),
                Ok(Some(first)) if self.key.is_none() && wallet.is_recalled(first.number)? => {
                    format!(
                        "a run with no key on another device has paid this payee. Give a new --key for \
                     a new payroll, or `--key {DEFAULT_KEY}` to finish that one"
                    )
                }
                // Today's fee says nothing about a row that is paid.
                Ok(Some(_)) => continue,
                Ok(None) if payment.to.address() == own && self.headings.payee_column.is_none() => {
                    "it pays this wallet's own account. If that is meant, give --payee-column"
                        .into()
                }
                Ok(None) => match wallet.cost_of(payment) {
                    Ok(_) => continue,
                    Err(error) => error.to_string(),
                },
                Err(error @ Error::Storage(_)) => return Err(error),
                Err(error) => error.to_string(),
            };
            return Err(wages::at(row, why));
        }
        Ok(file)
    }
}

impl Visit<'_> {
    pub async fn pay_once(
        &mut self,
        key: &str,
        to: Recipient,
        proposal: Result<Option<Proposal>, Error>,
    ) -> Result<Report, Error> {
        let (wallet, label) = (&self.wallet, Label { key: key.trim().into(), memo: String::new() });
        let payment = Payment { label, to, amount: self.amount };
        let unconfirmed = wallet.recall_payment(&self.network, &payment).await?;
        let first = wallet.paid_before(&payment)?.map(|it| it.number);
        self.news.is_key_in_doubt = first.is_some();
        if first.is_none() {
            self.audience.agree(proposal?).await?;
        }
        let progress = match unconfirmed {
            Some(progress) => progress,
            None => {
                let paid = wallet.pay_once(&self.network, &payment).await;
                // The first payment may have failed meanwhile, or another device may have made one.
                self.news.is_key_in_doubt =
                    wallet.may_have_paid(&payment.label.key).unwrap_or(true);
                paid?
            }
        };
        // Another device may have been quicker. The money has gone either way, so nothing here may fail.
        let paid = wallet.paid_before(&payment).ok().flatten();
        let is_repeat = paid.is_some_and(|it| {
            Some(it.number) == first || wallet.is_recalled(it.number).unwrap_or(false)
        });
        let mut report = report::progress(wallet, &progress);
        if let Progress::Done(done) = progress
            && let Ok(Some(AnyToken::Open(token))) = wallet.token_of(&done)
        {
            report = report::sent(wallet, &done, &token);
        }
        report.json["repeated"] = is_repeat.into();
        Ok(report.adding(if is_repeat {
            "That is the earlier payment with this key. Nothing more was paid."
        } else {
            ""
        }))
    }

    pub async fn pay_many(&mut self, payroll: &Payroll) -> Result<Report, Error> {
        let (name, file) = (payroll.name()?, payroll.read(&self.wallet)?);
        let recalled = wages::keys::recall(&self.wallet, &self.network, name, &file).await;
        self.news.is_key_in_doubt &= recalled.is_err();
        let file = payroll.with_keys(&self.wallet, file)?;
        if recalled.is_err() && !payroll.dry_run {
            return Ok(self.standing(&file, recalled));
        }
        recalled?;
        let payments: Vec<_> = file.payments().map(|(_, payment)| payment.clone()).collect();
        let unpaid = payments.iter().filter(|it| matches!(self.wallet.paid_before(it), Ok(None)));
        let reachable =
            self.wallet.refuse_stranding(&self.network, &self.proxy, unpaid.map(|it| it.to)).await;
        if reachable.is_err() && !payroll.dry_run {
            return Ok(self.standing(&file, reachable));
        }
        reachable?;
        let Quote { count, total, fees } = self.wallet.quote_many(&payments)?;
        let left = self.wallet.balance()?.spendable.try_sub(total)?.try_sub(fees)?;
        let before = payments.len() - count;
        let mut plan = match count {
            0 => "This pays nothing.".into(),
            _ => format!(
                "This makes {count} payments, of {total} in all. The mint's fees are {fees}, and you will have {left} left."
            ),
        };
        if before > 0 {
            plan += &format!(
                " Earlier runs have paid {before} of the rows. To pay those again, give a new --key."
            );
        }
        if let skipped @ 1.. = file.rows.len() - payments.len() {
            plan += &format!(" It skips {skipped} of the rows, whose amount is zero.");
        }
        let mut report = if payroll.dry_run {
            Report { text: plan, ..Report::default() }
        } else {
            self.audience.agree((count > 0).then(|| Proposal::always_told(plan.clone()))).await?;
            let paid = self.wallet.pay_many(&self.network, &payments).await;
            self.standing(&file, paid).adding(if count == 0 { &plan } else { "" })
        };
        report.json["plan"] =
            json!({ "count": count, "total": total, "fees": fees, "paid_before": before });
        Ok(report)
    }

    /// For a `pay-many` that was interrupted.
    pub fn stopped_paying(&self, payroll: &Payroll) -> Result<Report, Error> {
        let file = payroll.with_keys(&self.wallet, payroll.read(&self.wallet)?)?;
        Ok(self.standing(&file, Err(Error::Stopped)))
    }

    /// Money may have moved, so this fails outright only if it knows that no row is paid or pending.
    fn standing(&self, file: &WageFile, paid: Result<(), Error>) -> Report {
        let again = "Run the same command again: it pays only what is missing.";
        let is_in_doubt = self.news.is_key_in_doubt;
        let (report, has_begun) = match listing(&self.wallet, file, is_in_doubt) {
            Ok(listed) => listed,
            Err(error) => {
                return Report {
                    ending: Ending::Unfinished,
                    ..report::refusal(&error).adding(again)
                };
            }
        };
        let Err(error) = paid else { return report };
        let (failure, mut report) = (report::refusal(&error), report);
        report.json["error"] = failure.json["error"].clone();
        report.ending = if has_begun || is_in_doubt { Ending::Unfinished } else { Ending::Failure };
        report.adding(&failure.aside).adding(again)
    }
}

/// The file with each row's status and token, and whether any row has begun.
///
/// While the wallet `is_in_doubt`, another device may have paid the rows of which it knows nothing.
fn listing(wallet: &Wallet, file: &WageFile, is_in_doubt: bool) -> Result<(Report, bool), Error> {
    let added = ["status", "operation", "token"].map(String::from);
    let mut lines = vec![Vec::from_iter(file.header.iter().map(|it| text_cell(it)).chain(added))];
    let (mut rows, mut paid, mut sum, mut has_begun) =
        (Vec::<Value>::new(), 0, Amount::ZERO, false);
    for (row, payment) in &file.rows {
        let operation = payment.as_ref().map_or(Ok(None), |it| wallet.paid_before(it))?;
        let token = operation.as_ref().map(|it| wallet.token_of(it)).transpose()?.flatten();
        let status =
            if payment.is_some() { status(operation.as_ref(), is_in_doubt) } else { "skipped" };
        let (token, number) = (token.map(|it| it.to_string()), operation.map(|it| it.number));
        let (payee, amount, memo) = match payment {
            Some(Payment { to, amount, label }) => (to.address(), *amount, label.memo.as_str()),
            None => (None, Amount::ZERO, ""),
        };
        has_begun |= number.is_some();
        if status == "paid" {
            (paid, sum) = (paid + 1, sum.try_add(amount)?);
        }
        rows.push(json!({
            "line": row.line, "payee": payee, "amount": amount,
            "memo": memo, "status": status, "operation": number, "token": token,
        }));
        let mut cells: Vec<_> = row.cells.iter().map(|it| text_cell(it)).collect();
        // With its own amounts and delimiter, the file opens in the spreadsheet that has saved it.
        cells[file.amount_column].clone_from(&row.cells[file.amount_column]);
        cells.extend(
            [Some(status.into()), number.map(|it| it.to_string()), token]
                .map(Option::unwrap_or_default),
        );
        lines.push(cells);
    }
    let aside = format!(
        "{paid} of {} rows are paid: {sum} in all. Give each payee the token in its row, if it has one.",
        file.payments().count()
    );
    let deed = Some("Run the same command again for the tokens. It pays nobody twice.".into());
    let json = json!({ "payments": rows });
    let text = sheet::write(lines, file.delimiter);
    Ok((Report { text, aside, json, deed, ..Report::default() }, has_begun))
}

fn status(operation: Option<&Operation>, is_in_doubt: bool) -> &'static str {
    match operation.map(|it| it.status) {
        None if is_in_doubt => "unknown",
        None => "unpaid",
        Some(Status::Pending) => "pending",
        Some(
            Status::Failed(_) | Status::Unknown | Status::Returned(_) | Status::ReturnedElsewhere,
        ) => "partly paid",
        Some(_) => "paid",
    }
}
