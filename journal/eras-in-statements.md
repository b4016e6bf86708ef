# Eras in statements

**The problem.** A signed restart can void blocks that honest guardians have answered from. Their statements from before and after then contradict each other:
a note is spent and later unspent, or one position has two heads. Anyone who kept both could convict an honest guardian, against promise 7.
A gateway that ran through the restart did so unasked, with the receipts that it remembers.

## Options

| | verdict |
|---|---|
| A new field in the header | It changes every bulletin, receipt and stored proof. |
| Compare only statements whose positions are near, since `--accept-loss` leaps by 10¹² | Our first plan. But a restart that loses blocks unknowingly does not leap, and uses the same positions again. Our test has both cases. |
| Leap at every restart | It would do, but the halt, the audit and the checkers all take a leap for a loss that was accepted. |
| Put the era into the header's head when signing | An idle mint would sign two heads for one position across a restart that lost nothing, and released gateways would convict all seven. |
| Judge proofs against the list of eras | A proof would need more than the federation file, and a list can always be an old one. |
| **Stamp the era on each new head, in the ledger** | Chosen. No encoding changes, a mint that was never restarted has the same bytes as before, and a position that both eras share keeps its one head. |

A stamped head keeps 20 bytes of its hash. That is enough for its one use, which is to compare guardians.

Cheats sign certificates too, under any header that they like. So a certificate counts only if f+1 of its signers name the lie's era.
One of them is honest, and its word holds in that era.

## What is left

[Bug 239](bugs/bug-239-false-era-escapes-proof.md) has since mended most of this.

A cheat can stamp its header with an era that never was. Offline, that cannot be told from an honest statement of a later day. Its false outcomes, reads and heads then make no proof.
It can also spoil a final refusal as evidence against another cheat, by being one of its f+1 signers. Silence did as much for it before, and so did a read dated to another position.
The one lie that costs a client work, a bad share, is judged by mathematics in every era. A client bans for a false outcome with or without a proof.

We thought of proving that a stamp is premature: f+1 others sign a read whose nonce is the hash of the lie, under an earlier era. It is unsound,
since an honest guardian that is one block behind still has the earlier stamp.
