# Bug 64: a burst of small HTTP/2 calls holds up the reserve for half a minute

**Mended.**

**How it showed.** With [memory bounded](bug-46-http2-burst.md), we tried other bursts from 200 addresses. After 8,000 connections with 1,000 calls of 12 bytes each, a deposit gave up after 15 s.

**The cause.** There were three.

- A call was decoded and given a task before it could pay, and one that was evicted never paid.
- A tenth of a second's work could be under way. On a busy machine that stands in line for the threads, and a member's call waited behind it at each step. Pipelined HTTP/1.1 calls did not even count as under way.
- Nobody had merit in HTTP. So a guardian, which asks the reserve about every deposit, had one address's part, as did a proxy's new connections at a gateway.

**A first fix** only made a read's price buy 1 KiB of HTTP/2 and not 8. A deposit still took 12 s.

**The fix.** An HTTP/2 connection is read no further than the start of a call until that has paid (`toll.rs`). Only a 500th of a second's work is under way, and an HTTP/1.1 call counts until it has had a thread.
An accepted request is merit at a gateway. At the reserve each guardian shows a signed pass, and has one piece of merit at the address that it last called from.

**A separate review** broke the first merit at the reserve, which went to whoever delivered a payout newer than any acknowledged on that guardian's word. A member took it by handing in the bulletins on his own redemptions,
and a cheat by signing one paid redemption at ever higher positions. Beside 60 strangers a guardian then waited behind 58 and 59 calls, as if it had none. Nor had it any before its first payout. The pass mends all three, and `crowds_at_the_reserve` kept its rules with it.
The review found no way to put the toll out of step with the library, and no call that is told it did nothing after it has begun.
Another review checked all seven real guardians' passes with code written from the documents. Then 1,000 connections from 250 addresses showed a forged pass, and later a cheat's true one.
All 24 members deposited and redeemed, no slower than before, and the reserve stayed under 70 MB.

**The tests.** Each was seen to fail with its part taken out.

- transport: `no_more_calls_are_taken_in_than_their_read_has_paid_for`.
- transport: `a_member_waits_behind_few_of_a_flood_that_costs_more_than_it_pays`. 30 of the flood's calls came between two of the member's: 646 with the old limit, and 1,849 if pipelined calls do not count.
- reserve: `a_guardian_is_not_lost_in_a_crowd_whatever_cheats_and_members_show`.
- gateway: `an_accepted_request_is_merit_in_http_and_its_retry_is_none`. The probe's `crowds_at_the_gateways` also broke its rule in both runs that lacked only that merit.

On real processes, 4,000 connections from 250 addresses sent small calls, while five members a second each deposited and redeemed. These are single runs of development builds, at a load of 60 to 140 on 32 cores.

| | at the reserve: done in 5 s, and the median | at both gateways |
|---|--:|--:|
| no flood | all, 0.1 to 0.2 s | all, 0.1 to 0.3 s |
| before | 1 of 20 | 0 of 20 |
| with the toll alone | 13 of 20, 4.0 s | 20 of 20, 2.4 s |
| with less under way too | 20 of 20, 1.7 s | 13 of 20, 4.4 s |
| with merit too | 20 of 20, 0.18 s | 20 of 20, 0.18 s |

Those scenes try nine other kinds of cheap bytes too, and the last runs kept every rule. In the probe, members and guardians share one address, and so their merit.
A member who is new has none: against a reserve alone, such a caller's look-up took 0.07 s under the small calls, where it had taken 3.3 s.

They also ended development builds, on a debugging assertion of the h2 library that a release does not have. Development builds now leave it out too.
It is `!self.has_streams()` in `Counts::drop`, which runs only as all that is left of a connection is freed. Without it, 17,000 connections of random frames left a reserve at 29 MB, with no socket open.

**What it cost.** A connection without earnings pays 80 ns for a byte of HTTP/2, and not 10. An HTTP/1.1 call yields its thread once more. A guardian's call to the reserve has one more header. We did not measure the peak rate again.

**What is left** are limits of the design. A caller with neither merit nor earnings has one address's part: beside those 250, a proxy got 2 to 22 calls a second. Nothing tells it from one of them.
Whoever can read a guardian's calls to the reserve can take that guardian's merit. Calls that a stranger left in the kernel's buffers are still worked off after it has gone, at their price.
