# Bug 64: a burst of small HTTP/2 calls holds up the reserve for half a minute

**Partly mended.**

**How it showed.** With [memory bounded](bug-46-http2-burst.md), we tried other bursts against real processes, from 200 addresses. None took a gateway or the reserve beyond twice its budget:

| the burst | gateway grew by | reserve grew by |
|---|--:|--:|
| 2,000 connections whose remembered headers each keep a buffer | 272 MB | 264 MB |
| 3,000 with 90 bodies that never end | 590 MB | 355 MB |
| 8,000 with 1,000 calls of 12 bytes | 379 MB | 348 MB |
| 14,000 with a long head in HTTP/1.1 | 408 MB | 387 MB |

But after the third, at the reserve, a deposit gave up after 15 s and a redemption took 15 s more.

**The cause.** A call is decoded and given a task before it can pay, and one that is evicted never pays. One read of 8 KiB, at 82 µs, made 680 calls.

**The fix.** That price buys 1 KiB of HTTP/2, unless it is paid from earnings.

**The test.** transport: `few_calls_are_taken_in_ahead_of_what_is_paid_for`. Without the fix it took in all 1,000 calls at once. After the same burst the deposit
now took 7.2 s and the redemption 0.5 s. Each figure is one run of a development build, at a load of about 80 on 32 cores.

**What it cost.** A connection without earnings pays 80 ns for a byte of HTTP/2, and not 10. A proxy that has just connected has less of a gateway until its first requests are accepted. A new connection pays for one read more.

**What is left.** The deposit was still slow. The calls of one read cost about five times its price, by our estimate. Charging for them as they arrive
would overdraw the budget, and make everybody wait. `no_more_calls_are_taken_in_than_their_read_has_paid_for` shows it, and is marked as expected to fail.

A separate review kept such a flood going, with 4,000 connections from 200 addresses. At the reserve, a deposit took 12 s and a redemption 3 s, against 0.2 s without it. At a gateway each took 2.2 s.
Nothing failed, and a deposit begun as the flood ended took under 3 s. That was one run of a development build, at a load of about 90.
