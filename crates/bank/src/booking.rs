//! Reads one `Ntry` whole, and splits it into transfers only if its counts and sums fit.

use std::mem::take;

use harbormint_protocol::Amount;

use crate::{
    Entry, Reversal, Transfer,
    currency::Scale,
    cut, is_missing, letters_and_digits, pain,
    xml::{self, Element},
};

/// Transfers in one entry, which goes to the reserve in one call.
const ENTRY_TRANSFERS_MAX: usize = 5_000;
/// What is kept of a payer's text. SEPA carries 140 characters, to which banks add their own.
const TEXT_CHARACTERS_MAX: usize = 420;
/// What is searched for payouts' ids. It has room for all those of one export.
const WORDS_BYTES_MAX: usize = 64 << 10;

/// The sub-families of ISO's bank transaction codes for a payment, direct debit or cheque that is undone.
const RETURN_CODES: [&str; 9] =
    ["RRTN", "RPCR", "ARET", "AREV", "UPDD", "PRDD", "RCDD", "CQRV", "UPCQ"];

/// An entry, while it is read. Amounts are as the bank counts them.
#[derive(Default)]
pub(crate) struct Booking {
    entry: Entry,
    amount: Option<u64>,
    is_credit: Option<bool>,
    status: String,
    is_return: bool,
    charges: Charges,
    words: String,
    batch_id: Option<String>,
    file_id: String,
    /// Whether it says that it is a batch, or that another message has its details.
    is_batch: bool,
    /// How many transfers the current batch counts, and how many the earlier ones do.
    counted: usize,
    counted_before: usize,
    parts: Vec<Part>,
    part: Part,
}

/// One `TxDtls`.
#[derive(Default)]
struct Part {
    transfer: Transfer,
    /// `Amt` or `TxAmt`.
    booked: Option<u64>,
    /// `InstdAmt`, which is before any charges.
    ordered: Option<u64>,
    is_credit: Option<bool>,
    charges: Charges,
    /// The name and IBAN of the party that the entry's direction does not take for the other side.
    near_side: (String, String),
    words: String,
}

#[derive(Default)]
struct Charges {
    total: u64,
    records: u64,
}

impl Booking {
    /// `path` is what follows `Ntry`.
    pub fn visit(&mut self, path: &str, element: &Element, scale: &Scale) -> Result<(), String> {
        let text = element.text;
        match path {
            "/Amt" => self.amount = Some(scale.read(element)?),
            "/CdtDbtInd" => self.is_credit = xml::is_credit(text),
            "/RvslInd" if !["false", "0", ""].contains(&text.to_lowercase().as_str()) => {
                self.entry.reversal = Some(Reversal::Unproved);
            }
            "/Sts" | "/Sts/Cd" | "/Sts/Prtry" if !text.is_empty() => self.status = text.into(),
            "/BookgDt/Dt" | "/BookgDt/DtTm" => self.entry.date = xml::day(text)?,
            "/AcctSvcrRef" => self.entry.reference = cut(text, 70),
            "/BkTxCd/Domn/Fmly/SubFmlyCd" => self.is_return |= RETURN_CODES.contains(&text),
            "/AddtlNtryInf" | "/NtryRef" => add_words(&mut self.words, text),
            "/AddtlInfInd/MsgNmId" | "/NtryDtls/Btch" => self.is_batch |= self.counted != 1,
            "/NtryDtls/Btch/PmtInfId" => self.batch_id = Some(cut(text, 35)),
            "/NtryDtls/Btch/MsgId" => self.file_id = letters_and_digits(&cut(text, 35)),
            "/NtryDtls/Btch/NbOfTxs" => {
                let bad = |_| format!("{text:?} is no number of transfers");
                self.counted = text.parse().map_err(bad)?;
                self.is_batch = self.counted != 1 || !self.parts.is_empty();
            }
            "/NtryDtls" => {
                self.counted_before = self.counted_before.saturating_add(take(&mut self.counted));
            }
            "/NtryDtls/TxDtls" if self.parts.len() == ENTRY_TRANSFERS_MAX => {
                return Err(format!("an entry has more than {ENTRY_TRANSFERS_MAX} transfers"));
            }
            "/NtryDtls/TxDtls" => {
                let mut part = take(&mut self.part);
                part.transfer.mentions = pain::ids_in(&take(&mut part.words));
                self.parts.push(part);
            }
            _ => match path.strip_prefix("/NtryDtls/TxDtls") {
                Some(path) => self.part.visit(path, element, self.is_credit == Some(true), scale),
                None => self.charges.visit(path, element, scale),
            },
        }
        Ok(())
    }

    /// The IBAN and the text by which it is known if it has no reference. Reserves keep hashes of
    /// these, so the choice must never change.
    pub fn signature(&self) -> (String, String) {
        let amount = u128::from(self.amount.unwrap_or_default());
        let booked = Vec::from_iter(self.parts.iter().map(|it| it.booked.unwrap_or(0).into()));
        let is_telling = match booked[..] {
            [only] => self.is_credit != Some(true) || only == 0 || only >= amount,
            _ => !booked.contains(&0) && booked.iter().sum::<u128>() == amount,
        };
        let first = self.parts.first().filter(|_| is_telling).map(|it| &it.transfer);
        first.map(|it| (it.iban.clone(), it.text.clone())).unwrap_or_default()
    }

    /// The entry and its amount as the bank counts it, unless it has moved no money on `account`.
    pub fn finish(mut self, account: &str, scale: &Scale) -> Result<Option<(Entry, u64)>, String> {
        let lacks = "an entry lacks its amount or its direction";
        let (amount, is_credit) = self.amount.zip(self.is_credit).ok_or(lacks)?;
        if self.status.is_empty() {
            return Err("an entry does not say whether it is booked".into());
        } else if !self.status.eq_ignore_ascii_case("BOOK") || amount == 0 {
            return Ok(None);
        }
        let (shares, misfit) = self.split(amount, scale);
        let mut entry = Entry { is_credit, misfit, ..take(&mut self.entry) };
        if let [only] = &self.parts[..]
            && entry.reference.is_empty()
        {
            entry.reference = only.transfer.bank_reference.clone();
        }
        // The reserve counts no more than the bank has.
        let count = |amount| scale.count(amount, !is_credit);
        let is_undone = entry.reversal.is_some();
        let parts = self.parts.into_iter().map(|mut part| {
            part.transfer.amount = count(part.amount().unwrap_or_default());
            part.transfer.is_return |= self.is_return;
            part.with_other_side(account, is_undone)
        });
        entry.shown = parts.collect();
        entry.transfers = match &shares {
            Some(shares) => {
                let share =
                    |(it, share): (Transfer, &u64)| Transfer { amount: count(*share), ..it };
                let is_lone_misfit = entry.misfit.is_some() && shares.len() == 1;
                let parts =
                    if is_lone_misfit { entry.shown.clone() } else { take(&mut entry.shown) };
                parts.into_iter().zip(shares).map(share).collect()
            }
            None => {
                let is_return = self.is_return || entry.shown.iter().any(|it| it.is_return);
                vec![Transfer { amount: count(amount), is_return, ..Transfer::default() }]
            }
        };
        if shares.unwrap_or(vec![amount]).iter().any(|it| !scale.is_exact(*it)) {
            let amount = scale.show(amount.into());
            entry
                .misfit
                .get_or_insert(format!("the mint cannot count the bank's {amount} exactly"));
        }
        for transfer in entry.transfers.iter_mut().filter(|it| it.file_id.is_empty()) {
            transfer.file_id.clone_from(&self.file_id);
        }
        if let [only] = &mut entry.transfers[..] {
            only.ids.extend(self.batch_id);
            only.mentions.extend(pain::ids_in(&self.words));
        }
        entry.amount = Amount(entry.transfers.iter().map(|it| it.amount.0).sum());
        Ok(Some((entry, amount)))
    }

    /// Each part's share of the entry's `amount`, if that can be told, and what does not fit.
    fn split(&self, amount: u64, scale: &Scale) -> (Option<Vec<u64>>, Option<String>) {
        let (count, is_credit) = (self.parts.len(), self.is_credit == Some(true));
        let unsplit = |why: String| (None, Some(why));
        let all = self.counted_before;
        if all > count {
            return match (count, all) {
                (0, 1) => (None, None),
                _ => {
                    unsplit(format!("it is the sum of {all} transfers, and the file shows {count}"))
                }
            };
        }
        if count == 0 {
            return (None, None);
        }
        let is_against = |it: &Part| it.is_credit == Some(!is_credit) && !it.transfer.is_return;
        if self.entry.reversal.is_none() && self.parts.iter().any(is_against) {
            return unsplit("it sets credits and debits against each other".into());
        }
        let Some(gross) = self.parts.iter().map(Part::amount).collect::<Option<Vec<_>>>() else {
            return match count == 1 && !self.is_batch {
                true => (Some(vec![amount]), None),
                false => unsplit("it is a sum, and a transfer in it has no amount".into()),
            };
        };
        let sum: u128 = gross.iter().map(|it| u128::from(*it)).sum();
        if sum == u128::from(amount) && !gross.contains(&0) {
            return (Some(gross), None);
        }
        let [booked, shown] = [amount.into(), sum.cast_signed()].map(|it| scale.show(it));
        let own = Vec::from_iter(self.parts.iter().map(|it| it.charges.amount()));
        let gap = sum.abs_diff(amount.into());
        let is_short = (sum > amount.into()) == is_credit && gap > 0;
        let is_own = is_short && own.iter().map(|it| u128::from(*it)).sum::<u128>() == gap;
        let why = match is_own || is_short && u128::from(self.charges.amount()) == gap {
            true => format!("the bank has booked {booked} for {shown}, after its charges"),
            false => format!("the bank has booked {booked}, and its transfers add up to {shown}"),
        };
        let shares = match count {
            // A credit that is more than its one transfer has others, which the file leaves out.
            1 if is_short || !is_credit => Some(vec![amount]),
            _ if !is_credit => None,
            _ if is_own => gross.iter().zip(own).map(|(it, own)| it.checked_sub(own)).collect(),
            _ if is_short && u128::from(self.charges.amount()) == gap => {
                Some(in_proportion(amount, &gross, sum))
            }
            _ => None,
        };
        (shares, Some(why))
    }
}

impl Part {
    /// `path` is what follows `TxDtls`.
    fn visit(&mut self, path: &str, element: &Element, is_credit: bool, scale: &Scale) {
        let (transfer, text) = (&mut self.transfer, element.text);
        let id = || if is_missing(text) { String::new() } else { cut(text, 70) };
        // A transfer may have been ordered in another currency than it was booked in.
        let amount = || scale.read(element).ok();
        match path {
            "/Amt" | "/AmtDtls/TxAmt/Amt" if self.booked.is_none_or(|it| it == 0) => {
                self.booked = amount().or(self.booked);
            }
            "/AmtDtls/InstdAmt/Amt" => self.ordered = amount(),
            "/CdtDbtInd" => self.is_credit = xml::is_credit(text),
            "/RtrInf" => transfer.is_return = true,
            "/BkTxCd/Domn/Fmly/SubFmlyCd" => transfer.is_return |= RETURN_CODES.contains(&text),
            "/Refs/AcctSvcrRef" => transfer.bank_reference = cut(text, 70),
            "/Refs/UETR" => transfer.uetr = id(),
            "/Refs/TxId" => transfer.transaction_id = id(),
            "/Refs/MsgId" => transfer.file_id = letters_and_digits(&id()),
            "/Refs/EndToEndId" | "/Refs/PmtInfId" if transfer.ids.len() < 2 => {
                transfer.ids.push(cut(text, 35));
                if path == "/Refs/EndToEndId" {
                    transfer.end_to_end_id = cut(&id(), 35);
                }
            }
            "/RmtInf/Ustrd" | "/RmtInf/Strd/CdtrRefInf/Ref" | "/RmtInf/Strd/AddtlRmtInf" => {
                transfer.text = cut(&format!("{} {text}", transfer.text), TEXT_CHARACTERS_MAX);
                add_words(&mut self.words, text);
            }
            "/Refs/InstrId" | "/Refs/AcctOwnrTxId" | "/Refs/Prtry/Ref" | "/RtrInf/AddtlInf"
            | "/AddtlTxInf" => add_words(&mut self.words, text),
            _ => {
                let (far, near) = if is_credit { ("Dbtr", "Cdtr") } else { ("Cdtr", "Dbtr") };
                let party = path.strip_prefix("/RltdPties/").unwrap_or_default();
                match (party.strip_prefix(far), party.strip_prefix(near)) {
                    (Some("/Nm" | "/Pty/Nm"), _) => transfer.name = cut(text, 70),
                    (Some("Acct/Id/IBAN"), _) => transfer.iban = cut(text, 34),
                    (_, Some("/Nm" | "/Pty/Nm")) => self.near_side.0 = cut(text, 70),
                    (_, Some("Acct/Id/IBAN")) => self.near_side.1 = cut(text, 34),
                    _ => self.charges.visit(path, element, scale),
                }
            }
        }
    }

    fn amount(&self) -> Option<u64> {
        self.booked.filter(|it| *it > 0).or(self.ordered).or(self.booked)
    }

    /// In a return or a reversal, banks may keep the roles that the parties first had.
    fn with_other_side(self, account: &str, is_undone: bool) -> Transfer {
        let Self { transfer, near_side: (name, iban), .. } = self;
        let is_ours = |iban| letters_and_digits(iban) == account;
        let is_unknown = transfer.iban.is_empty() && (is_undone || transfer.is_return);
        match is_ours(&transfer.iban) || is_unknown && !iban.is_empty() && !is_ours(&iban) {
            true => Transfer { name, iban, ..transfer },
            false => transfer,
        }
    }
}

impl Charges {
    /// Version 2 has a `Chrgs` for each charge, and later ones a `Rcrd`.
    fn visit(&mut self, path: &str, element: &Element, scale: &Scale) {
        let amount = || scale.read(element).unwrap_or_default();
        match path {
            "/Chrgs/TtlChrgsAndTaxAmt" => self.total = amount(),
            "/Chrgs/Amt" | "/Chrgs/Rcrd/Amt" => {
                self.records = self.records.saturating_add(amount());
            }
            _ => {}
        }
    }

    fn amount(&self) -> u64 {
        self.total.max(self.records)
    }
}

fn add_words(words: &mut String, text: &str) {
    if words.len() < WORDS_BYTES_MAX {
        words.push_str(text);
    }
}

/// Shares of `amount` that stand to each other as the `weights` do, whose sum is `total`.
fn in_proportion(amount: u64, weights: &[u64], total: u128) -> Vec<u64> {
    let (mut left, mut total) = (amount, total);
    let share = |&weight: &u64| {
        let share = u128::from(left) * u128::from(weight) / total.max(1);
        let share = u64::try_from(share).expect("no weight exceeds the total");
        (left, total) = (left - share, total - u128::from(weight));
        share
    };
    weights.iter().map(share).collect()
}
