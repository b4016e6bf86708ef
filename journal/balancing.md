# Work follows each guardian's capacity

## The problem

At the limit of [seven machines](runs/rate-on-seven-machines.md) a slow signer was waited for, and past it a fifth of all submissions were turned away and handed on.
One machine shows the same with pinned cores: six guardians on three cores each, one on two, and a ramp from 6,000 to 18,000 a second in 24 s.
The slow guardian was full at 10,400 while the others were a third idle. There were five causes.

- **Lanes were used in turn, or as members asked,** so every guardian signed about five sevenths until it was dropped altogether.
- **The only sign of overload was a refusal.** The throttle's floor was a quarter over the latency just before the first one, when the queues were full already. So it kept them full.
- **`session`:** a request that once found its session's earnings too low stayed in the queue for strangers, which is served nine requests at a time, even when earnings came back 10 ms later.
- **`lane`** turned requests away after they were verified, and forfeited their reservations. That emptied the earnings too.
- **A crowded lane got an eighth of the cores.** That is meant for a cheat's flood, but an honest lane is crowded at the limit, and then stayed so.

## Options for sharing the work

| | verdict |
|---|---|
| Choose the five signers of each request by load | Not built. A guardian verifies a lane if it is asked to sign a quarter of it, so all seven would verify everything. |
| Always ask a sixth | Not built. It costs a fifth more just when there is none to spare. |
| Judge load by how late a guardian's shares are | Kept only for one that is far behind. A slow verifier delays the decision itself, so its shares do not look late. |
| **Keep each lane's signers, and choose among the lanes** | Chosen. Gateways need not agree. Guardians report how long work waits for their cores. |

With one guardian at half speed, the best choice of lanes uses 96% of all capacity, by arithmetic. Only neighbours in the roster are left out together, so with two at 0.6 that are three apart it is 89%.
No lane gets over twice an even share, so a guardian's part cannot fall below three sevenths. One that is slower still is dropped as before.

## What it gains

Single runs on a 32-core machine with IFMA, at a load of 40 to 100, with TLS and 80 ms round trips. The first three rows are the ramp above, and the last a steeper one to 20,000.
Later rows also have others' faster curve code. **Balancing, admission and the throttle went in together, so we do not know what each gained.**

| version | highest rate with 99% under 1 s | served past the limit | handed on past the limit |
|---|---:|---:|---:|
| `c2d3a44` | about 12,000 | about 11,500 | up to 13,000 a second |
| balancing, one admission queue, and a cut for any long wait | about 12,400 | about 10,400 | under 500 |
| a cut only for a standing queue | about 15,300 | about 12,500 | 7,000 to 8,000 |
| and crowded lanes that gateways want keep their cores | not measured | about 13,400 | 0 to 1,200 |

The first row is timed by the generator, and the others by the gateways, which see about 35 ms less.
On seven busy machines, `17de685` served at most 20,700 a second where `977a911` served 12,900. Spares and hand-ons together came to 9% of the requests at the limit.

In the last row a request took a second in overload, and the spares were asked for one in seven. So the tolerated queue went from 150 to 100 ms, the limit rises fast only while queues are short, and the grace grows with the queue. A guardian that turned late also brought a sixth signer to every request under way, and did so each time that it flapped.
It now returns only when it is well in time. **These steps are not measured at the limit.**
We also tried bringing no sixth signer, by counting those that are `connected` in place of those that are `prompt` in `top_up`. Requests at a silent guardian then took 150 ms longer, and three tests failed.

A copy of `withholders.toml` with its faults pressed into 43 s passes at 4,000 a second with IFMA, before and after. With `17de685` its p99 was 662 ms, and a calm second's median fell from 475 to 415 ms.

These are single runs of `b07072e` on the same machine, ahead of other work in the scheduler.

| workload | load | result | p99, ms | gateways, µs a request |
|---|---:|---|---:|---:|
| `withholders.toml` | 126 | passed | 596 | 366, with TLS |
| 15,000 a second for 10 s, after a ramp | 101 | passed | 682 | 232 |
| `one_machine.toml --rate 15000` | 249 | **failed** | 1,587 | 219 |

The last held a p99 under 780 ms for 30 of its 40 s. Then the mint and the generator both fell behind, we suppose for the other work. Its step from nothing to 15,000 shed no call.

## Refusing calls was too dear

In `overload.toml` on many machines, each gateway stopped at 21,000 calls a second with idle cores. Calls took 15 s to be read, members asked every gateway at once, and the mint never recovered.
A refused call earns nothing, and without earnings HTTP/2 is read a kibibyte at a time, at the price of its smallest frames. Bytes that prove to be a body's now get the difference back, and a gateway of 8 cores has five network threads.
Afterwards the p99 came back 16 s after the burst. **The workload still failed:** it allows 5 s, those hosts could not serve the rate that it needs, and refusals took 6 s with one gateway losing a third of its time to other tenants.

A later run, of `659e978`, served 20,800 a second of the 22,500 that it needs, refused within 204 ms of 100, and recovered in 24 s. The ledger accepted 23,600.
Gateways gave up on a request after holding it for 1.6 s, even if a slow guardian still had it. They no longer do. We suppose that this was the difference, and have not measured it.

## What got worse

- Batches of shares are at most 18 ms apart, not 40, and the generator's 10 ms, not 20, because the `peak` workloads missed their 500 ms. Smaller batches cost more processor time at low rates, most of all without IFMA.
- A workload's `skew.guardians` now has little effect under load, since a gateway follows that hint only while the lanes stay even.
- A cheat can claim a long queue, and so do less. It can also watch its own flood, and so keep half of the cores for it, as one that paces itself always could.

## Wrong guesses

- That the workers' queue shows a guardian's load. The lanes' quotas keep it short, and the real queue is in front of them.
- That the longest wait of any lane could be reported. A cheat that floods its lane would then throttle every gateway. Little counts beyond what f+1 lanes show.
- That any long wait is strain. Work comes in waves, and cutting for each crest left a quarter of the cores idle.
- That the best of five periods is the mint's rate. After a stall it set a limit of twice the right one.
- That the new queue shared no more forgeries than the old. Its test allows 22, and three seeds of six had 23 to 25. We do not know that the queue was the cause.
  With a session's last 10 ms of earnings kept out of shared batches, one of eight failed. With 16 ms, none of ten did.

## Still open

- On a machine without IFMA that lost a third of its time to other tenants, `withholders.toml` at its 4,000 a second and `overload.toml` at a fifth of its rates both **failed** from their first seconds, before any fault or burst.
  The machine served about 2,000, and the generator fell seconds behind. `two_cheats.toml` passed there, with a p99 of 1,308 ms.
- A request that a censor drops still takes over a second, since it is handed on only after one and a half times the usual latency. Watchers could say much sooner that they have not seen it.
- At the limit each request is verified and signed about 5.9 times, and the p99 passes a second a fifth below the most that is served.
- With three cores a guardian, a step from nothing to 10,000 a second sheds calls for about six seconds, while sessions that are not listed earn their reservations.
- Admission has one queue for a session's requests, but a good client is still defined in several ways: by balance, by weight, by having ever earned, by a kept seat and by being listed.
- A gateway took 301 µs a request at 8,000 a second and about 220 at 13,000 before these changes. At 4,000 it took 373 before and 342 after, with others' faster hashing. Its profile is flat: curves 20%, kernel 16%, allocator 10%.
  The generator took 311: 124 to verify, 101 to send and receive, and 74 in the proxies.
