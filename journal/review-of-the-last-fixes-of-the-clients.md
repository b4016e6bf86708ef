# A review of the last fixes to the shop, the wallets and the bank's files

A reviewer who wrote none of these fixes read them. Nothing was built or run, so each fault below follows from the code alone. Later changes may have mended some.

No way was found in which a fix pays twice, destroys money or deadlocks.

## Faults, worst first

1. **A wanted payment can be skipped unnoticed (fix of bug 1655).** The wallet remembers an unshown payment for ever, and neither `history` nor `check` clears that.
   A monthly `transfer`, `redeem --to` or `cash-out` is killed after it has paid. Its owner reads `history`, as release 0.5 says, and does not repeat it. Next month's equal payment ends with status 3. The documents say to run `check` then, which exits with 0. So the script counts a payment that was never made. The payer keeps the money.
   The cure is to clear the record once `history` or `check` has shown it, and to let it lapse with age.
2. **`reconcile` can pass a short bank (fix of bug 1666).** A day has two downloads with no numbers. The morning's goes from 100 to 100, and the night's from 100 to 40. If the morning's is imported last, the reserve now takes 100. Before, it took 40 in either order.
   The journal calls this a cost. But files may come in any order, and they do tell: the later download has more entries.
3. **A member can be short until the keeper acts (fix of bug 1071).** She has paid from her account since Monday's credit. Wednesday's notification has an equal credit and its reversal, with no ids. Monday's credit is now taken, and Wednesday's is listed as a look-alike. Before, her balance stayed right. So undoing an equal credit does not always "come to the same".
4. **A payroll is refused whole at a wind-down (fix of bug 1668).** One unused account is enough, also if the successor is only unreachable. The rerun of a part-paid file then prints no tokens. The shop's documents do not name its new error 739.
5. **A cancellation can move money (fix of bug 1101).** While the active keyset is closed, each mark pays the shop's smallest note out to its reserve account. Plain cancellations now file such marks. Nothing is lost, but the balance falls.

## Release 0.5

No stored data was found that no longer opens. The wallet's new table is made by the migration, and on opening a file that lacks it. The tables of the shop and the reserve are unchanged. The web wallet's new fields are optional.

Fault 1 breaks a script that follows 0.5's documents. These changes can too, but each has a gain:

| Change | Gain |
|---|---|
| A cancellation waits for a mark and costs its fee. A payout of a balance that was read before it can fail with error 712. | An image does not open that order again. |
| A restarted shop takes down no payment until it has heard the mint. | An image takes none for a cancelled order. |
| `pay-many` exits with 3 at a silent mint, and has the status `unknown`. | It calls no paid row unpaid. |
| `1500,000` is refused at a mint with no decimals, and so is `500,000` in a payroll with semicolons. | No wage is a thousand times too large. |
| After a `lock` that ended pending, an equal one is refused until the first token is printed. | It is not paid twice. |
| Joined bank files, and entries with no status, are refused. | No credit is doubled or left out. |
| A certain reversal debits a member who has paid since. This narrows the promise that nobody is debited unasked. | The reserve is not left short. |

## Tests that were changed or deleted

Paths that begin with `wallet/` or `federation/` are in `crates/harbormint/tests/`.

| File | Verdict |
|---|---|
| `wallet/shop_server/restores.rs` | As strict. Code moved into a helper. |
| `wallet/shop_server/revocations.rs` | Stricter. An expected failure is now a plain test, and demands `expired`. |
| `wallet/shop_server/sweeps.rs` | Stricter. It no longer sells again before its restore. |
| `wallet/shop_server/taken_back.rs` | Stricter. An expected failure is now a plain test. |
| `wallet/payrolls.rs` | **Weaker by one line.** `unknown` for `unpaid` is the intended change. But the check of a first run at a silent mint was deleted. It should demand status 3. |
| `wallet/limits.rs` | Stricter. The test of bug 1655 moved to `unshown.rs`, and is plain. |
| `federation/bank_files.rs` | As strict, for the new rule. The member whose credit is spent now deposits all that she has. The old case, with money left, is in the test of bug 1071, which is now plain. |
| `crates/reserve-server/src/bank/tests/two_readings.rs` | Stricter. The test of bug 1081 moved to `equal_credits.rs`, and has every order. Its statements no longer have opening balances. |
| `crates/reserve-server/src/bank/sightings.rs` | As strict. Its test moved unchanged to `look_alikes.rs`. |
| `crates/client/tests/link.rs` | As strict. Code moved into a helper. |
| `lab/blackbox/test_open_commands.py`, `web/test/own-locks.test.ts` | Stricter. Expected failures are now plain tests. |
| `web/test/unit.test.ts` | Stricter. It has more cases. |

These only gained tests, cases or modules: `wallet/amendments.rs`, `wallet/terminals.rs`, `wallet/main.rs`, `federation/reserve_lost.rs`, `crates/bank/tests/files.rs`, `crates/protocol/src/unit.rs`, `crates/protocol/tests/protocol/main.rs`, `crates/reserve-server/src/bank/tests/mod.rs`, `crates/harbormint/src/wallet/wages/tests.rs`, `lab/blackbox/test_tellers.py`, `web/test/fees.test.ts`, `web/test/replacements.test.ts` and `web/browser-test/cashier.test.ts`.

## What is said to be impossible

A case is a limit only if two histories leave the same bits.

| Bug | Claim | Verdict |
|---|---|---|
| 1655 | A result that was printed and never read looks like one that was read. | **Stands.** |
| 1071 | What has become notes cannot be taken back. | **Stands** for notes. A transfer to another account is in the journal, so leaving that alone is a choice, and a sound one. |
| 1081 | Monday's notification and Wednesday's statement do not tell one transfer from two. | **Stands** until Monday's statement comes. An opening balance does not say whose money it has. The credit is listed, which is safe. |
| 1781 | A new reserve cannot tell whose redemption a payout was. | **Stands** for what that reserve has. Matching unasked is a choice. It can leave a member short until the keeper moves the debit, so the known issues should say so. |
| 905 | Release 0.5 left no sign of a sweep, and a shop with no note can file no root. | **Stands** for 0.5, and for a shop that has never held a note. A printed code's order, an unanswered mark and four marks in vain are choices, and stay bugs. The last two have no test. |
| 1098, 1101 | An emptied shop's image looks like a stopped shop. | The bits are the same, but only because a payout may take the last note. **They stay bugs,** as their files say. So does a till beyond its ration, which has no test that is expected to fail. |
| 1654 | A payer who leaves no memo leaves nothing for the words. | **Stands** for that case alone. The rest are costs, so it stays a bug. |
| 1072 | One person with many keys looks like many members. | True, but a least amount or a fee would mend it. **It stays a bug.** |
| 1659 | A longer key needs a new protocol. | A cost. **It stays a bug.** |
| 1666 | The earlier of two statements must be imported first. | **Does not stand.** See fault 2. |
| 1672 | A cure was not tried. | It claims no limit, and stays a bug. |
