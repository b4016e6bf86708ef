# Bug 36: two cheats halted the mint with invalid certificates, and were never named

**Mended.** See [Policing the peers](../policing-peers.md).

Each false certificate was verified twice, ahead of all votes, and junk waited in queues that counted messages and not bytes. Now the
first false one mutes its sender for 5 s, and the log, a metric and the dashboard name it. Queues are bounded in bytes for each peer.

The tests are `ordering/src/tests/floods.rs`, and first `false_certificates_cost_one_check_and_mute_their_sender`. That entry has the
first case before the fix: nothing was served for 22 s.

We ran it again as `workloads/floods/certificates.toml`, on a development build and a shared machine of 32 cores. Every run of this code:

| load average | p99 | longest stall | the workload's limit of 1 s |
|--:|--:|--:|---|
| up to 155, on a shared disk | 5.3 s | 3.0 s | missed |
| 153, on a memory disk, as are all below | 1.7 s | 374 ms | missed; 0.7 s with no flood |
| 67 | 1.2 s | 159 ms | missed; 0.5 s with the two killed instead |
| 38 and 49 | 0.4 s, twice | 109 and 90 ms | met |

A separate review took the muting out. That test then failed, and so did `a_false_vote_or_batch_mutes_its_sender`. It read each handler of ordering's and the checkpoints' messages
for work that a cheat can order without being muted or charged, and for a way to have an honest guardian muted, and found neither. The simulator now draws false certificates too.

No format changed. A muting is no proof to others, so it convicts nobody. On a machine that is short of cores the flood still costs time.
