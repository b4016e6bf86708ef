// The keeper's bank, which books transfers and writes statements.

import { writeFileSync } from "node:fs";

export const OURS = "DE02120300000000202051";
export const THEIRS = "DE89370400440532013000";

export class Bank {
  #entries = "";

  constructor(private readonly file: string) {}

  credit(amount: string, reference: string): void {
    this.#book("CRDT", amount, `<RmtInf><Ustrd>${reference}</Ustrd></RmtInf>`);
  }

  /** Books the first transfer of a file that the reserve has exported. */
  debit(amount: string, exported: string): void {
    this.#book(
      "DBIT",
      amount,
      `<Refs>${/<EndToEndId>\w+<\/EndToEndId>/.exec(exported)![0]}</Refs>`,
    );
  }

  /** A camt.053 of all that is booked, with this closing balance. */
  writeStatement(closing: string): void {
    const statement = `<Document><BkToCstmrStmt><Stmt><Acct><Id><IBAN>${OURS}</IBAN></Id></Acct>
      <Bal><Tp><CdOrPrtry><Cd>CLBD</Cd></CdOrPrtry></Tp><Amt Ccy="EUR">${closing}</Amt>
      <CdtDbtInd>CRDT</CdtDbtInd><Dt><Dt>2027-01-08</Dt></Dt></Bal>${this.#entries}</Stmt></BkToCstmrStmt></Document>`;
    writeFileSync(this.file, statement);
  }

  #book(way: string, amount: string, details: string): void {
    this.#entries += `<Ntry><Amt Ccy="EUR">${amount}</Amt><CdtDbtInd>${way}</CdtDbtInd><Sts>BOOK</Sts>
      <BookgDt><Dt>2027-01-08</Dt></BookgDt><AcctSvcrRef>${this.#entries.length}</AcctSvcrRef>
      <NtryDtls><TxDtls>${details}</TxDtls></NtryDtls></Ntry>`;
  }
}
