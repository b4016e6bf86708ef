# One meaning of confirmed

**The problem.** The reserve confirmed a movement by the guardians' pin, and any other change by their [mirror](mirror.md). A start was compared only with the pin, and a restore chose between branches by a clock.
So a disk image could erase confirmed records, also from the mirror ([1030](bugs/bug-1030-image-erases-confirmed-records.md), [1031](bugs/bug-1031-image-erases-a-second-mints-payout.md)), and a restore could take an abandoned branch ([1032](bugs/bug-1032-restore-takes-an-abandoned-branch.md)).

## The options

Only the last was built, so the other verdicts are arguments.

| option | verdict |
|---|---|
| A start needs t guardians whose copies are part of its log | It is safe. But one guardian with an abandoned record and one that is off keep the reserve waiting. An adoption and a new key would each need an exception, since guardians then rightly hold more than the folder. |
| Terms in the records, as in Raft | A run that picks its term from its own log can outrank a later one that guardians have confirmed, since the reserve's disk can go back. It takes promises on the guardians' disks, as in Paxos, and a guardian with a new disk has lost those. |
| The mirror's head in the ledger's pin | It changes the ledger's format, and all that reads it. |
| **A line in the journal for every confirmed change** | Chosen. The pin is already agreed by consensus, survives guardians' disks, and has rules for adoptions, eras and new keys. No stored format and no message changes. |

## The rules

1. *Confirmed* means that t of the witness's guardians have pinned it. They pin only what t of them have stored, also while the reserve is alone. Other mints pin only what the witness has.
2. A change with no line of its own gets a *mark*. That is a refusal of a random id, so programs of 0.5 read the journal as before. A new kind of line would have stopped their audits.
3. A balance waits for the last line that changed it.
4. Only a folder that guardians have confirmed may replace records in their copies.
5. A restore takes the branch that t pins or t copies agree with.

The model `lab/models/src/mirror.rs` has these rules, with images, restores, the keeper's word and a second mint. They hold, and each of five weakened variants fails. It restates the rules, and does not run the product's code.

## What it costs

This is counted from the code. A round of ordering is what a transfer's verdict already waits for.

| | what is added |
|---|---|
| a deposit or a transfer | no wait, and two writes to an array |
| a payout of the witness | the same |
| a payout of another mint | it is made as before, and settled one round of the witness's ordering later |
| a balance | nothing, unless the account has changed since the last pin. Then up to one round |
| an import | one line for each call of up to 1,000 entries. It waited for the pin already, unless it moved no money |
| any other command of the bank's that changes a row | one line, and one round where it waited only for the mirror |
| `credit --reference` | nothing. Its second call no longer waits for the mirror |
| a first cash-out to an IBAN | one line, and one round |

Three runs in turn, with four guardians on loopback, bear out little more than the last rows. The 32 cores were at a load of 270 to 450, and the new program was the tests' build against the release of 0.5. Each figure is the median of nine commands, or of three imports, in ms.

| command | 0.5 | with these rules |
|---|---|---|
| `credit --reference` | 378, 330, 137 | 122, 85, 207 |
| `wallet deposit` | 631, 1,217, 395 | 1,443, 362, 649 |
| `wallet account` | 147, 490, 254 | 302, 108, 193 |
| `wallet redeem`, and then `account` | 350, 882, 1,089 | 2,192, 1,262, 633 |
| an import of 3,000 entries | 606, 1,459, 2,709 | 2,044, 3,306, 3,494 |
| `bank` | 34, 47, 88 | 141, 529, 486 |
| the address for a new IBAN | 166, 152, 570 | 656, 698, 305 |

The import was slower in each pair. [Bug 1460](bugs/bug-1460-import-builds-temporary-tables.md) has the cause.

## What stays

- An image from 0.5 can lack changes that 0.5 confirmed without a line. Guardians of a later release [now show that](bugs/bug-1329-what-the-mirror-can-miss.md).
- Suppose that the ledger has ordered a pin which fewer than f+1 guardians have applied, and that they stay so while an image starts and makes an entry. The image then replaces those lines in the mirror. Nobody has been told of them, but the mint pauses until the newest folder is back or operators adopt the journal. The model leaves this out.
- What is entered alone has no pin, and is kept by other means ([1041](bugs/bug-1041-entries-made-alone.md)).
