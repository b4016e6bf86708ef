# Bug 547: A backup or image paid a request again, online

## How it showed

In the probe's market days, a payer went back to an earlier folder between two tries, and both had status 0.

## The cause

Only a restore finds another device's locks. Three kinds of old folder paid without one:

- One that a later restore had emptied. It counts as no copy, and had got new money.
- An image that had passed its original's tags, by one error 202 after another.
- An image whose look at its next tag had got no answer.

## The fix

A wallet that has met another device, also by a used tag, pays no request in person until it is restored. And the look at the next tag is now a step of the payment.
A new flag remembers that. `others_notice` could not, since a restored wallet has it from the devices before it.
To search for the other's locks unasked would spare the restore, but show the guardians both devices' past and next requests.

## The cost

One more question for each such payment. If the mint is silent, that is error 721, where it could be 722. An overtaken device that stays in use gets error 727 for such a request. It can still `send`, `lock` and pay shops.
After an accepted loss a wallet draws a series with no search. One time in 1,023 for each earlier device it is that device's, and the wallet may then need a restore too.

## Still open

If the original's first request after the image was refused, that tag stays free. An image that nobody has restored can pay again under it, as its own first request.

**An attempt that lost** is in [a patch](../patches/bug-547-notice-after-a-refusal.patch). After a refused token the wallet's next change files a restore notice, and a lock waits for that. The image reads the notice, and pays no request.
Built and run, it ended the known bug's test, and the tests of copies and takeovers passed.
But guardians see which requests carry a notice, and few do. So anyone who hands over a spent token marks the member's next payment, which [must not be](../../docs/security.md#what-can-still-be-learned). `a_spent_token_puts_no_mark_on_the_next_payment` in [`privacy.rs`](../../crates/wallet/tests/wallet/privacy.rs) failed with it.

| Other options, weighed on paper | Why not |
|---|---|
| Look at later tags too | It links every wallet's next requests. |
| Use the refused tag again | The token's payer would recognize that request. |
| Count requests' locks in a series of their own, where no payer can cause a refusal | It should end the bug, and show nothing. But it changes what both wallets' restores must search, and a released wallet would miss those locks. |

## The tests

[`copies.rs`](../../crates/wallet/tests/wallet/copies.rs), and `known_bugs.rs` for what is open.

**Since then** [a request fixes its payment's tag](../paying-once.md), which mends the rest.
