# Review of the bank for members

A reader who had written none of it read the mends to exports, imports and keyed tokens, the [pledges](pledges.md), and the new enrolment, cash-out, tellers, statements and printed codes.
They then followed the manual on real processes: a release build with four guardians, a gateway, a reserve and a shop.

## What was wrong

| | what happened | outcome |
|---|---|---|
| 1 | **One transfer was credited twice.** Its member was unknown, as after a restore. A notification without the payer's IBAN and a statement with it gave it two bank references. Both were listed as having no member, and the wallet's next call took both: 22.00 for 11.00. | Mended. A missing IBAN no longer tells two such transfers apart, so the second waits for the keeper. |
| 2 | **`reconcile` passed a bank that was 11.00 short.** Given an older statement, it counted a later repeat of 12.00, which the keeper had dismissed, as booked since. | Mended. It counts no dismissed credit. A dismissal does not say whether the bank has that money, so with an older statement later interest does not count either. |
| 3 | **A teller could write in another's name.** The teller "Kiosk" gave the receipt `2 abc`, and the statement said "teller Kiosk 2 abc". Its own drawer and limit still counted the entry. | Mended. A receipt has only letters and digits. |
| 4 | **A restore gives members their later deposits again.** The manual said so only on the operators' page, and told the keeper to record just their own entries. Nothing else names those payers. | The keeper's manual now says to save statements, and to debit those payers. It remains a limit of the design. |
| 5 | **A lost `cash-out --from-account` stops all transfers,** once `resume-exports` enters its payout. No command names the debit that waits, and `unmatched` said that the address's money would be exported. | Open. The manual has the way out, which needs a saved statement. |
| 6 | A teller's key with a limit of 50.00 credited 70.00, after it had debited 20.00 that another member had put on the counter. | As designed. The manual now says that a thief can do so too. |

Three smaller things stay. An IBAN in full-width characters, or with `O` for `0`, is refused as mistyped. A top-up to a mint on a restored reserve has no reference in the statement.
Nothing but the least coin bounds a cash-out from below, so one member can make many small transfers, for each of which the bank may charge.

For 4 and 5, the better mend is a copy of the journal on another machine, which a restore could read. Then no transfer would be lost. That is now [the mirror](mirror.md).

## What held

- **Imports.** The same file twice, overlapping files, three `kill -9` of the reserve and one of the command: 130,000 entries reconciled to the cent, and the statement had a row for each.
- **Exports.** A restored reserve refused to export until it was shown the earlier file, and then paid nothing again. With the steps that the manual now has, it reconciled to the cent.
- **IBANs** in lower case, with spaces, dashes, dots or `IBAN:` were read as the same one.
- **Text.** A payee named `=1+1,@x;</Nm><b>&"Zoë` stayed text in the pain.001 file and the statement. So did a printed code's memo in the shop's two files. The audit's page and the till's and teller's pages were only read, and put no text into markup unescaped.
- **Keys.** A teller could not pass its limit or debit a member who had not cashed out. A till's key got no payout and no ledger.
- **A keyed token** that was taken back was paid anew by a restored copy of the wallet.
- **`audit --state`** left two foreign files as they were.

## The time of an import

100,000 entries (45 MB) for 20 members, one run, on 32 cores at a load of about 200:

| | wall time | command | reserve |
|---|---:|---|---|
| first import | 45.4 s | 1.5 s of CPU, 76 MB | 16.4 s of CPU, 161 MB at most |
| the same file, by `reconcile` | 7.3 s | 1.3 s, 76 MB | 2.6 s |

The aim was a minute and 500 MB. [An idle machine](through-a-bank.md) took about 10 s before statements were added.

## The pledges

No attack was found. These were tried on paper, against the code, and none was run:

| attack | why it fails |
|---|---|
| Give a pledged guardian a checkpoint in which it has not pledged. | A checkpoint takes t signers. Those who have pledged hold the newcomer's word in their ledgers, and the rest are fewer than t. |
| Release it with old ballots or endorsements. | An endorsement names its link's predecessor, and a guardian makes one only while it may answer. |
| Show it the true seating in a false history. | The ledger then marks the era as ended, which keeps the guardian asking the reserve. |
| Feed it false blocks while it catches up, when it does not ask. | It asks the reserve before it begins to answer. |

The argument trusts the reserve to tell the era truly. A keeper who plots with the leaver and f cheats can still carry on the old one, with guardians that have missed the handover.
