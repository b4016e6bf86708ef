# Bug 28: A replayed page from the reserve hides a deposit from a restore

**Mended.**

## How it showed

Someone on the way to the reserve repeated an old, truly signed list of the account's transfers. The restore succeeded with 0, though 1,000 had left the account.

## The cause

Nothing in that statement told its age.

## The fix

It now has the journal's `length`. The client first asks for the balance of a random account, which nobody can have recorded, and refuses a page that is
older than that answer. `account` holds the member's balance to the same test. A restore that gets only stale pages is [not finished](bug-26-one-stuck-holds-up-all.md), and says so.

## The test

`a_page_that_was_true_earlier_cannot_hide_a_deposit`, in the reserve's [`http.rs`](../../crates/reserve-server/tests/http.rs). It fails when the comparison is taken out. The scripted case now passes.

## Cost

A signed format has changed, so the reserve and the wallets must be upgraded together. Each page takes one more call.

## The web wallet

**Mended.**

The web wallet believed an old page and an old balance too. It now asks for the balance of a random account first, and refuses any page or balance whose `length` is lower. A restore that gets only old pages ends with 722, names the reserve, and goes on asking. `web/test/restores.test.ts` replays both answers, and failed before the fix. Each look at the reserve takes one more call.
