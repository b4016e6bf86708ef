# Bug 30: The wallets' habits link issue and spend

**Mended, but for amounts.** Padding, splitting and waiting would help with those, at a price. [Restore notices and payout accounts](../wallet-defaults.md) have replaced the sentinel and the one account that this entry describes.
We retired the expected failure `redeeming_all_the_rest_shows_nothing_of_what_was_paid`, which no wallet with fixed denominations can pass. Another test still holds its figure, 99 in 100.

## How it showed, and the fix

Denominations alone found the payer of 99 locked payments in 100, a deposit showed what had been paid away, and spent tokens made a wallet use a tag again.
[Earlier work](../linking.md) changed the three habits, and kept the experiment as a test. We ran it again. Of 100 members it finds:

| | with the old rules | now |
|---|---|---|
| a locked payment to a shop, or to a payee who has deposited | 99.4 | 7.9, 6.8 |
| the same, if the payee has paid three times since | 99.7 | 12.4 |
| one payment, or three, and then a deposit | 41.3, 98.8 | 1.0, 1.8 |
| one payment, or three, and then a token received | 13.5, 98.0 | 1.0, 2.4 |
| three payments, and then a redemption, with no fee | 16 | 2.4 |

The last row came later. A redemption handed in the exact notes, which showed which had run out. Handing in what covers the amount brought it to 4.0, the largest note to 3.6, and what covers it with a whole stock as change to 2.4.
Both wallets now do the last, where there is no fee. `a_redemption_shows_nothing_of_what_was_paid` was expected to fail, and passes. It costs more new notes in a redemption, and a larger note is set aside while that is pending.
The first redemption to meet a closed keyset now fails with error 203, and the member must repeat it, which takes the exact notes. The wallet did that by itself, until a separate review showed that a copy then [called a paid redemption failed](bug-19-failed-but-paid.md#copies). Before this fix it succeeded at once if the wallet had the exact notes. We keep the fix: the refusal is true, comes once and only after an overdraft, and says to try again. Two lines of the vectors changed.

[`privacy.rs`](../../crates/wallet/tests/wallet/privacy.rs) has the tests of the tags.

## A leak that a fix had added

To [notice a restore](../what-wallets-know.md#noticing-a-restore), nearly every command asked about the same note, and then sent its request. A separate review pointed out that a deposit or a
redemption thereby gave that mark a name. Now only `balance`, `check` and `send` ask, and `lock` and `redeem` after the mint has refused their notes.
`a_command_that_names_the_account_asks_about_no_note…`, in [`reports.rs`](../../crates/harbormint/tests/wallet/reports.rs), failed before that change.

The price is that an overtaken wallet's other commands show its old balance, until one of those asks.

The gateway can still group the commands that ask, and any pending request that they send again. A separate review weighed undoing the question, and we keep it, because **the old bug was worse**:
without it a wallet shows money that a restore has taken, and pays with worthless tokens for as long as it is used. That is a wrong answer, while the leak costs no money, and
gives little to a gateway that already sees the member's network address. [Each other question](../what-wallets-know.md#noticing-a-restore) recurs too, or costs every restore a request for each device. `--offline` asks nothing.

## Trying to do without the mark

We built the first two in the Rust wallet, and took them out again. Both passed the test that no two questions name one note.

| in place of the sentinel | what happened |
|---|---|
| Never ask twice about one note. | 174 payments of 300 held a note that had been asked about, where about 10 do now, so a gateway learns the payer of most. Once it had asked about all its notes, the wallet did not notice a restore: bug 24 again. |
| Reissue the oldest note, and ask nothing. | No payment held such a note, and a restore was noticed. But 20 looks at the balance cost 57 of 984 at a fee of 1. At a halted mint a look froze a note, which is bug 25 again. And a look from a backup spent a note of the original's token, whose payee then got 999 of 1,000. |
| Ask about a note of the token that is being made. | On paper. It never recurs, but ties *every* payment to its payer's network address, which the wallets do not hide. It does nothing for `balance`. |
| Ask about the sentinel among decoys. | On paper. New decoys drop out when two questions are compared, and fixed ones are a mark themselves. No wallet knows another's notes to ask about. |

These are all the kinds that the protocol allows. A read names whole keys, and a restore changes only the serials that it spends and the few tags that it files. So a wallet that is to notice one
must name a key again, or show a note that it will pay with, or make new notes. A read that hides its key would close this, and is a new protocol. The mark stays, as the least harm.

## What is left

The experiment still finds 99 in 100 who lock to an empty wallet or redeem all the rest, 61 at a fee of 10, and 52 by an odd deposit and ten payments. The test
`amounts_link_requests_as_often_as_documented` holds these figures. No choice of notes helps the first two: the amounts that go in and out of an account are public and differ by the price, and an empty wallet has nothing to hide a token among.
Under a fee, more padding or a redemption's change would spend the member's money unasked. We tried nothing for the odd deposit.
[Security](../../docs/security.md#what-can-still-be-learned) has the list.

## The web wallet

The web wallet chooses notes and counters by the same rules. `web/browser-test/privacy.test.ts` holds the requests that it really sends to `docs/wallet-vectors.txt`, and checks padding and that spent tokens make it use no tag again. So the figures of the experiment hold for it too. Every request for notes has a salt, as in the command-line wallet.

Sweeping in lots of four leaves up to three more notes of each denomination. So the test that tidying ends allows 190 notes where it allowed 159, and holds the rest to the old bound.

The question about the sentinel lets a gateway know a wallet again, and the page asked it in every visit and every minute. Since a separate review, it asks only when the member presses Check, before an unlocked token is made, after the mint has refused the wallet's own notes, and after it has finished a request that it had not just sent itself (one left by an earlier page, or under way in another tab). A visit that deposits and redeems shows no note that it keeps (`web/browser-test/outcomes.test.ts`, which failed before). The price is that an overtaken phone shows its old balance until then, above a line which says that it may be less. The review also found that one silent gateway made the answer come too late for a payment, and that it was then dropped. Now it still marks the token as spent (`web/test/restores.test.ts`).

The wallet asks the invite's last gateway, and sends its requests to the first. A gateway still knows a wallet again from one token or check to the next, and sees that visit's requests too if it is the only one that answers. Two tests in `restores.test.ts` that are marked as expected to fail show this. Not asking before a token would close most of it, but an overtaken phone would then hand out worthless tokens while online, which is how bug 24 showed, and is worse.

**Since then** the web wallet reads [restore notices](../web-wallet-steps.md#noticing-another-device) in place of the sentinel, and pays out to fresh accounts. The two marked tests are replaced by a stricter one in `web/test/notices.test.ts`: no question names any of the wallet's notes.
