# In and out through a bank

## The problem

Money entered only by `reserve credit`, one process for each entry, and a redemption ended at the reserve. A sketch that bridged those commands to camt.053 and pain.001 needed a database of its own, and a crash between its debit and its file was mended only by that.

## The design

- **One commit.** The bank's tables are in `reserve.sqlite`, so a row and its movement are atomic, and backups have both. A connector with its own database lost: it needs a second backup that agrees with the first.
- **All money is in the journal.** An unmatched credit goes to an account that no key owns. Keeping it in a table alone lost: sending it back would then move nothing, guardians would pin nothing, and an old image could send it back twice.
- **Consent is a payment.** A cash-out address is a hash of the member, the IBAN and the name. The member redeems to it, and `export` debits only such addresses. Transfers, receipts and both wallets needed no change. The IBAN itself fits in an address, but the journal is public, so the hash is keyed with the reserve's secret.
- **A reference** is ISO 11649 around 50 bits of a keyed hash. An address has 66 characters, and the field has 25.
- **An entry's identity** is the account, the direction and `AcctSvcrRef`. With the date in it, a 053 and a 054 that differ in date would credit twice. So another date or amount under a known reference is listed, and so is a transfer whose member, day and amount the other kind of file has credited.
- **Each payout is a `PmtInf` of its own,** since a bank that books a batch as one sum repeats only that id. Some banks may charge more for that.

## One transfer or two

The first rule knew a transfer only by its member, day and amount, and only across the two kinds of file. So a second reference was credited again in a file of the same kind or under another day, and a known reference hid a stranger's transfer. Now each credit leaves a row with what the file told of it, and whatever is not clearly the same or clearly another is listed.

| option | why not |
|---|---|
| List every equal amount of a member | A standing order would be listed each month, and a keeper who assigns by habit checks nothing. Five days span Easter, and stay under a week |
| Tell transfers apart by their text or the payer's name | Banks add to both, and differently in a 053 and a 054. A difference there only ever lists a transfer, and never credits one |
| Name a report by its `Id` | Nothing stops a bank from repeating it. A hash of the entries is the same only for the same report |
| Ignore what the keeper has dismissed | A sum may be dismissed because it was credited by hand |

The price: a member who pays the same amount within five days, with no end-to-end id, is listed if the two come in separate files. A bank that changes both the reference and, by more than five days, the booking day cannot be told from a member who pays twice.

## Members enrol themselves

A reference is needed before the first money, so "only accounts that have had money" cannot bound the table, and a fee cannot either. A reference that needs no table lost too: the address does not fit in 25 characters.
So the table keeps the last 50,000 enrolments without money. Losing one had to be harmless anyway, since a restored reserve lacks them and its keeper has no record of them: names are derived from the reserve's key, and an enrolment claims what has come under its reference.

The reserve checks the IBAN and signs what the bank will be told, and the wallet shows that. So that rule is written once, and not in each wallet.

## No debit unasked

- *A signature on each debit* lost. It is 100 characters to carry across a counter, the journal has no place for it, and the member must first redeem and then sign.
- *A holding account* won. Its first 16 bytes mark it, so the rule needs no table, a wallet's history knows a cash-out by its address, and anybody can count the other debits in the journal.

The keeper has the reserve's key and its disk, so this stops mistakes and makes theft visible. It does not prevent theft. `--from-records` must stay open for a restore.

## Statements

A time in each line of the journal lost: it changes the hashes that guardians have pinned, and tells the public when each member deposits. A table beside it has one row for each second in which the journal grew, with the sum of all accounts then.
That costs a commit one small write, gives the opening balance with no replay, and lets a statement check its own rows against the closing one.

## Wrong guesses

- That banks always write `AcctSvcrRef`. Of 21 public samples with entries (genkgo/camt and OCA/bank-statement-import, read and not copied), 12 have none on their entries. Those are listed and not credited, which is safe, but is work for the keeper.
- That such an entry can be named by its content and rank. Two equal payments in two notifications of one day then count as one. The report's id is now part of the name.

## Numbers

`crates/bank/examples/statement.rs` writes the file. 100,000 entries (42 MB) for 20 members, with four guardians, in a release build on 32 idle cores: 11.3, 9.4 and 9.9 s, with 73 MB for the command and as much for the reserve. In a debug build at a load of 330: 117 s, and 11 s for the same file again. The command took 84 MB and 1.1 s of CPU, and the reserve 82 MB. So the time is the reserve's, over 100 calls that each wait for a pin.

An exported file is valid by the published schema of pain.001.001.09. That was checked once, with lxml, and no test repeats it.

## Not built

1. The bank's tables have no checksums. A member or payee is checked against its hash when it is used, and a credit against the journal. A stored batch, a decision and the member of a returned payout are not.
2. Crediting by itself where a bank gives no references, text that is only in `AddtlNtryInf`, accounts without an IBAN, ZIP files, pain.002, pain.001.001.03, addresses of payees, and names in the SEPA character set. No real bank has been given a file.
