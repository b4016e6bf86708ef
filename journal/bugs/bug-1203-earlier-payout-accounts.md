# Without the mint, the words do not find a payout account

**Mended** for redemptions by this release. A separate test of the screens found it, as part of [bug 1202](bug-1202-words-after-the-mint-is-off.md).

## How it shows

A member redeems to the reserve before a wind-down, and loses the device before she has moved that money to her standing account. Once the mint is off, her words find only the standing account.
A redemption with `--key` on the command line goes to a payout account even after a wind-down. The money comes back into reach if the guardians are started again for a restore.

## The cause

A payout account's key derives from the inputs digest of its request. The ledger keeps that, and the reserve's receipt has only a hash over it.

## The options

| way | against |
|---|---|
| Derive payout keys from a running number, and search the reserve with a gap limit | Both wallets' drafts, restores and keyed payments must know two derivations. It does not help accounts that exist. |
| Derive them from a few bits of the digest, and try them all | Two of a member's redemptions would now and then share an account. |
| Have guardians deliver the inputs digest with the receipt | It changes the protocol, and the words must then be tried against the whole journal. It is the only way that can reach existing accounts. |

## The fix

None of those was built. Once the reserve has paid a payout account, both wallets leave a *hint* there: the inputs digest, signed by that account. While it is alone, or once the mint winds down, the reserve lists the hints of all accounts that hold money. A wallet whose restore still waits for the mint tries each against its words.

No derivation changes, so a hint that is missing costs no more than before. All wallets read the same pages.

## What it costs

A redemption to the member's own account takes one more call, and a mirrored row at the reserve, which waits for no pin. The search derives one key for each payout account that holds money. The digests become public with the list.

## Accounts that have no hint

Release 0.5 left none, and neither does a device whose one call fails. So whenever a wallet has summed its accounts, it leaves a hint for each that holds money: the command line at each `account`, and the web wallet once after it is opened. That is one more call for each such account. `lab/blackbox/test_hints.py` and `web/test/hints.test.ts` show it.

## What is left

**Open:** there is no hint if the device was lost before it could leave one, and no other has since had the words while the mint ran. The account's key then follows from a digest that only the ledger has, so no wallet can tell it from a stranger's. Only the third option above would reach it. Those accounts come back into reach if the guardians are started again. `test_the_words_find_what_a_lost_device_of_release_0_5_had_redeemed` in `lab/blackbox/test_hints.py` is expected to fail.

## The test

`web/browser-test/reach.test.ts`, "the words reach what a lost device had redeemed before, in either wallet".
