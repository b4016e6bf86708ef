# Bug 19: "Failed" is shown for a payout that was made

**Mended.**

## How it showed

The disk filled up after the mint's yes, or standard output was closed. `redeem 300` exited with 1, the member repeated it, and the shop had 600.

## The cause

Only a missing answer counted as "not finished", although an operation that is on disk is resumed after any error. A failed print replaced the exit status.

## The fix

- Every error of an operation that is on disk is 722, with status 3 and its number ([`finish.rs`](../../crates/wallet/src/operations/finish.rs)).
- A commit can fail in its last sync and count all the same. So after a failed first commit the wallet looks for the operation, and
  reports a failure only if it is not there (`Wallet::begin`).
- The report of a payment cannot fail, and a print that fails changes no payment's status. Standard error says what was done
  ([`output.rs`](../../crates/harbormint/src/wallet/output.rs)). A command that only shows something, such as `words`, still exits with 1.
- An earlier operation's trouble is never reported as the command's own.

On the way we found that a deposit counted twice, as pending and as spendable, if the wallet stopped between its last two writes. That is mended too.

## The tests

[`disks.rs`](../../crates/wallet/tests/wallet/disks.rs) fills the disk at each write of a redemption, a lock, a deposit and a `receive`. All four got error 704 before the fix, for
an operation that was then carried out. [`mishaps.rs`](../../crates/harbormint/tests/wallet/mishaps.rs) fails each of the first twelve syncs of a real `redeem`, and prints to `/dev/full`. Both of those failed with the program from
before the fix. The two scripted cases that first showed the bug now pass.

## Cost

In JSON, `balance` is `null` if it cannot be read after a payment. A `send` that cannot be printed exits with 0, and `token NUMBER` prints it.

## Copies

A separate review found that a copy of the files could make a pending payment by another request: under another tag after error 202, or with another
[salt](bug-20-a-token-pays-once.md) for a later part. The mint refuses spent notes before it looks at the tag, so the original got error 201, and said "failed".

| attempt | |
|---|---|
| Derive a later part's salt from the part before. | Kept, but not enough: the part's counter and change still followed from what else the copy had done. |
| Say "not known" of a payment that is read back from the files. | A copy can be made while the first command waits, and that one still said "failed". A wallet that was merely overtaken no longer got an answer. Undone. |
| Say "not known" always. | The web wallet did. It is true, but leaves every overtaken member to ask the payee. Undone. |
| **Have every copy make the same requests.** | Each payment ends as done or as failed, and all copies agree. |

A redemption or lock is now written down with its first request, and every later one follows from the one before: the same salt and the next counter after error 202,
and for a later part the next counter, a derived salt and the fewest notes as change. After error 201 the wallet reads which notes are spent, and *then* looks up its tag.
A copy moves on only from a tag that is taken, and the ledger took that tag before the copy's request. So if the tag is free at a position by which a note is spent, no copy has made the payment,
and none can. If the tag is taken, the wallet goes on as after error 202, until it gets the copy's receipt or comes to a free tag.

A *locked token* that proves spent was "failed" on the command line, even after the wallet had called it final, and "Not known" in the browser. Only a device with the
same words can spend it, so the payer has paid, and both now say "not known". An unlocked token that proves spent stays failed, with a warning: this wallet has not got it and never will,
and the mint does not say whether the payer or a copy has.
A *deposit* that another device has claimed was "failed" too, although the reserve had moved the money. Both wallets now say that it was made, and where the notes are.
Each has a test, `a deposit that another device has claimed is not called failed`.

[`copies.rs`](../../crates/wallet/tests/wallet/copies.rs) has the copy that is made while the command waits, with 1, 3 and 35 tags taken, a copy that has moved to another series, copies that part between two parts,
an overtaken wallet, and the locked token. All fail without the fix. `web/test/restores.test.ts` has six such tests, which failed before it too.
Both wallets' random tests now copy a wallet amid a command, with and without its tag taken, and require that all copies agree on each payment. Both fail if the look at the tag is taken out.

Several hundred more seeds found one bug that this fix had caused, in the web wallet's history 276. A restore did not know a pending payment that a copy had made under a later tag, and
counted its change in the history again. On the command line it counted such a lock twice as unclaimed. A restore now knows a pending payment by its inputs digest, and each wallet has a test that failed before that.
The change of a *later part* that a copy has made is still listed as restored. The balance has it once.

A separate review found two more ways to a false "failed", in both wallets. Each has a test in `copies.rs` and in `restores.test.ts`, and all four failed first.

- **Guardians that are behind.** "Spent" takes f+1 readings, not t, so with one cheat the t that then show the tag free may all be from before it was taken. The wallet now compares the readings'
  [positions](../../docs/wallet.md#why-no-money-is-lost). A cheat that claims a false one cannot bring the failure about.
- **A second try.** A redemption that was the first to meet a closed keyset was followed by one with the exact notes, and any copy from while the first was pending said "failed". That try is now left to the member.

It also saw both tests of the claimed deposit fail with their fix taken out.

Another review found that comparing positions had caused a bug. A gateway could pass on one cheat's far too high position among only f+1 readings of "spent". The wallet kept that, no honest
route could reach it, and the refused payment stayed pending. Now one route answers both reads, so its miss brings in the next. `a gateway that backs…` failed first in both wallets.
A later review found no way past that. The rule that the lowest position counts had no test: `guardians that never catch up…` now fails in each wallet if it is taken out.

**It costs** two more reads after a payment is refused for spent notes. If a copy has been in use, the refusal takes four round trips for each request that the copy has made since, and
shows the gateway that those tags and the payment are one member's. The wallet would have come to each of these tags with its next request. Error 726 and the status `elsewhere` are new.

## The web wallet

**Mended.**

If a write failed after the operation was on disk, the call threw, the form showed the error above its live button, and the redemption completed by itself.

`Wallet.finish` no longer throws: after any error it returns the operation as it stands, and the screen goes to its page, which says not to do it again. A call that throws has paid nobody and never will. The first screen says when the browser cannot save the wallet (704). A restore that has begun and cannot end throws 722.

`web/test/endings.test.ts` fills the disk at every write of each kind of payment. It failed before the fix for a lock, a redemption and a deposit. The first case is in `web/browser-test/full-storage.test.ts`, and failed in Chromium against the binary before the fix. A second there keeps the storage full.

The rule rests on the store: a write that is rejected must have changed nothing. IndexedDB promises that, but Chromium does not keep it ([bug 95](bug-95-aborted-and-yet-paid.md)). The full disk is a `put` that throws, not a real one.
