# The benchmark's floods

A separate review halted commit `4fccf01` in three ways, each with a rough program of its own. A defence
that is tested only against those programs could beat them and nothing else. So the benchmark has four
floods, which [`workloads/README.md`](../workloads/README.md#the-floods) defines, and they were first
run against that commit to show that they bite.

## What they did to `4fccf01`

Seven guardians of two cores each, 80 ms apart, with 3 million spent notes and 200 requests a second, of
which 180 are reissues. Each flood lasts 20 s. The build is a release build. Other work kept the
machine's 32 cores more than full, so the control matters. These are all the runs, two of each.

| `workloads/floods/` | reissues a second, from 2 s into the flood | longest stall, ms | `other_p99_ms` | largest guardian, MB | the flood sent |
|---|---:|---:|---:|---:|---|
| `none` | 183; 176 | 67; 147 | 363; 900 | 222; 225 | |
| `certificates` | **0; 0** | 20,609; 21,899 | 21,185; infinite | 241; 260 | about 2,000 certificates and as many votes a second, from each cheat to each peer |
| `reads` | **0.1; 0.3** | 12,196; 12,266 | 27,247; 31,605 | 1,262; 1,166 | 417; 423 Mbit/s to three guardians together |
| `collects` | **0.3; 1.1** | 10,903; 12,308 | infinite; 26,149 | 913; 989 | 3,680; 2,190 Mbit/s |
| `redemptions` | 173; 117 | 131; 429 | **infinite; infinite** | 284; 286 | 3,990; 3,991 redemptions a second |

In the first run of `reads` and `collects` every session pipelined, and in the second half did, as now.

Under `redemptions`, members got 63 of 261 redemptions in time, and 70 of 254. The reserve paid every
one of the cheat's 80,000. In the second run the backlog outlasted the time for healing, and 184 requests never ended.

`collects` halted the mint while giving shares to only 42 and 63 sessions. The guardians read frames
far faster than they signed, and threw sessions out by the thousand. So these runs do not say how much of
the harm is signing, and how much is reading.

To repeat it, put the floods on that commit. The picks conflict in a few places with later work on the
report: keep what is about floods and `other_p99_ms`.

```sh
PICKS=$(git log --reverse --format=%h -E --grep='^(Let a client shake hands|Give the benchmark four floods|Have half of the strangers)')
git switch --detach 4fccf01 && git cherry-pick $PICKS
cargo build --release
for w in none certificates reads collects redemptions; do
  workloads/floods/pinned.sh target/release/harbormint workloads/floods/$w.toml
done
```

## Choices

**The redeeming cheat takes its lane away from its guardian.** Handing the redemptions to the guardian would
test its admission, which a real cheat deletes. A side lane beside the real one, as `replay` has, is
overtaken whenever the honest code opens a later one, and loses what is in flight. So the real lane is
muted. Its requests are carried in the side lane, or the flood would also be censorship, and a slow
reissue could not be put down to either.

**Its redemptions enter the record from the reserve's journal,** which holds a receipt for each. Asking the
guardians about 4,000 a second would be a second load. The record needed no new kind of event, so both
checkers judge such a run unchanged. The outside checker passed one with all four floods and 5,943 such payouts.

**Strangers ask about the preloaded past.** The 8,192 real notes in it would fit in a cache, so
a workload with strangers preloads up to 524,288 serials and 65,536 records that follow from the seed.
1,024 of the records are of requests with 256 outputs, and a guardian cannot tell them from those that
it ordered. Having that many accepted during the run would cost as much signing as 33,000 retail requests.

**Half of the sessions wait for replies.** At first all pipelined. A guardian could have beaten that by
throwing out whoever does, and stayed open to the review's flood, which asked once a second.

**Two floods are not in the simulator.** It charges no time for verifying a signature, so invalid
certificates would cost it real seconds and show nothing. The redemptions need a prepared, backed stock.

## What went wrong

The proxy before a slow guardian called it from 127.0.0.1 whoever the client was, which would have put strangers
and gateways at one address. It also took up to 32 MB from each session, and so counted gigabytes as sent.
It now calls from a loopback address that stands for the client's, and holds 256 KB.

With all four floods at once and the machine five times overloaded, the generator sent 1% of its requests
266 ms late, which fails a run. We could not tell the strangers' part in that from the other work's.

## At 15,000 a second

`floods.toml` with `--rate 15000` [failed before the first release](runs/benchmark-runs.md#floods). On `13199778` it [passed](runs/closing-runs.md) in one run, with a p99 of 674 ms and a longest stall of 441. Its worst second had a p99 of 1,270.

A cut of 80 s on `ef84e8b6` had failed just before, with a p99 of 2,228 ms. It stayed under a second through every flood, and then stalled for 1.4 s as `flood_redemptions` ended.
The cheat's own lane, unordered for 10 s, had 270 batches ordered at once, and each guardian read 33,000 pages to apply them. Nothing was changed for that, so **the stall may come again.**
