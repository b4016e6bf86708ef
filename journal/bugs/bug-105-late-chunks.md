# Bug 105: on a slow link a guardian threw away every chunk that it was sent

**Mended.** At 1 Mbit/s that is shown in the simulation only: see [the end](#later). Found by a tester, in a separate review of the guardians. It is the twin of bug 93, in the store's transfer.

## How it showed

A guardian on a link of 3 Mbit/s got an empty folder, at an idle mint with a ledger of 19 MB. That is 51 s of its link. After 300 s it had received 113 MB and kept nothing.
No cheat took part, and no answer was wrong.

## The cause

Each of six donors always has one chunk of 256 KiB under way. With less than 4.2 Mbit/s to spare, each takes longer than the 3 s that an ask was given.
The ask was then forgotten, its answer was dropped unread, and the next ask queued behind it. Every chunk began with 3 s again.

## The fix

In the store's `donors.rs`:

- An overdue ask still gives up its place in the donor's window, but its answer is taken for as long as the part is wanted. It is checked by its hash like any other.
- A donor is given twice the time that its right answers have lately taken, up to 60 s, across chunks and fetches. Silence and wrong bytes earn nothing.

Another donor is still asked after 2 s, so a slow one holds up only its own window. At most one answer is awaited from each donor for each wanted part.

## The tests

store: `a_fetch_on_a_slow_link_takes_little_more_than_its_bytes_need`, in simulated time. At 3 Mbit/s the bytes need 22 s. The fetch had not ended after 44 s, and now takes 23.
At 1 Mbit/s they need 66 s and take 76, or 113 with a silent and a lying donor. That link carries nothing else, and its connections never end.

The tester's case on real processes, on a busy machine:

| link | before | now |
|---|---|---|
| 10 Mbit/s | live after 23 s | live after 23 s |
| 3 | nothing kept in 300 s | live after 87 s, and 88 s |
| 2 | not run | live after 200 s |
| 1.5 | not run | had the files after 362 s, and was not yet live at 420 s |
| 1 | nothing kept in 90 s | nothing kept in 420 s |

## What it cost

No format changed. If an ask is lost just after very late answers, that place in the donor's window stays taken for up to 60 s, not 3. Other donors are asked meanwhile.
We did not measure the peak rate again.

## What is left

Two things stop a fetch at 1 Mbit/s. An idle mint of seven sends each guardian about 1.2 Mbit/s, which goes before any chunk. And six chunks at once take 12.6 s,
while a connection ends when no whole message comes in 10 s. By that sum a fetch needs 0.21 Mbit/s for each peer: 1.3 with seven guardians, and 6.3 with 31, which we did not run.
`a_chunk_comes_before_its_connection_ends_on_a_link_of_1_mbit_per_s` shows the second, and is expected to fail.

We built a remedy for the second: after 8 s with no answer from anybody, all asks were spaced 4 s apart for two minutes, or until a chunk came promptly.
In the tester's case at 1 Mbit/s 65 connections ended in 420 s, not 186, but only one chunk was kept. It would also slow a fetch after every outage, so we took it out.

A separate review tried nine fetches on real processes, with lying, slow, silent, paused and killed donors. Each ended with the right bytes.

## Later

Both obstacles at 1 Mbit/s are gone. [An idle mint](../quiet-mint.md) sends each guardian under 0.1 Mbit/s. And one more window bounds the asks to all donors together: three at first, and one more for each prompt answer.
The test of the 10 s is no longer marked. We did not run the tester's case again.
