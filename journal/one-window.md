# One window, at gateways and at lanes

**This is built, and did not land.** It is [a patch](patches/one-window.patch). It [fails two of ordering's tests](#why-it-is-a-patch), and was not better than the throttle overall.

## The problem

Five rules decide who is turned away: the gateway's throttle, two windows of bytes in ordering, and the guardian's doors for `cores` and `ordering`. They have 25 constants.
A guardian tells a gateway only yes or no, and the gateway guesses a limit from that. So one busy guardian of a bare quorum cuts the limit, and its floor follows the rate down
([584](bugs/bug-584-limit-starves-a-cold-mint.md)). With workers, gateways [refused calls while half of all cores were idle](scaling-out.md), probably since a short queue on a link counted as overload.

## The rule

One state machine with 14 constants replaces all five. Its only signal is how long work takes.
A gateway runs it on its requests until they are answered, and a guardian on its lane's bytes until they are applied.
A gateway refuses nobody while a request takes up to 600 ms, which is its *calm time*, or while less than 1,350 ms of work is under way. Once full, it aims at 1,050 ms. A lane has three quarters of those times.

- **A steady load is not turned away while its answers take under about a second,** whatever a guardian, a link or a worker reports.
- It counts what enters and leaves, and takes work to leave in order. So a straggler does not look like a queue, and a quick refusal does not hide one.
- A gateway gives each request to the lighter of two lanes. That needs no message, and a lane that stalls soon gets nothing.

## Options

| option | verdict |
|---|---|
| **A window at each gateway, and one at each lane** | Built. It needs no new message. |
| Credits from each lane's author, as first designed | **Not built, so not measured.** A gateway needs its own window anyway, for its workers and links. That one sees the whole wait, so refusals come at its door. Credits would spare the round trip to a lane that is full, and show a frozen author after 60 ms in place of about 400. |
| A second window at each lane, up to the t-th attestation | Not built. The one up to the ledger covers it, but a cheating leader can move that one. |
| The [rival rule](one-rule-for-the-limit.md) | **Not run.** Its [patch](patches/one-rule-for-the-limit.patch) is on `c2d3a44`, and its balance assumes fixed verifiers for each lane, which are gone. |
| The throttle | It stays, and is measured below. |

## What the model taught

The crate's tests drive the real rule against one queue behind a delay. Each of these was a wrong guess of ours.

| first version | what happened | now |
|---|---|---|
| The rate is that of the last 300 ms. | A full window lets work in as work leaves, so each burst came back as a higher rate, and then as a larger burst. Three gateways took turns at 0 and 18,000 a second. | While calls are refused, the rate is that of a whole round. |
| If work stays late after the window has shrunk, its latency is the new path. | Gateways 40 ms apart outbid each other, since each took the other's queue for its path. Calls took **20 s** after two minutes. | The late threshold rises only to 1.1 times that latency, and the path fades while the window is full. |
| The same, with 1.25 in place of 1.1 | A slow mint served 95% in overload, not 89%. But gateways outbid each other again, to 4.2 s in five minutes. | 1.1 |
| The window is a number of requests. | After a path of 3 s had gone, the next overload began with a window of 3.9 s. | It is kept for each second of the calm time. |
| A window shrinks whenever work is late. | A path just over that threshold was never found, and never served in full. | It shrinks below its full size only once it has been full. |
| Work is late after 840 ms. | On real processes, refusals began at 1,950 a second, and the throttle's only at 2,500. | 1,050 ms |

With seven gateways up to 300 ms apart, calls stay under 1.7 s through eight minutes of three times the limit. At eight times the limit, in first tries alone, they crept to 7 s.

## On full links

Ordering's own tests offer three times what links of 4 Mbit/s carry. A cell has the share of the link that was served, and the slowest batch in seconds after the onset, on three seeds.

| | votes pass | votes wait | uneven links | a longer path |
|---|---|---|---|---|
| the limits | 70%, 1.2 | 65%, 1.5 | 55%, 2.5 | nothing shed after 7 s |
| calm at 500 ms, one seed | 81%, **1.35** | 80%, **1.63** | passed | passed |
| calm at 450, a margin of 1.1, two seeds | 79 to 82%, 1.02 to **1.24** | 77 to 80%, 1.19 to 1.28 | 61 to 65%, 1.30 to 1.61 | **failed** |
| calm at 400, a margin of 1.4, and the links' meter as below | 87%, 0.84 to 0.88 | 68 to 74%, 1.21 to **1.50** | **53** to 68%, 1.07 to 1.17 | passed |
| **the same at 450** | 86 to 87%, 0.92 to 0.93 | 67 to 74%, 1.17 to 1.28 | 66 to 76%, 1.35 to 1.57 | passed |

We tried five calm times before we saw that the slowest batch did not follow them. The old window had halved itself every 2 s, so that the links' meter saw an empty link.
Without that the meter took the standing queue for the path, and the slow batches came a few seconds later. We suppose that they were fetched twice. It now remembers a round trip for 30 s, not 2.

## On real processes

Seven guardians of one core each, with IFMA, TLS and round trips of 80 ms, have a limit near 2,000 a second. Both versions ran side by side on 12 cores each, on a machine that was building at a load of 90.
**These are single runs,** and no answer was wrong. The window is an early form, with fixed verifiers, that was late after 840 ms, or after 1,050 in the rows with a star.

| | throttle | window |
|---|---|---|
| a ramp: the last second served with a p99 under 1 s | about 2,000 | about 1,750, and 1,850* |
| refusals begin at | 2,500 | 1,950, and 2,300* |
| a step from idle to 1,600: p99, ms | 575 | 569 |
| three times the limit: served, and the p99 of answers | 2,123, and 1,360 ms | 2,097, and 1,466 ms |
| after it: served while its crowd returns, and seconds until the p99 is back | 1,720, and 0 | 1,890, and 1 |
| links of 50 Mbit/s, 5,000 offered: served, and the p99 of answers | 1,336, and 2,327 ms | **1,439, and 1,360 ms** |
| there, the p99 of refusals, and of the generator's lag | 89 and 39 ms | 352 and 134 ms |
| the leader dies at 1,400: p99, ms | 817 | 778 |
| two dead, a ramp to 2,200: p99, ms* | 901 | 1,089 |
| one guardian on half a core, a ramp to 2,600: served, %, and p50, ms* | 99.5, and 706 | 100, and 864 |

In the ramps the window's side was slower before it had refused anybody. We do not know whether that was the machine or the choice of lanes.
One pair without that choice had a p99 of 1 s at 1,700 a second, against 1,850 with it.

## Why it is a patch

The table of full links is from before batches were [ordered while they are verified](ordering-while-verifying.md). On top of that, two of those tests fail.

| test | result | cause |
|---|---|---|
| `so_do_full_links_on_which_votes_wait_behind_batches` | 1.60 s where 1.5 is allowed, and 1.19 on a second seed | Batches are applied in clumps. One quick clump takes the window from 19 batches to 29. |
| `a_longer_path_is_not_taken_for_a_queue_for_long` | One lane of four is held at half its rate, on both seeds. | Its latency swings between 680 and 840 ms, around the threshold of 790. Each batch that is on time ends the search for a longer path, and each late one shrinks the window. |

The second is a fault of the rule, and not of its constants: any threshold has such a band. The model missed it, since its paths have no jitter. It should get some first.
Then try ending the search only when the wait is well below the threshold, or let a lane shrink only while its links' meter or its cores show a queue.

The gateway's window alone, beside today's doors at guardians, was not tried. It would end 584, and passes no test of ordering through the new rule.
The guardian's, gateway's and federation's tests, `overload.toml`, `floods.toml` and withholders were not run with the patch.

## What got worse

- **A slower mint looks like a queue at first.** If answers jump to over a second, calls are turned away until the window has shrunk and found no change, which takes a few latencies.
  The throttle set no limit for slowness alone, so f cheats could not cause one. Cheats that can keep the *mean* wait over a second now can, for those seconds.
- Under overload, such a mint serves 86 to 94% of what it could, in the model. Paths of up to 850 ms lose nothing.
- Answers under overload take about 1.1 s in the model, where the throttle held them under 1 s. That is the price of refusing nobody below a second.
- The first moment of a burst is bounded later in a very near mint: at 600 ms, and not at 200 ms over its path.
- After a path has grown, ordering's timeouts stay longer for up to a minute, where it was 4 s.
- A reserve that becomes over about 700 ms slower is no longer allowed for by name. It costs one such spell of refusals.

## The tests that the patch changes

The throttle's tests and those of ordering's two windows go with their code. Ordering's tests of full links run the lane's window, with their limits unchanged.

| the throttle's test | now |
|---|---|
| a cold gateway, a short stall, the hint in a stall, a burst's crowd, later tries in a slower mint | The same limits. |
| a mint that becomes slower under a limit, which was expected to fail | It passes, for 15 paths from 300 ms to 3 s. |
| the slowest call in a burst, after it, at its onset, and while capacity swings | **Laxer:** 1.25 s for 1.0, 0.65 for 0.5, 1.86 at three times the limit for 1.6 at 3.3 times, and 2.1 for 1.0. |
| slowness without strain sets no limit | **Gone.** It is the first cost above. |
| three guardians that claim to be busy set a limit | Replaced. Four lanes can serve that load, so no limit is right. Two still cannot set one, and all seven do. |
