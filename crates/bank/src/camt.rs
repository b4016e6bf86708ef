//! Reads statements (camt.053) and notifications (camt.054) of ISO 20022, from version 2 on.

use std::{collections::BTreeMap, io::BufRead, mem::take};

use harbormint_protocol::{Unit, hash};

use crate::{
    BadFile, Entry,
    balance::{Balances, Closing},
    booking::Booking,
    currency::Scale,
    cut, is_missing, letters_and_digits,
    xml::{self, Element},
};

/// Transfers in one file. They are all checked, and so held in memory, before any is entered.
const FILE_TRANSFERS_MAX: usize = 250_000;

/// What a file says about one bank account.
#[derive(Debug, Default, PartialEq, Eq)]
pub struct History {
    /// Its booked entries. Pending ones may still change, so they are left out.
    ///
    /// Whatever may undo a credit comes first, so that no member has that credit meanwhile.
    pub entries: Vec<Entry>,
    /// Its latest closing balance.
    pub closing: Option<Closing>,
}

impl History {
    /// Puts the entries first that the reserve knows. A known transfer that this file shows too is
    /// not what a new one repeats, and the reserve must hear of that before it judges the new one.
    pub fn put_known_first(&mut self, are_known: Vec<bool>) {
        let mut entries = Vec::from_iter(take(&mut self.entries).into_iter().zip(are_known));
        entries.sort_by_key(|(_, is_known)| !is_known);
        self.entries = entries.into_iter().map(|(entry, _)| entry).collect();
    }
}

/// Reads what `input` says about the account `iban`, whose currency must be `unit`.
pub fn read(input: impl BufRead, iban: &str, unit: &Unit) -> Result<History, BadFile> {
    let mut parser = Parser {
        iban,
        scale: Scale::of(unit),
        has_report: false,
        has_account: false,
        is_page: false,
        transfers: 0,
        report: Report::default(),
        entries: Vec::new(),
        closings: Vec::new(),
    };
    let why = match xml::walk(input, |element| parser.visit(element)) {
        Err(why) => why,
        Ok(()) if !parser.has_report => "it is no camt.053 or camt.054 file".into(),
        Ok(()) if !parser.has_account => format!("it is not about the reserve's account, {iban}"),
        Ok(()) => return Ok(parser.finish()),
    };
    Err(BadFile(cut(&why, 420)))
}

struct Parser<'a> {
    iban: &'a str,
    scale: Scale,
    has_report: bool,
    has_account: bool,
    /// Whether the file says that it is one page of several.
    is_page: bool,
    transfers: usize,
    report: Report,
    entries: Vec<Entry>,
    closings: Vec<Closing>,
}

/// One statement or notification, while it is read. A file may have several, about several accounts.
#[derive(Default)]
struct Report {
    /// The bank's name for it.
    id: String,
    is_ours: bool,
    /// Whether it says that it is one page of several.
    is_page: bool,
    /// How often it has used each reference.
    uses: BTreeMap<String, u32>,
    balances: Balances,
    booking: Booking,
    /// Each with its amount as the bank counts it.
    entries: Vec<(Entry, u64)>,
}

impl Parser<'_> {
    fn visit(&mut self, element: Element) -> Result<(), String> {
        if element.path.starts_with("/Document/BkToCstmrStmt/GrpHdr/MsgPgntn") {
            self.is_page |= tells_of_other_pages(element.path, element.text);
        }
        let statement = element.path.strip_prefix("/Document/BkToCstmrStmt/Stmt");
        let notification = element.path.strip_prefix("/Document/BkToCstmrDbtCdtNtfctn/Ntfctn");
        let Some(path) = statement.or(notification) else { return Ok(()) };
        let (report, text) = (&mut self.report, element.text);
        match path {
            "" => self.end_report()?,
            "/Id" => report.id = cut(text, 70),
            "/ElctrncSeqNb" => report.balances.sequence = text.parse().ok(),
            "/Acct/Id/IBAN" => {
                report.is_ours = letters_and_digits(text) == self.iban;
                self.has_account |= report.is_ours;
            }
            "/StmtPgntn/PgNb" | "/StmtPgntn/LastPgInd" => {
                report.is_page |= tells_of_other_pages(path, text);
            }
            _ if !report.is_ours => {}
            "/Ntry" => self.end_entry(notification.is_some())?,
            _ => {
                if let Some(path) = path.strip_prefix("/Ntry") {
                    report.booking.visit(path, &element, &self.scale)?;
                } else if let Some(path) = path.strip_prefix("/Bal") {
                    report.balances.visit(path, &element, &self.scale)?;
                }
            }
        }
        Ok(())
    }

    fn end_entry(&mut self, is_notification: bool) -> Result<(), String> {
        let booking = take(&mut self.report.booking);
        let (iban, text) = booking.signature();
        let Some((mut entry, booked)) = booking.finish(self.iban, &self.scale)? else {
            return Ok(());
        };
        entry.is_notification = is_notification;
        self.report.name(&mut entry, &iban, &text);
        self.transfers += entry.size();
        if self.transfers > FILE_TRANSFERS_MAX {
            return Err(format!(
                "it has more than {FILE_TRANSFERS_MAX} transfers: ask the bank for a shorter period"
            ));
        }
        self.report.entries.push((entry, booked));
        Ok(())
    }

    fn end_report(&mut self) -> Result<(), String> {
        let Report { balances, mut entries, is_page, .. } = take(&mut self.report);
        self.has_report = true;
        self.closings.extend(balances.check(&mut entries, is_page || self.is_page, &self.scale)?);
        self.entries.extend(entries.into_iter().map(|(entry, _)| entry));
        Ok(())
    }

    fn finish(self) -> History {
        let Self { mut entries, closings, .. } = self;
        let chain = |before, entry: &Entry| hash("harbormint/1/bank/report", &(before, entry)).0;
        let file = entries.iter().fold([0; 32], chain);
        entries.iter_mut().for_each(|it| it.file = file);
        entries.sort_by_key(Entry::turn);
        History { entries, closing: Closing::latest(closings) }
    }
}

/// `path` is that of a child of `MsgPgntn` or `StmtPgntn`.
fn tells_of_other_pages(path: &str, text: &str) -> bool {
    match path.rsplit('/').next().unwrap_or_default() {
        "PgNb" => text.parse().is_ok_and(|number: u32| number > 1),
        "LastPgInd" => ["false", "0"].contains(&text.to_lowercase().as_str()),
        _ => false,
    }
}

impl Report {
    /// An entry whose reference is missing, or is not its own, is named by its report, content and rank.
    /// Another report may show it again, or show its twin, and only the keeper can tell which.
    fn name(&mut self, entry: &mut Entry, iban: &str, text: &str) {
        let mut count =
            |name: String| *self.uses.entry(name).and_modify(|it| *it += 1).or_insert(1);
        if is_missing(&entry.reference)
            || count(format!("{} {}", entry.is_credit, entry.reference)) > 1
        {
            let Entry { reference, date, is_credit, amount, .. } = &entry;
            let content = (&self.id, reference, date, is_credit, amount, iban, text);
            let content = hash("harbormint/1/bank/unnamed", &content);
            entry.reference = format!("{content} {}", count(content.to_string()));
            entry.is_unnamed = true;
        }
    }
}
