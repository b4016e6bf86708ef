# Bug 24: "Claimed" is said of a payment that was not, and "nobody" of one that was

**Mended.**

## How it showed

The wallet said that the payee had claimed a token which a restore had taken. Of a token for 1,025, of which the payee had taken 1,024, it said that none was seen spent.

## The cause and the fix

It said more than it knew. [Earlier work](../what-wallets-know.md) mended the first: a token is "spent", by nobody in particular. Two untruths were left.

- A token was all spent or not at all. Now each note is counted once when it is seen spent ([`sent.rs`](../../crates/wallet/src/operations/sent.rs)). `check` and `history` say how much, and the balance
  counts only the rest as unclaimed.
- A payment was "returned" from the moment that its take-back began, and stayed so if the payee was quicker. Now it is `returning` until the mint has answered, and then `spent`
  or `returned`, with the part that was spent.

## The tests

`a_token_that_is_partly_spent…` and `a_payment_is_not_called_returned…` in [`outcomes.rs`](../../crates/wallet/tests/wallet/outcomes.rs), and one of the commands' words in
[`reports.rs`](../../crates/harbormint/tests/wallet/reports.rs). All three failed before the fix. The probe's `wallet_words` fails with the program of `4fccf01`, and passes now.

## Cost, and what is left

JSON has a new status, `returning`, and a new field, `spent`. Of a locked token the wallet asks only about the largest note, for the payee's [privacy](../linking.md#locked-notes). If that is spent, the
token is called claimed: the rest is the payee's in any case.

## The web wallet

**Mended.**

The [earlier work](../what-wallets-know.md) had stopped the screens from saying that the payee claimed an unlocked token, or one that the member took back. Its tests are in `web/browser-test/outcomes.test.ts`, and the case of the member's own token, now in `mishaps.test.ts`, passed against that build.

It said only that "some" of a token was spent. The screen now says "1,024 of 1,025 is spent", and how much can be taken back. Of a locked token the wallet asks about the largest note only, so it no longer says that nobody has claimed it, but that the payee had not claimed all of it. The first case, in Chromium (`mishaps.test.ts`) and against the ledger (`web/test/endings.test.ts`), failed before this change.
