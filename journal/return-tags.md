# A key whose token was taken back

**The problem.** One device sent a token with `--key`, and took it back. A disk image of that wallet then answered a repeat with `spent`, or printed the dead token, although the payee had nothing.
So did any device after the web wallet's restore, which took such tokens back unasked. The mint does not say who has spent a note. A take-back said so only in a memo of its series, which only a restore reads.

| option | outcome |
|---|---|
| Answer "in doubt" if another device is known | An image knows of none, and neither does its original. |
| Answer "in doubt" for every spent token | True, but the usual repeat, of a token that its payee has claimed, would then say nothing. |
| Search the series at each repeat | It shows the guardians the member's whole past and next tags, as a restore does. |
| The key's next tag marks the take-back | A restore lists a token without its key, so it could not sign for that tag. |
| **A second tag that follows from the token's request** | Chosen. Any device can sign for it and read it, and the read names no note. |

Only the chosen one was built. [payments.md](../docs/payments.md#keys) has the rule. It replaces the memo that a restore read, and the table of what that had found.
The web wallet's restore now lists such a token, as the Rust wallet's does, and its take-back files the same tag.

The tag is taken only by a request that hands in all that is left of the token. So once it is taken every note is spent, and it can never refuse a request by itself.
The memo has the amount, so a token of which the payee had a part shows as that on every device.

**What it costs.** A repeat of `send --key` reads one tag, so it now needs the mint, and ends as unfinished without it. A take-back has one more witness and one more entry in the ledger, and guardians see that it has a second tag.

**What stays.** A wallet that has not listed the token, and is given it, receives it as any bearer does, whatever its words. An overdrawn mint reissues nothing, so a take-back there files no tag.

**Tests.** `keys.rs` in the wallet's tests, and `both-wallets.test.ts`.
