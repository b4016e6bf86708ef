# Bug 804: A gateway can hide an amendment from a wallet

**Open. Found by** a separate review of the documents, which admit [three cases](../docs/amendments.md#who-learns-it-how) in which an amendment is missed.

| Case | Verdict |
|---|---|
| A wallet's first gateway says that there is no further link. | A bug. Nobody signs that answer, yet the wallet asks no other gateway. It misses a move or a wind-down until it uses another. No fix has been built. To ask every gateway would help where one is honest, but would show each of them the member's address. |
| All addresses that a program knows have moved. | No bug. It has nobody left to ask, and sees the same as if the mint were down. It needs a new invite. |
| A program of `977a911` follows nothing, and its deposit stays pending at a mint that winds down. | Only an upgrade mends that, since the release is older than amendments. The deposit moves no money. |

**Test.** `web/test/amendments.test.ts` has one for the first case, which is expected to fail.
