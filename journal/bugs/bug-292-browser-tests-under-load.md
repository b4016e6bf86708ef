# Bug 292: What failed when the browser tests ran under load

**Found by** running the whole suite again and again, at load averages of 100 to 600 on 32 cores.

| How it showed | Cause | Fix |
|---|---|---|
| The command line paid a request again that the library had paid, once. | From reading: with the mint silent for 5 s, `pay` makes a token that is not locked, which [no restore can know](bug-281-what-the-ledger-cannot-tell-a-wallet.md). An older test counted on the lock too, for its proof. | `both-wallets.test.ts` asks for a locked token, and again after error 721. |
| The closed keyset's mint never opened. | Servers now know a copy of their files. | The test's backup keeps the anchors, as a disk image does. |
| A guardian aborted as it started a thread. In that minute a page and a wallet died too. | Four suites at once had used up the machine's 32,768 threads. | None. |

## Why `requests.test.ts` lengthens a wait

`pay` gives the mint 5 s to answer, and then takes it for silent. Since [bug 308](bug-308-lock-promised.md) the screen then asks a second question, and before that it made a token that was not locked.
"An offline payee is paid" needs the locked token, so it fails either way if a busy machine takes over 5 s. It therefore calls `beUnhurried`, which lengthens that one timer. Its assertions are unchanged.

That commit gave no reason, so we read this from the code, and then tried it:

| the mint's notices | the timer | result |
|---|---|---|
| prompt | the real 5 s | passed, in three runs of three |
| 6 s late | the real 5 s | failed at the second question, in one run |
| 6 s late | lengthened | passed, in one run |

`outages.test.ts` keeps the real timer, for the case that the mint is silent.
