# A browser's data that is put back

**The problem.** The [review](wallet-review.md#what-remains) put a browser's data back. Online, the wallet showed 4,834 where nothing was left, and made a token of spent notes.
A `send` whose restore notices took over 5 s did so too, with no warning.

## What an online `send` can do

| Option | Outcome |
|---|---|
| Tell a copy by its files, as the command line does | A page sees no inode or time of birth. Keys that cannot be exported, cookies and caches are all in the profile that is copied. |
| Ask whether the token's notes are spent | The gateway sees the same serials in the payee's request, and so who paid whom. It also misses a token of the original's that is still unclaimed. |
| Ask whether the next tag is used | The same tag is asked about at each opening. And an original that paid offline used no tag. |
| Trust notes that this tab has got since it opened | A phone pays just after opening, so it saves little. And a tab that stays open still hands out what its copy has spent. |
| **Reissue the notes, and hand out only what that request made** | Chosen. Its salt is drawn after the call began, so no copy has those notes. It names only notes that it spends. A refusal makes the wallet drop all that is spent, and pay from the rest. |

So both wallets keep one rule: **online, hand out only notes that no copy can have.** The command line knows that by its anchor, and `MemoryStore` by its nature. Every other store reissues.
The anchor does not see a disk image. To cover that, the command line would have to reissue as well, and pay the prices below.

Thirty payments of 100 to 2,000 out of 100,000, in Node on one thread, with a mint of four on loopback. Each figure includes tidying.

| fee | | requests | notes in, out | CPU for a payment | fees for a payment |
|---|---|---:|---|---:|---:|
| 0 | before | 6 | 1, 30 | 99 ms | |
| 0 | now | 35 | 33, 38 | 667 ms | |
| 3 | before | 5 | 3, 37 | 109 ms | 18 |
| 3 | now | 30 | 5, 8 | 179 ms | 26 |

**What got worse.** Each token now waits for one request, and gives the mint that work. With no fee the request buys a whole stock, as any change does, so that it shows only the amount's magnitude.
With a fee it buys the amount's binary digits, since a stock may cost 1% of eight times the amount. Guardians can match those with the payee's request, as they can a lock's.
In both cases they now see a request shortly before each payee's. The gateway saw that moment already, in the reading of the notices. We did not measure the linking again.
One note of each denomination, in place of a stock, should halve the work. But that request would mark its sender as a browser that is about to pay.

## What cannot be mended

A wallet that is opened on old data is, bit for bit, a wallet that was merely closed. So whatever it would do to find out, every wallet does at every opening.
If the original paid offline, the only trace is that some of the notes are spent, and the wallet cannot tell which. So it must name them all.

- If it names them and keeps them, the gateway knows them again at the next opening, and when they are spent.
- If it spends them, the request shows its balance, which is the same at the next opening. It would also pay fees for being looked at.
- Private retrieval from a spent set of billions, or fetching all that was spent since, is beyond a phone and the guardians.

So the **balance** of such a copy stays too high until its first request, which now any online payment is. The screen says "Balance, as this device knows it", and no longer "You can spend".

A **token** is still made of old notes if the mint does not answer in 5 s, if its keyset is closed, or if the fee leaves too little to reissue them. Slow cannot be told from offline,
and paying offline is a promise. Such a token `isUnchecked`, and its screen says so under the QR code.
