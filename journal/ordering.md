# Ordering: lanes and one long-lived Simplex engine

The guardians must agree on the order of 15,000 requests a second, at 80 ms round trips, with two
of seven dead or cheating.

## The engine

We tried three set-ups in spikes: seven processes, real sockets and fsync, 15,000 opaque requests of
700 bytes a second. Cells are p50 / p99 in ms over 3 or 4 runs. † is one run.

| | Simplex, stable leader, lanes | Simplex, rotating | AlephBFT 0.45.4 |
|---|---|---|---|
| no delay | 17–19 / 28–34 | 19–21 / 30–78 | 56–58 / 67–124 |
| 80 ms round trip (as are all below) | 181 / 194–196 | 197 / 227–229 | 266–308 / 386–461 |
| cores a guardian | 0.5 | 0.2 | 0.1 |
| two leaders in a row killed: worst request | 868–886 | 605–1,124 | 331–415 |
| two guardians 500 ms slow | 179–184 / 193–204 | 409–431 / 846–849 | 247 / 276–284 |
| all links +500 ms for 5 s: worst† | 5,719 | | 4,020 |

We chose commonware's Simplex with a stable leader. It has the best steady tail, slow guardians do
not touch it, and it runs in a deterministic simulator. AlephBFT is better when guardians die, so
we later [built both](engines.md). `replica` knows nothing of votes. We rejected hbbft
(Fedimint left it over latency and crash recovery), Malachite (alpha), and Mysticeti and Mahi-Mahi
(we found no crate).

## Decisions

**One engine for ever, not one for each epoch.** An epoch's end then costs ordering nothing, and
never starts with a dead leader. An idle leader proposes its parent's digest again, which makes no
block. That costs ten views a second and a few fsyncs for each.

**Timeouts grow by slowing the engine's clock.** Simplex fixes its timeouts when it is made. The plan
was to restart it with longer ones. Its source shows that a restart forgets the votes it has
gathered, just when they are slowest to come again. Timeouts double after four have passed with no
finalization, from 250 ms up to 32 s. Time without a quorum does not count, so service returns
quickly after an outage. The same clock skips forward to [end a term that is lost](failover.md).

**Our own log, not a commonware journal.** The journal is owned by one task, so reading for a peer
would wait behind an fsync. The log writes each batch once, and only when a block that we vote for
or commit names it. A flood of batches that cannot be ordered never reaches the disk.

**Fsync before the second vote, not the first.** The plan was to vote only for what is fsynced. A
finalization needs a quorum of second votes, so waiting there is as safe, and the write overlaps
the first round.

**A recovering guardian waits for views, not for an epoch.** Its lane's name holds a fresh nonce. It
votes again 12 views after that name is final. `simplex/standing.rs` has the argument.

**Guardians complain before they unseat a leader.** In the spike, a leader that paced just under the
timeout gave 295 / 432† and kept its term. Now each guardian times how long batches wait once a
quorum holds them, and acts when a quorum complains.

**Propose at once, unless peers have lacked that lane.** Always waiting until five guardians hold a
batch cost 50 ms in the spike (229 / 250†).

## Wrong guesses

- One allowance for all waits could not tell a dawdling leader from an honest one fetching a batch
  that its author withheld. Now one lane may be late by a fetch, and f+1 lanes may not.
- Fixed allowances blamed leaders for slow disks. With seven guardians on one busy disk, honest
  leaders lost 18 terms in 80 s. Guardians now measure their own engine's lag. Allowing for it left
  2 in a like run. Letting it also set the pace and the timeouts took a simulation with 40 ms
  fsyncs from 4 lost terms to none.
- After a power cut, three guardians of four took over 5 s to resume. The engine asks a random peer
  for each missing certificate, and kept picking the dead one. It is now told who is down.
- A flat 250 ms limit on requests made a guardian that was catching up repeat 14% and 36% of them
  in two runs. Waiting longer for a donor that is answering left 7 in 9,771.
- Slowing the clock overflowed the engine's "sleep for ever". 11 seeds of 800 found it.

## Measured

`cargo run --release -p harbormint-ordering --example measure -- FOLDER` runs seven guardians in one
process with no added delay. These are single runs of the development build, before the last two
changes above, on 32 cores with a load average of 60 to 90 from other work. They are only rough.

| | one shared disk | the same, busier | memory disk |
|---|---|---|---|
| a lone batch, p50 / p99 in ms | 17 / 36 | 28 / 85 | 9 / 15 |
| 25 MB/s of batches | 43 / 493 | 525 / 2,200 | 25 / 56 |
| starting 1 GB behind, under that load | 6.7 s | 31 s | 17 s |

In simulation at 80 ms round trips, the tests require every batch to be ordered within 210 ms, within
1 s when two leaders in a row die, and within 2 s under a censor.

`ORDERING_SEEDS=0..1000 cargo test -p harbormint-ordering chaos` passes. It draws power cuts that
tear writes, partitions, loss, jitter, twins, and old and empty disks. We also planted four bugs:

| planted | caught by |
|---|---|
| delivering before the fsync | seed 2, and two directed tests |
| ignoring what the probe shows | the old-disk test |
| the second vote before the fsync | nothing at first, now a directed test |
| no margin after the nonce | nothing at first, now a directed test |

## Known limits

- A dawdler is caught only while more than f lanes are busy. A leader can hold one lane back by about
  half a second for as long as it likes.
- A cheating author could keep the leader from fetching what the others hold, until [bug 65](bugs/bug-65-hindered-repair.md) was mended.
- Rot in the log's very last write passes for a torn write. See [catching-up.md](catching-up.md).
