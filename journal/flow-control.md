# Flow control: stalls, withholders and the gateway's limit

## The problems

- A guardian that loses time to its host slowed all requests, while others had idle cores.
- [Withholders](naming-verifiers.md#what-got-worse) were named again and again.
- The gateway's limit could [starve a mint that had become slower](bugs/bug-584-limit-starves-a-cold-mint.md).
- On seven machines past their limit, the rate swung between 8,000 and 23,000 from second to second, and answers took up to 3.7 s. A mild overload left members waiting for 19 s.

## What changed

| change | how we knew | its gain by itself |
|---|---|---|
| A peer's longest delay of the last seconds counts against it, if that is well above the median peer's. | With a slow guardian named for a fifth of its part, the median was 441 ms. With it named for nothing, 378. A block waits for the slowest verifier of any batch. | Beside a guardian that is stopped for a third of the time: p50 / p99 from 462 / 628 to 410 / 606 ms, in one pair of runs. |
| Each batch in a row that a peer leaves unattested doubles its delay, up to eight times. | An idle withholder looked better than an honest peer with a queue. | In the model, 67 batches of 5,250 needed a stand-in, and now none does. |
| The limit learns a longer path once requests have been late for 6 s. | The test of 584. | In the model, paths from 300 to 1,500 ms lose at most 0.1% of the rate. They lost up to 27%. |
| The limit's floor follows at most 1.25 times the mean rate, and no longer the best period's. | In a model of four gateways, each clump of answers raised a limit, which made the next clump larger. | Together with the row above, the mean wait there fell from 1.9 to 1.6 s, and the longest from 2.9 to 2.4. |
| The hint with "try later" grows with the square of refusals for each answer. | It reached 10 s after 2.5 s of any refusals. | In the model, after 10 s of 11% too much, the last member is served 5 s later, where it was 15. After 22% too much, 7 s for 13. |

The pair of runs had IFMA, 22 cores beside builds, 3,000 requests a second, TLS and round trips of 80 ms.

## All together, on a quiet machine

[`flow-control-loads.py`](flow-control-loads.py) ran on 16 of 32 EPYC cores with AVX2, while its ramp had the others. One program ran with the changes off and on, in turn. "On" also had the thinning that [did not land](#what-lost).
No answer was wrong. The loads of 2,000 a second were meant to be light, and turned out to be at four fifths of the limit.

| p50 / p99, ms | off | on |
|---|---|---|
| two withhold attestations | 889 / 1,487, 690 / 1,366, 756 / 1,168 | 866 / **1,524**, 588 / 837, 664 / 1,147 |
| one is stopped for a third of the time | 670 / 987, 629 / 907, 670 / 1,015 | 623 / 922, 607 / **950**, 645 / **1,068** |
| a ramp, at 2,900 a second | no report; 999 / 1,344; 983 / 1,327 | 1,032 / 1,466; 778 / 979; 971 / 1,475 |

So the medians fell by 20 to 100 ms in each pair with a fault, and **the p99 shows no gain beyond the runs' spread.** The ceiling did not move.
Far past the limit, where the generator shared full cores with the mint, answers took 9 to 15 s either way. So the throttle's changes are shown only by its model.

## What lost

| attempt | result |
|---|---|
| Gateways hand a slower author fewer requests, by the sixth power of its latency ([patch](patches/slower-authors.patch)) | Alone, 445 / 615 ms beside the stalls, which is within the spread. With all other changes, one run had 357 / 530 against 448 / 615. But f quick cheats could lower the median and draw 42% of requests, and in overload it verified more, if anything. |
| A peer's longest delay in place of its average | No gain in the model. The bytes that the others owe outweigh it. |
| Less weight for those bytes | The stalling peer is left out, but near the limit all authors herd, and batches take 224 ms for 102. |
| Learning the path once the rate has fallen by a sixteenth | Paths of 1,200 to 1,320 ms still lost up to a tenth. |
| Learning it without a bound | Four gateways outbid each other to 5 s. Now each tries more than 1.2 s once in an overload. |
| The gateway's [window](one-window.md) alone | Not built. It cannot keep the throttle's tests as strict. |

## What got worse

- One stall costs a guardian its part of the verifying for 4 to 7 s, unless the others fill up.
- In a long overload, gateways near a quick mint reach the limit of 1.2 s sooner: after 20 s in the model.
- A moderate overload brings twice as many refusals. After 5 s at twice the limit, the longest wait in the model is 20 s, where it was 18.
- Cheats that attest first as spares can give a slow honest verifier misses. Its next attestation clears them.
- In one run, a guardian with half a core kept a twentieth of the work, and the median was 440 ms. With the old rules it fell behind for good, and the median was 378.

## Three runs that seemed to hang

**`thin_links` has not regressed.** It takes 230 s: 115 of load, and over a minute for the members who gave up in the burst. A shorter copy ran beside `1de76c81`:

| | served in the burst, a second | p99 of answers, ms | p99 of refusals, ms |
|---|---:|---:|---:|
| `1de76c81` | 1,397 | 2,949 | 35 |
| `d84de7a4` | 1,381 | 2,196 | 46 |

Both miss the 2,000 ms for answers there, beside builds. A whole run of `d84de7a4` failed, with a generator that sent 3 s late on a machine at a load of 250.
With the changes above, and priority over the builds, one whole run **passed**: 1,466 served a second in the burst, answers within 1,655 ms and refusals within 15, and a p99 of 467 ms outside it. `overload.toml` has not run.

**A generator wedged** on separate machines, once about 130,000 of its members waited. Each call took a lock that passes in order, and each holder first waited for a thread. Only dialling takes it now.
A test shows that stall, but we could not make the wedge on one machine, so the cause is inferred. Members' probes add to such a load: a slow call brings up to two for each gateway that it tries.

**`working_day` ends, and fails only by `replace`.** At 1,500 a second on `d84de7a4`, with 3 million notes preloaded, no answer was wrong.

| event | the worst second's p99, ms |
|---|---:|
| seven restarts, a slow disk and CPU, the rotation, the liar, the leader's death | about 900 or less |
| a gateway comes back | 1,012 |
| the reserve pauses | 1,417 |
| a guardian is replaced | **5,538,** with a stall of 2,391 |

## What stands in the way

- **Cores.** Seven Zen 3 guardians kept a p99 under a second up to 14,800 a second, and served about 15,000 with no idle time. Flow control has nothing to add there.
- **With two bad, the other five must each sign everything.** One of them that loses 29% to its host sets the wait, and no rule can spare it that.
- **A replacement [starts every guardian again](replacing-a-guardian.md#on-a-quiet-machine).** Their new sessions have earned nothing, so they turned 6,600 tries away in the next seconds.
- **A slow leader stays.** Held to half a core, it cost little: a p99 of 583 ms. We built nothing for it, or for the first second of a step from idle.
