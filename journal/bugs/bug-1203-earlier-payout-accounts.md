# Without the mint, the words do not find a payout account

**Open.** A separate test of the screens found it, as part of [bug 1202](bug-1202-words-after-the-mint-is-off.md).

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

None was built.

## The test

`web/browser-test/reach.test.ts`, "the words reach what a lost phone had redeemed before", is expected to fail.
