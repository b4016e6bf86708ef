# Bug 804: A gateway could hide an amendment from a wallet

**Found by** a separate review of the documents, which admitted [three cases](../../docs/amendments.md#who-learns-it-how) in which an amendment is missed.

| Case | Verdict |
|---|---|
| A wallet's first gateway says that there is no further link. | This bug. The wallet missed a move or a wind-down until it used another gateway. |
| All addresses that a program knows have moved. | No bug. It has nobody left to ask, and sees the same as if the mint were down. It needs a new invite. |
| A program of `977a911` follows nothing, and its deposit stays pending at a mint that winds down. | Only an upgrade mends that, since the release is older than amendments. The deposit moves no money. |

**Cause.** Nobody signs that answer, yet the wallet asked no other gateway.

**Fix.** A wallet asks all its gateways at once when the member only looks: in `balance` and a plain `check`. The web wallet does when it opens, once an hour, and in `checkOvertaken`.
A payment does not, since the time would let each gateway tie the member's address to it.
No receipt or reading names the chain, so a signed answer would take a new statement from every guardian. The reserve has the links, but a wallet that only pays never calls it.

**Cost.** The other gateways see the member's address at those times, unless there is a proxy. While one is silent, such a look takes 2 s longer, or 3 s in a browser.
A page that a payment's link opens does so seconds before that payment.
A wallet with no honest gateway still needs `--direct` or `--gateway`, as for any question.

**Tests.** [`amendments.rs`](../../crates/harbormint/tests/wallet/amendments.rs) and `web/test/amendments.test.ts`.
