# When the cores run out

**Problem.** `peak.toml` passed on seven 8-core machines with a third of their time idle. Then we
offered 27,000 a second, and the mint did not merely refuse the excess. It served about 11,500, and
ended a leader's term every second or two for as long as the load lasted. `peak_races.toml`, at
15,600, fell into the same state when five of the seven machines happened to be slow. Nothing was
answered wrongly.

**How we knew why.** Each guardian's stage histograms, sampled once a second, showed a loop:

1. A large block brings hundreds of signing jobs, which queued ahead of the verifying.
2. The leader then proposes batches later than a quorum holds them. That is what a dawdling leader
   looks like, so it loses its term.
3. Half a second passes with no block, and the next one is larger still.

The fast guardians saw nothing wrong with their own cores, and went on admitting. Batches waited
3.6 s to be ordered.

## What was changed

`peak_races.toml` across machines, one run each, on the same nodes. Their speed drifted with their
neighbours' load, by up to 1.6 times, so only the large differences mean anything.

| version | terms ended | p50, ms | p99, ms |
|---|---:|---:|---:|
| one queue for all work | 18 in 45 s | | seconds |
| verifying before signing; vouching; admission by unapplied bytes (`32a1646`) | 0 | 853 | 3,121 |
| and verifying put off while signing is behind | 0 | 397 | 517 |

- **Verifying goes before signing.** Only as many signing jobs as there are cores may stand in line.
- **Vouching.** Guardians already told each other how far they could order each lane. Once f+1 peers
  say so of a batch, an honest one has verified it. A guardian then votes for it, or proposes it,
  without waiting for its own verdict.
- **Admission follows the whole mint.** A guardian admits nothing while 4 MiB of its own lane is
  unapplied. A gateway turns calls away itself while f+1 guardians say that they are busy.
- **A guardian that is short of cores verifies less.** The second row shows why: with verifying first
  in line, it was always done, and a slow guardian's shares came 4 s late. But shares are needed from
  five guardians and verdicts from only three. So while signing is behind, a guardian waits 130 ms
  before it verifies the lanes that it is not among the first for, and usually finds them vouched.

The last of these was later [made the rule](sharing-the-work.md).

**What vouching costs.** With at most f cheats, nothing. With f+1, forged notes can now be reissued
quietly, where before those cheats would have had to fork the ledger, which leaves proof. We had turned
down "verify by f+1 only" for its small gain with two guardians down. Its worth turned out to lie
elsewhere: it lets the slowest machines fall back without taking the others with them.

On hosts that had turned slow, the version before these changes fell behind a plain 15,000 a second (p50
7.2 s), minutes after the version with them had held it there (p99 788 ms).

## A burst far above the limit

**Problem.** After 30 s at 36,000 a second, the mint had not recovered 25 s later, and served under
10,000. A member who was turned away asked every gateway twice a second, for 30 s. A gateway let in
everything or nothing, and decoded each call before it refused it.

**What we did then.** The limit has since got [one rule](one-rule-for-the-limit.md). The wallet's side is
[`retries.rs`](../crates/wallet/src/network/retries/mod.rs).

- A gateway limits its calls in flight, and refuses the rest before it decodes them.
- There is no limit until the mint has been *strained* for two periods of 0.4 s: no quorum is free of
  busy guardians, or the gateway's own workers are 150 ms behind. The limit starts at 1.2 s of work,
  which a leader's death does not reach. It falls 12% in a period with strain, and rises in one without.
- A request that was let in waits up to a second for busy guardians, and nobody is asked to watch it meanwhile.
- A later try says so, and has 60% of the limit. One place in 33 is kept for such tries.
- After "try later" a wallet leaves all routes alone, for up to 2 s and then up to 20.

| other options, none built | why not |
|---|---|
| A limit that follows latency alone | Two cheats can raise latency, and so could throttle every gateway. |
| A limit on the rate | It must guess the capacity. A limit on calls in flight follows it unaided. |
| Guardians report their queues | A new notice, for what `Busy` says well enough. |

**Runs.** Four guardians with 80 ms round trips, on 12 cores of a Xeon that others kept at a load of
24 to 43. **The same cores' capacity moved by up to 1.6 times between runs**, so "highest" is rough,
and the bursts are not exactly twice it. These are all the bursts, in order. Rates are a second, and
times are p99 in ms.

| short of cores | base, burst | served in the burst | refusal | answer | p99 back after | |
|---|---|---:|---:|---:|---|---|
| guardians | 1,500, 4,000 | 1,542 | 203 | 1,409 | never | We were compiling too. p99 was over 1 s before the burst. |
| guardians | 1,300, 3,400 | 1,705 | 1,253 | 2,474 | 0 s | The generator fell behind. It has since become cheaper. |
| gateway, highest 3,300 or more | 2,700, 6,600 | 2,705 | 102 | 815 | 11 s | p99 was over 1 s before the burst. |
| guardians | 2,100, 5,400 | 4,400 | 15 | 1,434 | 1 s | Passed. A ramp just before had found 2,700 the highest. |
| guardians | 1,900, 5,800 | 1,683 | 4 | 1,409 | never | The base rate was above the capacity. |
| gateway | 2,400, 6,600 | 2,101 | 91 | 2,998 | never | The gateway's core did 1,400 to 2,900. |
| guardians | 1,100, 3,600 | 1,752 | 3 | 1,016 | never | The last wrong guess below. |
| gateway | 1,500, 6,000 | 3,081 | 40 | 1,483 | 0 s | Passed. |
| guardians | 1,100, 3,600 | 1,995 | 4 | 1,286 | 0 s | Passed, with that put right. |

The slow answers are mostly from a burst's first two seconds, before there is a limit. When the leader
was killed at 2,100 a second, the mint stalled for 672 ms, nobody was turned away, and the run's p99 was 965 ms.

**Still open.**

- No run recovered at a base rate above three quarters of the highest. `overload.toml`
  [passes across machines](runs/benchmark-runs.md#overload), at 60%.
- A refusal costs a gateway roughly 25 µs, spread thinly over HTTP/2, the kernel and the allocator. An
  answer costs about 300. So a gateway that is itself the limit serves less as retries pile up: from
  3,400 to 2,900 in the run that passed. Give gateways slack.
- Anyone can call a try the first. That is no worse than having no ranks.
- A wallet that every gateway turns away goes to the guardians within its timeout, past the gateways'
  limits. The benchmark's members have no such route.

## Wrong guesses

- That a limit on the wait for a core was admission control. It sees only this guardian's cores, and
  sees them 300 ms after the decision that filled them.
- That a rejection should cost a session four stakes of trust. With one forgery in 150 requests no
  gateway would ever be trusted, by our arithmetic, and each would pay for pairings of its own. It now
  costs one.
- That requests held for busy guardians could all leave when a rest ends. In a test, 100 of them took
  287 submits. They now leave oldest first, over a sixth of a second.
- That a wallet could believe each gateway's hint for a few seconds. Four liars could then use up its
  whole timeout, and it would never reach the guardians. Its pauses now leave time for every route.
- That new strain could set both limits afresh. After a burst that *raised* the limit on later tries,
  and the backlog took the p99 to 1.9 s.

## Full links, and a limit that starved the mint

Once guardians turned requests away at a full link, `thin_links.toml` still missed its limit on answers in the burst, and at first that on refusals. Both came from the burst's first second, before there was a limit.

- **The first limit comes at the first strain,** and not after two periods. It is still 1.2 s of work, so a leader's death turns nobody away. A gateway that has only just begun to serve waits as before, since it does not know the mint's rate.
- **A request that was let in waits 1.6 s** for busy guardians, and not 1 s. That outlasts the work in front of it.

In one run each of a shortened workload, these two took the answers' p99 from 2,032 to 1,778 ms. The mint served 1,730 and 1,705 a second, and refusals took 7 ms after the change.

**The limit's floor was a wrong guess.** It was what the mint serves in 500 ms, from when gateways stood beside the guardians. On seven machines with far gateways a request took 650 ms near the limit.
Each cut then lowered the rate, and with it the floor: the mint fell from 23,000 a second to 19,000 with guardians a fifth idle. A fixed 700 ms made a near mint slow after a burst, in the model.
Our next floor, one and a half times the median guardian's present latency, fed itself. On thin links the mint then served about 1,220 a second in three runs, and answers took 4 s, though other changes had landed too.
The floor is now a quarter over the latency from before the limit, which f cheats cannot move.

**That is not yet shown to pass.** Three shortened runs on a quiet machine without IFMA were cut off before their reports. Late in the burst each served 1,400 to 1,450 in the second that was logged, with this floor and with the old one. The workload needs 1,400.

**A gateway's own links.** When those are full, no guardian says that it is busy, and there was no limit at all. A gateway now keeps an empty read under way in each session, behind its requests and their shares.
A round trip 400 ms over the session's recent least counts as that guardian being busy. This is tested against scripted guardians only: the benchmark cannot narrow a gateway's link.

## With one rule for the limit

`overload.toml` [ran once](runs/closing-runs.md) on `2ee675b5`, with seven guardians and four gateways on Zen 5. The run before it, of `659e978f`, had slower machines.

| | before | now | limit |
|---|---:|---:|---:|
| served in the burst | 42% | 74%, or 36,800 a second | at least 45% |
| recovery, s | 24 | 1 | 5 |
| p99 outside the burst, ms | 2,695 | 792 | 1,000 |
| refusals' p99, ms | 204 | **256** | 100 |

**So it still fails, on the speed of refusals.** They took 23 to 92 ms in the burst's first 21 s, and 121 to 524 in its last nine.
By then retries had brought them to 50,000 a second or more, and one gateway was losing half of its time to its host. That one had 12% idle, and answered 200 to 300 ms later than the others, which had a third idle.
We suppose that the slow refusals were its own. The report does not tell gateways apart.

The burst of 50,000 is now only 1.4 times what the mint can serve. The workload means it to be twice that, and we have not run it scaled up.
