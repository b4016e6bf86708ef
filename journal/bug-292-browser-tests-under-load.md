# Bug 292: What failed when the browser tests ran under load

**Found by** running the whole suite again and again, at load averages of 100 to 600 on 32 cores.

| How it showed | Cause | Fix |
|---|---|---|
| The command line paid a request again that the library had paid, once. | From reading: with the mint silent for 5 s, `pay` makes a token that is not locked, which [no restore can know](bug-281-what-the-ledger-cannot-tell-a-wallet.md). An older test counted on the lock too, for its proof. | `both-wallets.test.ts` asks for a locked token, and again after error 721. |
| The closed keyset's mint never opened. | Servers now know a copy of their files. | The test's backup keeps the anchors, as a disk image does. |
| A guardian aborted as it started a thread. In that minute a page and a wallet died too. | Four suites at once had used up the machine's 32,768 threads. | None. |
