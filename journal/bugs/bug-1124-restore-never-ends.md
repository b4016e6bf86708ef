# Bug 1124: a wallet with a long past can never be restored

**Mended.** A separate test of the wallets found it in both.

After a payroll of 3,000 locks, the library's restore through a gateway with the default limit gave up after 2,966 of its 6,100 calls, and began anew each time. The command line did so with a smaller burst.
With seven restores from one address, even wallets of 250 operations gave up.

## The cause

32 questions were asked at once, and each backed off by itself. Of thousands, one was always turned away for all of its 30 s. That failed the search, which kept nothing.
The library also asked about each lock in a call of its own, and the command line collected each claimed one.

## The fix

- A search's questions share a *pace*. Fewer are under way while the gateway says "try later", and none is given up while others are answered. No timer is new.
- Answers that can never change are written down after every 64 calls, and when the search stops. A later try asks for none of them again. An accepted loss voids them.
- A read has 125 items. The rate limit counts that as one call, and 256 as three, so it costs a third less, and small calls cannot starve it.
- All locks are asked about together, and a claimed one is not collected. The command line collects it if its key is repeated.

## Figures

Each wallet had paid one payroll of locks to 24 payees. It was restored into a new folder, through a gateway of its own with the default limit, in one try.
The machine's 32 cores had a load of 60 to 300 from other work, so the times are long and uneven. Each is of one run, and the command line was no release build.

| payments | command line | its CPU | library | its CPU | its calls |
|---|---:|---:|---:|---:|---:|
| 3,000, claimed | 8 s | 4 s | 117 s | 64 s | 441 |
| 30,000, claimed | 187 s | 39 s | 748 s | 746 s | 3,869 |
| 3,000, unclaimed | 106 s | 12 s | 213 s | 116 s | 3,438 |
| 30,000, unclaimed | 161 s with no limit | 109 s | not run to its end | | |

At the default limit, both wallets' restores of the last were stopped by hand before their end. After 53 minutes the library was still in its first try, and had made 28,459 of about 33,900 calls.

Seven restores of the first wallet at once, from one address with a burst of 100, each ended in one try, after 217 to 337 s. They had the same words, so they raced for the money.

## What it costs, and what is left

The wallet's database has two more tables, and the web wallet's store has records `findings/N` while it searches. A small restore makes more calls: 36 where it made 23, in the test that kills one at each.
A claimed lock that a restore lists has no token or receipt.

Each *unclaimed* lock still takes a call, so 30,000 take about 50 minutes at the default limit, and the balance waits for them. To end that, gateways would have to collect many requests in one call.
So does each payout account, at the reserve. Those answers are paced, and are not kept.

## What failed

At first a wallet repeated both calls of "by which position are these notes spent?" if the second was turned away. Behind a limit that lets no two calls in a row through, that never ended. It now repeats only the second.

## Tests

`crates/wallet/tests/wallet/long_past.rs` and `web/test/long-past.test.ts` have a rate limit, a search that is cut short again and again, claimed locks, and a loss between two tries.
