# Scaling out

**The target of 100,000 reissues a second is missed.** The most that separate machines have served is about 65,000, and never with a p99 under a second.
We found and mended likely causes after those runs. But `scale_out.toml` has never run at its own rate, and not at all on the last code.

## The question

With the curve work on workers, what stops seven guardians short of 100,000 reissues a second? And do workers with AVX2 alone hold 15,000?
One machine of 32 cores cannot say: at that rate the gateways alone need 30 cores, the load 37 and the curve work about 90.
The smallest set that can has machines of 8 cores: 7 guardians, 28 workers, 8 gateways and 12 for the load.

Each guardian and its workers were about 2 ms apart, and 80 ms from all else. Members used TLS. The network had BBR and packets of 60,000 bytes, and lost none. No answer was wrong in any run that was completed.

## The first runs

These are of `c2d3a44`, on Zen 5. It had never run across machines.

| run | result |
|---|---|
| a ramp from 20,000 to 80,000 in 30 s, over 3 million spent notes | The p99 passed a second at 65,000. Then it served only 58,000, with cores 60% busy and workers 45%. |
| 15,000 with AVX2 alone, for 30 s | Held, with a p99 of 751 ms. The workers were 15% busy. |
| `scale_out.toml` at 50,000 | **Failed,** with a p99 of 16.5 s. With one guardian dead it served 46,000. |
| an empty guardian at 50,000, over 50 million spent notes | **Failed.** It went live only when the load had ended, after 107 s. |

No machine was full. These were the limits:

1. **A lane's window of 8 MiB.** Every lane stood at it, and ordering took 380 ms where it had taken 255. We blamed the rule for crowded lanes, but reports of what a guardian holds were capped by the same number.
2. **One task applied every block,** at 12 µs of wall time for a request, and up to 17 with 300 million spent notes. Its own metric showed 5, since it left out look-ups and copies.
3. **A cold start.** After a step from nothing to 50,000, the first two seconds served 8,000 a second. What was shed came back for 30 s, with no precedence over new requests.
4. **A full lane turned requests away after verifying them.** Past the limit four in five were handed on, and each was verified 6.7 times.
5. **The empty guardian chased checkpoints.** It fetched 2 GB in about 35 s. Then it fetched blocks too slowly, saw the next checkpoint 5 s later, and jumped again. Its workers could not join until it was live.

A core cost 60 µs a request, and the machines' tunnel 25 more.

## A void run

`96fbef16` had larger windows, and applied in three stages. We drew Zen 4 hosts, where three cores lost 25 to 65% of their time to other tenants, and two gateways half.
A ramp from 40,000 served about 32,000, and we ended it before its report. It still showed three things:

- Applying was no longer near its limit.
- Beside one very slow guardian, all the others shed load for `links`.
- Links between guardians were limited by the send buffer for 3 to 19% of the time. Linux allows 4 MiB by default, which is about 35 MB/s at 80 ms.

We should have looked at stolen time before choosing the cores' machines.
These machines also hand idle memory back to their host: touching 2 GB took 5 s after a pause of 10, and 1 s otherwise. That may be why each run is slower in its first half minute.

## After the mends

These ran on Zen 5, with `net.ipv4.tcp_wmem` raised to 32 MiB. [runs-on-many-machines.jsonl](runs/runs-on-many-machines.jsonl) has the reports.

A ramp of `ba788dbd` from 40,000 to 120,000 had 12 gateways and 24 generators. **It served about 65,000, and 80,000 in its best 5 s.** Its cold start shed so much that the p99 never came under a second.
A core now cost 45 µs. Cores were 55% busy, workers 40% and gateways 45%, and the thread that applies took a third of a core.

**No processor was full, but the gateways held back.** They refused two calls in three while guardians reported queues of under 40 ms.
Two cores lost a third to a half of their time to their hosts, so the other five carried nearly all lanes, and each sent 300 to 360 MB/s.
At that rate TCP sent 40 to 240 packets again each second, of some 6,000, and those five shed for `links`.

Two runs of `fd0044a1` followed, with other machines as cores. We never ran `scale_out.toml` at its own rate, and found no rate at which it passes.

| run | result |
|---|---|
| `scale_out.toml` at 55,000, with 10 gateways and 26 generators | **Failed,** with 98.9% served and a stall of 526 ms. It never worked off what its cold start had shed. Three cores lost a quarter of their time. |
| an empty guardian at 50,000, with 3 workers each, 7 gateways and 18 generators | It was live after 24 s, and every request was served. The run **failed** by its p99 of 1,148 ms. After the start, most seconds had 600 to 800. |

## What held it at 65,000

We first blamed the gateways' limit alone. With [a new one](one-rule-for-the-limit.md), three workers each [still served 60,000 to 70,000](runs/closing-runs.md#two-trials-whose-reports-were-lost).
We then reproduced four faults of the guardians on one machine, and mended each:

| fault | gain on one crowded machine |
|---|---|
| [A link's short pause started the lane's window](fast-lanes.md#three-causes). | 0.2 to 1.1% were turned away, and now none. |
| Lanes were paced while under a quarter of all cores were busy. With three workers that is up to about 65,000 a second. | The median fell from over 1.5 s to 0.87. |
| A window that had started never ended. | A quarter more were served. |
| [Bursts of jobs took all the guardian's own cores](workers.md#the-guardians-own-threads). | A fifth more were served. |

Each is made worse by the gateways, which cut their limit as soon as three guardians turn requests away. That the pacing ended just where the mint stood makes it our first suspect, but **no run on separate machines has tested that.**
The machine time ran out before `scale_out.toml` and the empty guardian, which came last in the plan.

One run with workers did fit. `2ee675b5` held 15,000 a second with AVX2 alone and two workers each, for 30 s, with a p99 of 603 ms. It had 27 machines: 7 guardians, 14 workers, 3 gateways and 3 for the load.
The two guardians that we looked at spent under 7 s on threads of their own, beside about 300 s on their workers.

## Whole requests' bytes are not the limit

The other design orders only a request's *effect*, which is 204 of its 1,896 bytes. Gateways then send the whole request to the workers of all seven, which is six times what they send now.
It was to be built if the bytes stopped a guardian below 100,000 a second. We did not build it:

- Four guardians [hold 100,000](the-core.md) on 3.5 cores each, without curves. Their lanes are then 1.75 times as fast as those of seven.
- Over real TCP at 80 ms and 1% loss, four lanes carried what each of seven must, [with a p99 of 543 ms](fast-lanes.md#each-rule-by-itself).
- At 65,000 on separate machines, guardians were 55% busy.

The bytes do cost something. They make a lane outgrow Linux's default send buffer, and they made every rule that counts bytes bite early. With effects, a lane at 100,000 would carry 3 MB a second, which is less than it does today at 15,000.

## What stops us next

The first two we have seen. The rest is arithmetic from [one guardian's costs](the-core.md#the-roofline).

| a second | limit |
|---:|---|
| any | **A step from nothing.** TCP leaves a queue for a second, and with loss sometimes for ten. What is shed meanwhile comes back. `scale_out.toml` allows 10 s for this, and we expect it to fail there first. |
| any | **Slow hosts.** Three guardians that are short of cores slow every quorum. A verifier shares its cores evenly among lanes, so its whole queue falls on the busiest ones, which then shed. |
| 130,000 to 200,000 | The guardian's own eight cores, by how dear its machine's network is. More cores help only up to the runtime's 8 threads, which is a constant. |
| 200,000 | The disk must take 430 MB a second. An epoch then lasts 1.3 s, and its length is in the charter. A guardian that returns must fetch faster than that. |
| 260,000 | The one thread that decides. |
| 300,000 | A link of 10 Gbit/s, outward. |

## A million a second

That would move 54 Gbit/s through each guardian, so it needs effects: about 1 KB a request in place of 6.7, with the sessions at the workers.
Deciding must then take under 1 µs, where the hash chain of the ledger's head alone takes 0.25. So the spent set would be split by key over threads, which say which keys are taken, and one thread would only settle conflicts and number the requests.

The ledger would grow by 16 TB a day, and its filters by 500 GB of memory, so notes would have to expire. Each guardian would need about 150 cores for curves, and the gateways 300 between them.
