# What the attackers found

The attackers in `lab/testkit/src/attackers` were written apart from the code
that they attack. This is what each did to the system as it then was.

## How they are built

A cheat must be the production guardian, with no switch in it. So a rig with the same keys wraps
its peer channels and sits in front of its client port. Two things were not obvious.

- Nothing can be slipped into a hash-chained lane. But a later lane replaces an earlier one, so an
  attacker writes to a *side lane*, and the honest code moves on once that is ordered. After a
  spoiled lane the rig has an empty one ordered, or the guardian could not be honest again.
- An attacker that does nothing passes every test. So each counts its deeds, and tests require
  them. This caught a stale reader whose disk was so slow that it had nothing to hide yet, and a bad
  donor that was never asked for the checkpoint. Both now lie in those cases too.

## What held at the first try

`cargo test -p harbormint-testkit --test cheats` runs these in simulated time, with 80 ms round
trips. No member may wait 2 s, and every honest guardian must hold proof against just the liars.

| attack | named for |
|---|---|
| wrong shares; two that cancel in a sum; two guardians whose errors cancel when interpolated | `bad_share` |
| one wrong share, from a guardian too slow to be among the first t | `bad_share`, within 1 s |
| false refusals, positions and heads, also the same ones from two guardians | `false_outcome`, `outvoted` |
| stale reads that claim the present position | `false_absence` |
| forked lanes, rival proposals and votes | `forked_lane`, `double_vote` |
| stolen or damaged copies, and forged notes, also when the leader proposes them | `invalid_batch` |
| 150 MiB of junk batches: peers held at most 17 MiB, and wrote only the proof | `invalid_batch` |
| withheld shares, a bad donor, false accusations and messages in others' names | nothing |
| a slow, frozen, dead or wiped guardian | nothing |

Progress resumed with 5 s on every packet. A lying gateway cost a wallet only time.

## What broke

**A leader that proposes in bursts kept its term.** It held its proposals for 225 ms at a time,
against a timeout of 250 ms. The rule against dawdlers timed batches, and the short waits made up
for the long ones. Now the leader's silences beyond one and a half heartbeats add up too, and one
part in ten is forgiven. Adding the allowance for a slow disk to that let the dawdler through again.
The timeouts already grow with a slow disk, and the allowance grows with them.

**Two censors in a row kept a member waiting 2.0004 s.** A leader that is late on f+1 lanes gets no
time for fetching, but only waits that had ended were counted, and a censor's never end. Now the
wait that is going on counts.

**Valid copies of old requests stopped the mint.** They cost a cheat nothing and prove nothing, and
peers verified all lanes in one queue. In `workloads/two_cheats.toml` no reissue was completed from
the last seconds of the junk flood on. During and after the copies, eight terms ended in 70 s and
the last lasted 30 s. The machine was overloaded by other work too, so the shares of blame are not
known. Now a lane gets at most half of the cores, and one core once 4 MiB of it wait. The leader
proposes such a lane only as far as a quorum has verified it.

- Rejected: charging a lane for requests that turn out spent or repeated. Any client can make an
  honest lane carry those, and could so have it throttled.
- Rejected: remembering which requests were verified. That beats only a cheat that repeats itself.

**The log was a way to fill the disk.** The consensus engine warned of every bad vote, 600 times
in one run, and a peer may send 2,048 a second. Those warnings are now off by default.

## Still open

- Floods are dear. On one machine, with a load average of 50 to 80 on 32 cores, `two_cheats.toml` had a
  p99 of 7.9 s. On separate machines it passes with 1.4 s, which is still four times the quiet figure.
- A cheat that keeps just under 4 MiB waiting still gets half of the cores, and its lane passes no
  admission control. No attacker tries that yet.
- Proof of a lie among guardians stays with those that saw it. A cheat that equivocates once, to
  one peer, is named there alone.
- The proof of an invalid batch holds the whole batch, up to 1 MiB.
- On separate machines `rough_day.toml` passes too, and so does `peak_liar.toml` at 25,000 a second.
  `peak_races.toml` passes at 15,600, and misses its p99 at 25,000. The runs are in [the benchmarks](runs/benchmark-runs.md).
