//! Prints a camt.053 with which to time `harbormint reserve import`.
//!
//! `cargo run --example statement IBAN ENTRIES REFERENCE...` spreads the entries over the references.

use std::io::{self, BufWriter, Write};

fn main() -> io::Result<()> {
    let words: Vec<String> = std::env::args().skip(1).collect();
    let [iban, count, references @ ..] = &words[..] else {
        return Err(io::Error::other("give an IBAN, a count and some references"));
    };
    let count: u64 = count.parse().map_err(io::Error::other)?;
    let mut out = BufWriter::new(io::stdout().lock());
    writeln!(out, "<Document><BkToCstmrStmt><Stmt><Acct><Id><IBAN>{iban}</IBAN></Id></Acct>")?;
    for (number, reference) in (0..count).zip(references.iter().cycle()) {
        writeln!(
            out,
            "<Ntry><Amt Ccy='EUR'>{}.50</Amt><CdtDbtInd>CRDT</CdtDbtInd><Sts>BOOK</Sts>\
             <BookgDt><Dt>2027-01-08</Dt></BookgDt><AcctSvcrRef>{number:020}</AcctSvcrRef><NtryDtls>\
             <TxDtls><Refs><EndToEndId>NOTPROVIDED</EndToEndId></Refs><RltdPties><Dbtr><Nm>Member {number}</Nm>\
             </Dbtr><DbtrAcct><Id><IBAN>DE89370400440532013000</IBAN></Id></DbtrAcct></RltdPties>\
             <RmtInf><Ustrd>{reference}</Ustrd></RmtInf></TxDtls></NtryDtls></Ntry>",
            number % 200
        )?;
    }
    writeln!(out, "</Stmt></BkToCstmrStmt></Document>").and_then(|()| out.flush())
}
