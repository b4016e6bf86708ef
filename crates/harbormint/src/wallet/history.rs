//! The history, as a table, as CSV and as JSON.

use harbormint_protocol::TrySum;
use harbormint_sheet::{self as sheet, amount_cell, text_cell, time_cell};
use harbormint_wallet::{Error, Label, Operation, Wallet};
use jiff::tz::TimeZone;
use serde_json::json;

use super::{action::Listing, consent::Audience, report::Report, requests, wording};

const COLUMNS: [&str; 10] =
    ["number", "time", "kind", "status", "in", "out", "fee", "payee", "id", "memo"];

pub fn report(wallet: &Wallet, listing: &Listing, audience: Audience) -> Result<Report, Error> {
    let (operations, zone) = (listing.operations(wallet)?, TimeZone::system());
    let row = |number: &str, when: &str, kind: &str, amount: &str, status: &str| {
        format!("{number:>4}  {when:<12}{kind:<10}{amount:>15}  {status}")
    };
    let mut table = vec![row("#", "when", "what", "amount", "status")];
    let (mut csv, mut listed) = (vec![COLUMNS.map(String::from).to_vec()], Vec::new());
    for op in operations.iter().rev() {
        let mut standing = wording::standing(op);
        // With its receipts, the JSON takes more time and memory than all the rest.
        let mut json =
            if audience == Audience::Program { wording::operation_json(op) } else { json!({}) };
        let (mut label, payee) = (Label::default(), op.recipient().and_then(|it| it.address()));
        if let Some(payee) = &payee {
            // Addresses at one mint all begin alike.
            standing += &format!(", to …{}", &payee[payee.len() - 8..]);
        }
        if let Some(request) = wallet.request_of(op.number)? {
            let told = requests::describe(request.terms());
            standing = format!("{}.{told}", standing.trim_end_matches('.'));
            json["request"] = requests::request_json(&request);
            label = Label { key: request.terms().id.clone(), memo: request.terms().memo.clone() };
        } else if let Some(given) = wallet.label(op.number)? {
            (json["key"], json["memo"]) = (json!(given.key), json!(given.memo));
            standing
                .extend((!given.memo.is_empty()).then(|| format!(". It is for {:?}.", given.memo)));
            label = given;
        }
        let (number, kind) = (op.number.to_string(), wording::kind(op));
        let time = time_cell(op.began_at_s, &zone);
        let when = if listing.is_dated() { time[..10].into() } else { wording::ago(op.began_at_s) };
        table.push(row(&number, &when, kind, &wording::amount(op).to_string(), &standing));
        let facts = [number, time, kind.into(), wording::status(op).into()];
        let words = [payee.unwrap_or_default(), text_cell(&label.key), text_cell(&label.memo)];
        csv.push([&facts[..], &op.flows().map(amount_cell), &words].concat());
        listed.push(json);
    }

    let total = |at: usize| operations.iter().map(|op| op.flows()[at]).try_sum();
    let totals @ [came, went, fees] = [total(0)?, total(1)?, total(2)?];
    if listing.totals {
        table.push(format!("In all, {came} came in, {went} went out, and the fees were {fees}."));
        let (before, after) = (["total", "", "", ""].map(String::from), [""; 3].map(String::from));
        csv.push([&before[..], &totals.map(amount_cell), &after].concat());
    }
    Ok(Report {
        text: if listing.csv { sheet::write(csv, b',') } else { table.join("\n") },
        json: json!({ "operations": listed, "totals": { "in": came, "out": went, "fees": fees } }),
        ..Report::default()
    })
}

impl Listing {
    fn is_dated(&self) -> bool {
        self.from.or(self.to).is_some()
    }

    /// Newest first.
    fn operations(&self, wallet: &Wallet) -> Result<Vec<Operation>, Error> {
        let is_whole = self.is_dated() || self.csv || self.totals;
        let count = self.last.unwrap_or(if is_whole { u32::MAX } else { 20 });
        if !self.is_dated() {
            return wallet.history(count);
        }
        let period = sheet::period(self.from, self.to, &TimeZone::system());
        wallet.history_during(period.ok_or(Error::BadList("--to is before --from".into()))?, count)
    }
}
