# One rule for the gateways' limit

## The problem

Gateways turned away load that the mint could serve. We read every server's counters from the runs on many machines, and found five causes.

| seen | cause |
|---|---|
| With two guardians dead, gateways refused half of all calls while queues were under 30 ms and most guardians a third idle. | Each of the five was in every quorum, so one refusal by any of them cut the limit by 12%. |
| A step to 35,000 a second was served in full only after 12 s. | The limit was a state that moved by a few percent in each period, and it began at what a cold mint had served. |
| One gateway had a limit of 3,000 for a minute, beside others with 13,000. | Cuts and rises were both in proportion, so nothing evened them out. |
| A p99 of 12 s, and members who gave up, when a few percent too much was offered. | The hint reached 10 s after 2.5 s of any refusals, however few. |
| In overload, a quarter of the requests went to a second guardian. | Queues differ between lanes, so one overtook another, and that was taken for silence. |

## Options

| | verdict |
|---|---|
| More special cases for a cold start | It had two already, and thirteen constants. |
| Calls wait at the gateway for a place | Not built. Near the limit a request takes 700 ms, so one that waits misses its second anyway, and makes those behind it miss theirs. |
| Later tries go first while the overload is mild | Not built. Each would turn a first try away, and so make two slow requests of one. |
| **The limit is worked out afresh from the last second** | Chosen. The code has the rule. |

## What it gave

These are single runs of `6066b5fc` on seven Zen 5 machines. Other changes landed with the rule, and the earlier runs had other hosts, so its gain by itself is not known.

| | before | with the rule |
|---|---|---|
| a ramp with two dead | no second had a p99 under 1 s | 29,300 a second, and at most 33,500 served |
| a step from idle to 35,000 a second | served in full after 12 s | 35,700 served in the third second |
| a step from idle to 25,000 | not recorded | nobody was turned away, and the p99 was under 1 s from the third second |

`top_rate` still failed in that run, with 98.8% served. One guardian lost 44% of its time to its host, and the other six had 9 to 23% idle.

## What is left

- **A first second is slow.** At 35,000, guardians turned 12,000 requests away for `links` while TCP's windows grew. `3dc7307f` is meant to end that.
- **At the limit, a sixth of the requests are still handed on.** Verifiers share their cores evenly among lanes, so the whole queue falls on the lanes that balancing has made largest.
  Those then turn requests away, and three that do so count as a queue of 1 s. Each request was verified 5.7 times.
- **Limits are not equal.** A gateway that sheds allows a shorter queue than one that does not, so one may shed for all. One had a limit of 5,000 beside another's 17,000. A member's next try goes to another gateway.

## Why `top_rate` still fails

In [the closing run](runs/closing-runs.md), of `13199778`, it served 33,600 of its 35,000 a second, which is 95.5% in time. **The guardians were out of cores,** and the limit was not what held them back: six of the seven had only 9 to 13% idle.

- For 70 of the 90 s, one or two of them lost 20 to 37% of their time to their hosts. In the last 18 s none lost over 4%, and the mint served 37,300 a second.
- Each request was verified 6.0 times and signed 5.3 times, where five would do, and a seventh were handed on. That waste is larger than the 4% that was missing, so it is the thing to mend next.
- Jobs held 166 requests, against 177 before they [were made smaller](five-signers.md#where-the-milliseconds-go-at-15000-a-second). By their fixed costs, that takes under 1%.

The start was slow too. Guardians turned 2,600 requests away for `links`, where it had been 12,000. But the first second's requests took 1.2 s, and gateways shed from the second on.
