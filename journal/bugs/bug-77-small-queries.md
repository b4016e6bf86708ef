# Bug 77: queries of one byte take a guardian to 4 GB

**Mended.**

## How it showed

A separate review opened 9,000 sessions with a real guardian, from 250 addresses. Each sent 6 KB: a few accusations that waited for their turn, and behind them 3,000 times `Ready`.
The guardian took 4,473 MB and was still growing, where sessions have a budget of twice 512 MiB. It was given the free time of 64 cores, so that took a minute. With 8 cores it would only have taken longer.

**Who found it:** that separate review.

## The cause

Memory was counted by the bytes on the wire, and several things take far more than that.

- A frame counted as 8 times its length, but a decoded query takes about 150 bytes.
- A waiting question about a deposit counted 48 bytes. The counting itself takes more, and work that had begun did not count its own state.
- An unread answer counted its length. A record that is absent is one byte long, and takes as much memory as any other.
- A session's queue of replies kept the room that its longest backlog had taken.
- A seat was not counted at all. It takes up to 128 KiB, of which 64 are a read buffer whose size the runtime does not let us choose.

## The fix

The first three now count what they take, and an empty queue gives its room back. With that, 14,000 sessions that filled their buffers still took 2,354 MB. So a guardian has 8,192 seats, and not 16,384.

## The tests

In guardian, each failed with its part taken out: `queries_of_one_byte_count_for_the_memory_that_they_take`, `small_questions_that_wait_count_for_their_places_too`,
`work_that_has_begun_counts_for_its_own_size`, `an_unread_reply_counts_for_the_memory_that_it_takes` and `a_backlog_that_has_gone_leaves_no_memory_behind`.

The probe's `small_queries` has the first case and three others, and is the only test of the number of seats. These are single runs, of a release before and a development build after:

| the guardian grew by | before | after |
|---|--:|--:|
| 8,000 sessions with queries of one byte | 2,781 MB | 1,140 MB |
| 8,000 that ask about deposits | 1,619 MB | 1,040 MB |
| 14,000 that fill their buffers | 2,937 MB | 1,430 MB |
| 700 that ask for unknown tags and do not read | 374 MB | 466 MB |

So only its own test shows the fault in counting unread answers.

A separate review of this fix found one more place where queries were not counted, which is [bug 83](bug-83-behind-a-receipt.md).

## What it cost

Half of the seats. Sessions with small questions fill the room sooner, and so are thrown out sooner. A session's queue is allocated anew after each time that it was empty. We did not measure the peak rate again.

## What is left

The seats' 1 GiB comes on top of the budgets. Smaller buffers would take sockets of our own in place of the runtime's.
