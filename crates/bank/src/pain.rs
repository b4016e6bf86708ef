//! Writes credit transfers as pain.001.001.09 of ISO 20022, and reads such a file back.

use std::{io::BufRead, mem::take};

use harbormint_protocol::Unit;
use quick_xml::escape::escape;

use crate::{
    BadFile, Batch, Party, Payout, Transfer, currency::Scale, cut, letters_and_digits,
    reference::ALPHABET, sepa, xml,
};

/// Transfers in one file.
pub const PAYOUTS_MAX: usize = 999;

/// A payout's id has all the characters that banks carry, and begins with `HM`.
const ID_LENGTH: usize = 35;

/// What may be payouts' ids in `text`, whatever its case, and wherever a bank has broken its lines.
pub fn ids_in(text: &str) -> Vec<String> {
    let text = letters_and_digits(text);
    let words = text.match_indices("HM").filter_map(|(at, _)| text.get(at..at + ID_LENGTH));
    let ids = words.filter(|it| it.bytes().all(|it| ALPHABET.contains(&it)));
    ids.take(4 * PAYOUTS_MAX).map(String::from).collect()
}

/// The file for `batch`. The same batch gives the same bytes, so a bank can tell a second upload.
///
/// Each transfer is a payment of its own, with its id in both places that statements repeat.
/// `currency_decimals` is how many decimals the bank counts, which may be fewer than the mint does.
pub fn write(batch: &Batch, unit: &Unit, currency_decimals: u8) -> String {
    let decimal = |count: u128| {
        let (scale, decimals) = (10u128.pow(currency_decimals.into()), currency_decimals.into());
        let count = count * scale / 10u128.pow(unit.decimals.into());
        match decimals {
            0 => count.to_string(),
            _ => format!("{}.{:02$}", count / scale, count % scale, decimals),
        }
    };
    let Batch { created, payer, payouts } = batch;
    let (date, currency) =
        (created.split('T').next().unwrap_or_default(), unit.code.to_uppercase());
    let level = if sepa::applies(unit) { SEPA } else { "" };
    let name = |party: &Party| match sepa::applies(unit) {
        true => sepa::latin(&party.name).unwrap_or("NOTPROVIDED".into()),
        false => escape(&party.name).into_owned(),
    };
    let (debtor, debtor_account) = (name(payer), account(payer));
    let payments = payouts.iter().map(|Payout { id, payee, amount, .. }| {
        let (amount, creditor) = (decimal(amount.0.into()), name(payee));
        let creditor_account = account(payee);
        format!(
            r#"  <PmtInf>
   <PmtInfId>{id}</PmtInfId><PmtMtd>TRF</PmtMtd><NbOfTxs>1</NbOfTxs><CtrlSum>{amount}</CtrlSum>{level}
   <ReqdExctnDt><Dt>{date}</Dt></ReqdExctnDt>
   <Dbtr><Nm>{debtor}</Nm></Dbtr><DbtrAcct>{debtor_account}</DbtrAcct>
   <DbtrAgt><FinInstnId><Othr><Id>NOTPROVIDED</Id></Othr></FinInstnId></DbtrAgt><ChrgBr>SLEV</ChrgBr>
   <CdtTrfTxInf>
    <PmtId><EndToEndId>{id}</EndToEndId></PmtId><Amt><InstdAmt Ccy="{currency}">{amount}</InstdAmt></Amt>
    <Cdtr><Nm>{creditor}</Nm></Cdtr><CdtrAcct>{creditor_account}</CdtrAcct><RmtInf><Ustrd>{id}</Ustrd></RmtInf>
   </CdtTrfTxInf>
  </PmtInf>
"#
        )
    });
    let (payments, count) = (payments.collect::<String>(), payouts.len());
    let sum = decimal(payouts.iter().map(|it| u128::from(it.amount.0)).sum());
    let id = payouts.first().map_or("", |it| &it.id);
    format!(
        r#"<?xml version="1.0" encoding="UTF-8"?>
<Document xmlns="urn:iso:std:iso:20022:tech:xsd:pain.001.001.09">
 <CstmrCdtTrfInitn>
  <GrpHdr>
   <MsgId>{id}</MsgId><CreDtTm>{created}</CreDtTm><NbOfTxs>{count}</NbOfTxs><CtrlSum>{sum}</CtrlSum>
   <InitgPty><Nm>{debtor}</Nm></InitgPty>
  </GrpHdr>
{payments} </CstmrCdtTrfInitn>
</Document>
"#
    )
}

/// The transfers in a file that [`write()`] has made.
pub fn read(input: impl BufRead, unit: &Unit) -> Result<Vec<Transfer>, BadFile> {
    let (mut all, mut transfer) = (Vec::new(), Transfer::default());
    let scale = Scale::of(unit);
    xml::walk(input, |element| {
        match element.path.strip_prefix("/Document/CstmrCdtTrfInitn/PmtInf/CdtTrfTxInf") {
            Some("") if all.len() == PAYOUTS_MAX => {
                return Err("it has more transfers than any export".into());
            }
            Some("") => all.push(take(&mut transfer)),
            Some("/PmtId/EndToEndId") => transfer.ids = vec![cut(element.text, 35)],
            Some("/Amt/InstdAmt") => transfer.amount = scale.count(scale.read(&element)?, true),
            Some("/Cdtr/Nm") => transfer.name = cut(element.text, 70),
            Some("/CdtrAcct/Id/IBAN") => transfer.iban = cut(element.text, 34),
            _ => {}
        }
        Ok(())
    })
    .map_err(|why| BadFile(cut(&why, 420)))?;
    if all.is_empty() {
        return Err(BadFile("it is no pain.001 file with a transfer".into()));
    }
    Ok(all)
}

const SEPA: &str = "<PmtTpInf><SvcLvl><Cd>SEPA</Cd></SvcLvl></PmtTpInf>";

fn account(party: &Party) -> String {
    format!("<Id><IBAN>{}</IBAN></Id>", escape(&party.iban))
}
