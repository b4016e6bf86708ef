//! The history, as a table, as CSV and as JSON.

use harbormint_protocol::{Amount, TrySum};
use harbormint_wallet::{Error, Kind, Label, Operation, Status, Wallet};
use jiff::{Timestamp, civil::Date, tz::TimeZone};
use serde_json::json;

use super::{
    action::Listing,
    consent::Audience,
    report::Report,
    requests,
    sheet::{self, amount_cell, text_cell},
    wording,
};

const COLUMNS: [&str; 10] =
    ["number", "time", "kind", "status", "in", "out", "fee", "payee", "id", "memo"];

/// Reads a day, and nothing that could be two different days.
pub fn date(text: &str) -> Result<Date, &'static str> {
    let date = Date::strptime("%Y-%m-%d", text.trim()).ok().filter(|it| it.year() >= 1970);
    date.ok_or("write a date as year, month and day, such as 2027-01-31")
}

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
        let time = Timestamp::from_second(op.began_at_s.cast_signed()).unwrap_or_default();
        let time = zone.to_datetime(time);
        let when =
            if listing.is_dated() { time.date().to_string() } else { wording::ago(op.began_at_s) };
        table.push(row(&number, &when, kind, &wording::amount(op).to_string(), &standing));
        let facts =
            [number, time.strftime("%F %T").to_string(), kind.into(), wording::status(op).into()];
        let words = [payee.unwrap_or_default(), text_cell(&label.key), text_cell(&label.memo)];
        csv.push([&facts[..], &flows(op).map(amount_cell), &words].concat());
        listed.push(json);
    }

    let total = |at: usize| operations.iter().map(|op| flows(op)[at]).try_sum();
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
        } else if self.to.is_some_and(|to| Some(to) < self.from) {
            return Err(Error::BadList("--to is before --from".into()));
        }
        let start =
            |day: Date| Some(day.to_zoned(TimeZone::system()).ok()?.timestamp().as_second());
        let end = self.to.and_then(|day| start(day.tomorrow().ok()?)).unwrap_or(i64::MAX);
        wallet.history_during(self.from.map_or(Some(0), start).unwrap_or(i64::MAX)..end, count)
    }
}

/// What has come in before fees, what has gone out, and the fees. A restore only moves the member's own money.
fn flows(op: &Operation) -> [Amount; 3] {
    let came = match (op.kind, op.net()) {
        (Kind::Restore(_), _) | (_, None) => Amount::ZERO,
        (_, Some(net)) => net.try_add(op.fee).unwrap_or(op.amount),
    };
    let went = match (op.kind, op.status) {
        (Kind::Send | Kind::Overtaken | Kind::Gone | Kind::Void, _) => op.amount,
        (Kind::Lock(_), Status::Unclaimed | Status::Done) => op.amount,
        _ => op.paid_out(),
    };
    [came, went, op.fee]
}
