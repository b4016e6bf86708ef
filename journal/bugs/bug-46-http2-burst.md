# Bug 46: one burst of HTTP/2 calls takes a guardian or a gateway to 8 GB

**Mended.**

**How it showed.** Thousands of connections each sent 1,000 calls with 100 one-byte headers, once. [Paying for each byte read](../siege.md) had only made it smaller.

| the burst | growth with prices alone | now | budget |
|---|--:|--:|--:|
| 4,000 connections at a gateway | 2,394 MB | 397 MB | 2 × 256 MiB |
| 1,000 at a guardian | 751 MB | 97 MB | 2 × 64 MiB |
| 200 at a guardian, with no headers | 336 MB | 98 MB | |
| 1,000 at a guardian, calls that end and a head that does not | 1,510 MB | 118 MB | |

**The cause.** There were three.

- An evicted call was taken off the count at once, but kept its memory until its task ran. That task stood behind all the connections that had yet to read.
- A connection's own memory was not counted. The library's tables grow with its calls and never shrink, and it keeps a head to itself until that ends.
- A body lay uncounted in the library while its call waited to pay. The names of headers and the path were not counted either.

**The fix** is in `transport`, so guardians, gateways and the reserve all have it.

- A `Room` knows what the evicted still hold. While that is over an eighth of it, no connection is read.
- A connection is read 8 KiB at a time, and then all that this brought is counted. Before, one with earnings could read on.
- Connections' buffers have a room of their own. Small holders rank alike there. In a first version they did not, and in a room full of idle connections each newcomer would have been the largest holder, and evicted itself.
- A body is taken in, copied and counted as it comes.

**The tests.** federation: `bursts::`, both of which failed against the program without this fix. transport: `a_room_is_overfull_until_the_evicted_have_left`, and
`idle_connections_from_many_addresses_make_way_for_a_newcomer`, which fails if small holders do not rank alike.

**A separate review** found that counting buffers harmed the busiest connections. With use, one soon counts as more than any idle one. So idle connections from 1,000 addresses, honest or not, had a real gateway
cut off a busy one every 260 calls. Beside such a crowd, 12% of 300 requests a second got an answer, through one connection to each gateway. Now all do.
Now that growth counts among the calls, where idle connections take nothing, and is not held against a connection that has earnings.
transport: `idle_connections_do_not_turn_out_a_busy_one` and `unfinished_calls_do_not_turn_out_a_worn_connection_that_does_useful_work`.

**What it cost.** Each HTTP server states twice the budget that it did. A gateway holds 16,384 plain HTTP/1.1 connections that have spoken, or about 3,000 in HTTP/2 over TLS, or 200 that
have carried a great deal, where it held 32,768 of any kind. Beyond that one is closed: of the address that holds most, or else the longest unused. A body is copied once more, and a connection yields its thread after each 8 KiB. We did not measure the peak rate again.

**What is left.** What a connection counts as is an estimate of the library's insides.
Who is turned out, and what it is told, is [bug 66](bug-66-largest-holder.md).
The time that such a burst takes is [bug 64](bug-64-dense-reads.md).
