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

## What failed

- A report carries the job's processor time, which made two runs of one seed differ in the simulator. It is now capped by the time that the runtime's clock has moved.
- A crowded lane had one piece under way at a time, whatever its size. With jobs 40 ms apart, an honest lane would never have recovered. It now gets an eighth of the cores.

## Not measured

The rate against the number of workers, and any run across machines. `CORES=1 workloads/floods/pinned.sh` is meant for the first.
By arithmetic, a lane's window of 8 MiB holds about 14,000 requests a second, so six or seven lanes stop just short of 100,000.
