# A guardian on several machines

**Problem.** A guardian could not outgrow one machine, though most of its work is two pure functions.

## Who may be a worker

| option | why not |
|---|---|
| a port of its own, off by default | The first worker would need a restart. |
| a key derived from the guardian's | It could never be revoked, so no new keyset would heal a leak. |
| a secret that the guardian keeps in its data folder | Every copy of that folder would lead to the key shares, past the key file's passphrase. |
| **public keys in a file, and the clients' port** | Chosen. It costs one pasted line for the first machine. |

A separate review found that a line of zeros is a key that anyone can prove. Such keys are now refused.

## A worker that is late

Giving a late job to another worker is not enough: the slow one would take the next, and make that late too. A rest after each lateness
still lets it delay a few percent of the requests. So a late worker gets only *copies* of jobs until it does one promptly. That needs no
timer, and if all were late because the guardian itself stalled, all are back one job later.

"Late" is three times the usual time of all workers, from 100 to 500 ms. A bound relative to the fastest alone would shut out an AVX2 worker beside an IFMA guardian.

`workers.toml` passed in one run, with IFMA, on 32 cores that other work kept busy (`3a7b604`). Each second's p99 was about 500 ms. It stayed
under 505 when three workers were killed, was 537 in the second when two were paused, and 668 when a guardian was killed.
A guardian and its two workers took 374 µs a request at those 3,000 a second.

## The guardian's own threads

With three workers each, guardians still ran jobs on their own threads, although the workers were only 40% busy. A job went to an idle thread of the guardian rather than wait at a worker.
Jobs come in bursts, above all after a stall. So all eight threads started just when the guardian had most to order and apply.

We scaled this down in `bench-core`: four guardians pinned to 3 cores, each with three workers of 4 cores that sleep for a job's time, and 30,000 requests a second.
The machine was crowded, and no run served all. Each cell has one run with jobs of 350 µs a request, and one with 260.

| rule | served a second | CPU of the guardians' threads outside the runtime, s |
|---|---|---|
| as before | 24,200; 23,300 | 105; 80 |
| **one of its cores stays free for every four of its workers'** | 28,200; 29,000 | 51; 42 |
| its threads come last, and each worker's core may have a second job waiting | 24,600; 28,000 | 33; 16 |

We kept the first, since it also holds when the workers are full. The second would make a job wait for a whole other job at a small worker, beside idle cores.
One thread can always work, so nothing changes for a guardian of one core, or for one without workers. At 13,000 a second, where nothing stalled, the rule made no difference.

## What failed

- A report carries the job's processor time, which made two runs of one seed differ in the simulator. It is now capped by the time that the runtime's clock has moved.
- A crowded lane had one piece under way at a time, whatever its size. With jobs 40 ms apart, an honest lane would never have recovered. It now gets an eighth of the cores.

## The rate against the number of workers

[The benchmarks](runs/benchmark-runs-after-the-release.md#each-worker) have the chart, and [scaling-out](scaling-out.md) the runs across machines. We wanted each worker to add 80% of what the first did.
In one run of each they added 100, 190, 60, 31 and 94%, and by the most served over 5 s, 100, 189, 118, 69 and 101%. So the mean holds, and **single steps do not**.

The host was not steady. Just before each run, whole jobs on all threads took 683, 645, 545, 547, 478 and 476 µs a request. That flatters the later workers, and their sharing real cores with each other does the opposite.
Seven guardians would have left room for only three workers each, and on a faster field the gateways and the load fill their cores first.

## The rules as built, in release 0.5

Most of a guardian's work is two pure functions: verify these entries, and check and sign these outputs. The guardian hands them to its
[pool](../crates/worker/src/pool.rs), which packs them into *jobs*. A worker has room for about one job a core, and gets the next when it reports one.
A job costs the same pairings however small it is, so lanes and established sessions share jobs of about 150 requests. Jobs shrink to 20 while most cores are idle, unless other programs take those cores. They shrink to 45 if one would take over 50 ms.
A job that is not full starts 10 to 40 ms after the previous one, so it does not wait in a quiet mint ([`queue.rs`](../crates/worker/src/queue.rs)). Shares come back sealed, and open only for an accepted request.

A worker on another machine dials the clients' port, and proves a key that the operator has listed. It is sent the key shares and then jobs, and answers nobody else.
A late job goes to another worker, and the late worker gets only copies until it is prompt again ([`fleet.rs`](../crates/worker/src/fleet.rs)).
The guardian takes a worker's word for the cryptography, and checks the limits and sums again.
