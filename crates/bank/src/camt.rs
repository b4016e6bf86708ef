//! Reads statements (camt.053) and notifications (camt.054) of ISO 20022, from version 2 on.

use std::{collections::BTreeMap, io::BufRead, mem::take};

use harbormint_protocol::{Amount, Unit};

use crate::{
    Entry, Transfer, letters_and_digits, one_line,
    xml::{self, Element},
};

/// Transfers in one file. They are all checked, and so held in memory, before any is entered.
const FILE_TRANSFERS_MAX: usize = 250_000;
/// Transfers in one entry, which goes to the reserve in one call.
const ENTRY_TRANSFERS_MAX: usize = 5_000;
/// What is kept of a payer's text. SEPA carries 140 characters, to which banks add their own.
const TEXT_CHARACTERS_MAX: usize = 420;

/// What a file says about one bank account.
#[derive(Debug, Default, PartialEq, Eq)]
pub struct History {
    /// Its booked entries. Pending ones may still change, so they are left out.
    pub entries: Vec<Entry>,
    /// The date and the amount of its latest closing balance.
    pub closing: Option<(String, i128)>,
}

/// Why nothing of a file can be used.
#[derive(Debug, thiserror::Error)]
#[error("{0}")]
pub struct BadFile(pub(crate) String);

/// Reads what `input` says about the account `iban`, whose currency must be `unit`.
pub fn read(input: impl BufRead, iban: &str, unit: &Unit) -> Result<History, BadFile> {
    let mut parser = Parser { iban, unit, state: State::default() };
    let outcome = xml::walk(input, |element| parser.visit(element));
    let State { history, has_report, has_account, .. } = parser.state;
    let why = match outcome {
        Err(why) => why,
        Ok(()) if !has_report => "it is no camt.053 or camt.054 file".into(),
        Ok(()) if !has_account => format!("it is not about the reserve's account, {iban}"),
        Ok(()) => return Ok(history),
    };
    Err(BadFile(cut(&why, TEXT_CHARACTERS_MAX)))
}

struct Parser<'a> {
    iban: &'a str,
    unit: &'a Unit,
    state: State,
}

#[derive(Default)]
struct State {
    history: History,
    has_report: bool,
    has_account: bool,
    /// Whether the current report is about the account. A file may have reports about several.
    is_ours: bool,
    /// The bank's name for the current report.
    report: String,
    /// How many entries the earlier reports had.
    earlier_entries: usize,
    /// How often the current report has used each reference.
    uses: BTreeMap<String, u32>,
    transfers: usize,
    booking: Booking,
}

/// An entry or a balance, while it is read.
#[derive(Default)]
struct Booking {
    entry: Entry,
    amount: Option<Amount>,
    is_credit: Option<bool>,
    /// The status of an entry, or the type of a balance.
    code: String,
    transfer: Transfer,
    transfer_reference: String,
    batch_id: Option<String>,
}

impl Parser<'_> {
    fn visit(&mut self, element: Element) -> Result<(), String> {
        let statement = element.path.strip_prefix("/Document/BkToCstmrStmt/Stmt");
        let notification = element.path.strip_prefix("/Document/BkToCstmrDbtCdtNtfctn/Ntfctn");
        let Some(path) = statement.or(notification) else { return Ok(()) };
        let (state, text) = (&mut self.state, element.text);
        let booking = &mut state.booking;
        match path {
            "" => state.end_report(),
            "/Id" => state.report = cut(text, 70),
            "/Acct/Id/IBAN" => {
                state.is_ours = letters_and_digits(text) == self.iban;
                state.has_account |= state.is_ours;
            }
            _ if !state.is_ours => {}
            "/Ntry/Amt" | "/Bal/Amt" => booking.amount = Some(amount(&element, self.unit)?),
            "/Ntry/CdtDbtInd" | "/Bal/CdtDbtInd" => {
                booking.is_credit = ["CRDT", "DBIT"].contains(&text).then_some(text == "CRDT");
            }
            "/Ntry/Sts" | "/Ntry/Sts/Cd" | "/Bal/Tp/CdOrPrtry/Cd" if !text.is_empty() => {
                booking.code = text.into();
            }
            "/Ntry/BookgDt/Dt" | "/Ntry/BookgDt/DtTm" | "/Bal/Dt/Dt" | "/Bal/Dt/DtTm" => {
                booking.entry.date = cut(text, 10);
            }
            "/Ntry/AcctSvcrRef" => booking.entry.reference = cut(text, 70),
            "/Ntry/NtryDtls/Btch/PmtInfId" => booking.batch_id = Some(cut(text, 35)),
            "/Ntry" => state.end_entry(notification.is_some())?,
            "/Bal" => state.end_balance()?,
            _ => {
                if let Some(path) = path.strip_prefix("/Ntry/NtryDtls/TxDtls") {
                    booking.visit_transfer(path, &element, self.unit)?;
                }
            }
        }
        Ok(())
    }
}

impl Booking {
    fn visit_transfer(&mut self, path: &str, element: &Element, unit: &Unit) -> Result<(), String> {
        let (transfer, text) = (&mut self.transfer, element.text);
        let other_side =
            if self.is_credit == Some(true) { "/RltdPties/Dbtr" } else { "/RltdPties/Cdtr" };
        match (path, path.strip_prefix(other_side)) {
            ("", _) if self.entry.transfers.len() == ENTRY_TRANSFERS_MAX => {
                return Err(format!("an entry has more than {ENTRY_TRANSFERS_MAX} transfers"));
            }
            ("", _) => self.entry.transfers.push(take(transfer)),
            // A transfer may have been ordered in another currency than it was booked in.
            ("/Amt" | "/AmtDtls/TxAmt/Amt", _) if transfer.amount == Amount::ZERO => {
                transfer.amount = amount(element, unit).unwrap_or_default();
            }
            ("/Refs/AcctSvcrRef", _) => self.transfer_reference = cut(text, 70),
            ("/Refs/EndToEndId" | "/Refs/PmtInfId", _) if transfer.ids.len() < 2 => {
                transfer.ids.push(cut(text, 35));
                if path == "/Refs/EndToEndId" && !is_missing(text) {
                    transfer.end_to_end_id = cut(text, 35);
                }
            }
            ("/RmtInf/Ustrd" | "/RmtInf/Strd/CdtrRefInf/Ref" | "/RmtInf/Strd/AddtlRmtInf", _) => {
                transfer.text = cut(&format!("{} {text}", transfer.text), TEXT_CHARACTERS_MAX);
            }
            (_, Some("/Nm" | "/Pty/Nm")) => transfer.name = cut(text, 70),
            (_, Some("Acct/Id/IBAN")) => transfer.iban = cut(text, 34),
            _ => {}
        }
        Ok(())
    }

    fn signed_amount(&self) -> Result<(bool, Amount), String> {
        let lacks = || "an entry or a balance lacks its amount or its direction".into();
        self.is_credit.zip(self.amount).ok_or_else(lacks)
    }
}

impl State {
    fn end_report(&mut self) {
        (self.has_report, self.is_ours) = (true, false);
        self.uses.clear();
        let entries = &mut self.history.entries[self.earlier_entries..];
        let chain = |before: [u8; 32], entry: &Entry| {
            harbormint_protocol::hash("harbormint/1/bank/report", &(before, entry)).0
        };
        let report = entries.iter().fold([0; 32], chain);
        entries.iter_mut().for_each(|it| it.report = report);
        self.earlier_entries = self.history.entries.len();
    }

    fn end_balance(&mut self) -> Result<(), String> {
        let booking = take(&mut self.booking);
        let (is_credit, amount) = booking.signed_amount()?;
        let (date, closing) = (booking.entry.date, &mut self.history.closing);
        if booking.code == "CLBD" && closing.as_ref().is_none_or(|(latest, _)| *latest <= date) {
            *closing = Some((date, i128::from(amount.0) * if is_credit { 1 } else { -1 }));
        }
        Ok(())
    }

    fn end_entry(&mut self, is_notification: bool) -> Result<(), String> {
        let booking = take(&mut self.booking);
        let (is_credit, amount) = booking.signed_amount()?;
        if booking.code != "BOOK" || amount == Amount::ZERO {
            return Ok(());
        }
        let mut entry = Entry { is_credit, amount, is_notification, ..booking.entry };
        if entry.reference.is_empty() && entry.transfers.len() == 1 {
            entry.reference = booking.transfer_reference;
        }
        // The entry's amount is what the bank has booked, after any charges.
        let sum: u128 = entry.transfers.iter().map(|it| u128::from(it.amount.0)).sum();
        let has_gap = entry.transfers.iter().any(|it| it.amount == Amount::ZERO);
        match &mut entry.transfers[..] {
            // A credit that is more than its one transfer has others, which the file leaves out.
            [only] if !is_credit || has_gap || only.amount >= amount => only.amount = amount,
            _ if sum == u128::from(amount.0) && !has_gap => {}
            _ => entry.transfers = vec![Transfer { amount, ..Transfer::default() }],
        }
        if let [only] = &mut entry.transfers[..] {
            only.ids.extend(booking.batch_id);
        }
        entry.transfers.shrink_to_fit();
        self.name(&mut entry);
        self.transfers += entry.transfers.len();
        if self.transfers > FILE_TRANSFERS_MAX {
            return Err(format!(
                "it has more than {FILE_TRANSFERS_MAX} transfers: ask the bank for a shorter period"
            ));
        }
        self.history.entries.push(entry);
        Ok(())
    }

    /// An entry whose reference is missing, or is not its own, is named by its report, content and rank.
    /// Another report may show it again, or show its twin, and only the keeper can tell which.
    fn name(&mut self, entry: &mut Entry) {
        let mut count =
            |name: String| *self.uses.entry(name).and_modify(|it| *it += 1).or_insert(1);
        if is_missing(&entry.reference)
            || count(format!("{} {}", entry.is_credit, entry.reference)) > 1
        {
            let Entry { reference, date, is_credit, amount, transfers, .. } = &entry;
            let Transfer { iban, text, .. } = &transfers[0];
            let content = (&self.report, reference, date, is_credit, amount, iban, text);
            let content = harbormint_protocol::hash("harbormint/1/bank/unnamed", &content);
            entry.reference = format!("{content} {}", count(content.to_string()));
            entry.is_unnamed = true;
        }
    }
}

fn is_missing(id: &str) -> bool {
    ["", "NONREF", "NOTPROVIDED"].contains(&letters_and_digits(id).as_str())
}

pub(crate) fn cut(text: &str, characters: usize) -> String {
    one_line(text).chars().take(characters).collect()
}

/// Reads a decimal of XML Schema, such as `12.5`, `.50` or `12.50000`.
pub(crate) fn amount(element: &Element, unit: &Unit) -> Result<Amount, String> {
    let Element { text, currency, .. } = *element;
    if !currency.eq_ignore_ascii_case(&unit.code) {
        return Err(format!("it has an amount in {currency:?}, and the mint counts {}", unit.code));
    }
    let (whole, fraction) = text.split_once('.').unwrap_or((text, ""));
    let (fraction, decimals) = (fraction.trim_end_matches('0'), usize::from(unit.decimals));
    let is_exact = fraction.len() <= decimals && text.contains(|it: char| it.is_ascii_digit());
    let count = format!("{whole}{fraction:0<decimals$}").parse::<i64>().ok().filter(|_| is_exact);
    let count = count.and_then(|it| u64::try_from(it).ok());
    count.map(Amount).ok_or_else(|| format!("{text:?} is no amount that the mint can count"))
}
