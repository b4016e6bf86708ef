# The store

Its index in memory has since [moved to the disk](larger-than-memory.md).

## The problem

A guardian must remember 300 million spent notes and 60 million request records, and only ever adds to them. It answers
200,000 look-ups and takes 90,000 inserts a second from one task. It must restart in 15 s, and a guardian that is far behind
must get the missing part from peers that it does not trust. The same code must run in the deterministic simulator.

## Which store

Tried before the design, at 300 million 16-byte keys with 8-byte values, on 8 cores, in batches of 1,000 with fsync. Single runs.

| | segments and a fingerprint index | RocksDB | fjall 3.1 | LMDB |
|---|---|---|---|---|
| batch p50 / p99 / max at 40,000 a second, ms | 0.9 / 4.3 / 25 | 6.3 / 14 / 32 | 8.2 / 15 / 278 | 51 / 78 / 80, at half that rate |
| CPU µs an entry | 0.8 | 5.9 | 9.7 | |
| most a second | 1,168,000 | 231,000 (358,000 tuned) | 170,000 | 20,000 |
| disk bytes an entry; memory | 24; 2.0 GB | 34; 1.0 GB | 29; 1.0 GB | 34 |
| taking in 50 million | 8.6 s | 9.7 s, then 54 s of compaction | 11 s, then writes hung | |
| reopening after a kill | 2 to 5 s | under 2 s | 2.7 s | |

commonware's QMDB index took 24 bytes of memory a key, and paused once for 3 s.

RocksDB would do, and is the fallback. We wrote our own because it takes a seventh of the CPU, runs in the simulator, and has
files that are the same at every guardian: a checkpoint names them by hash, and catching up is copying them.
The price is twice the memory, and a start that reads everything.

## Choices within it

The rejected options here were reasoned about, not built.

- **A file is only pages, and its hash tree is not stored.** A start reads every page to rebuild the index, so it hashes them
  too and keeps 48 bytes for each 16 KiB. With each page's first key in memory, a hit is one read. The prototype guessed a key's place by
  interpolation, which someone who grinds keys could make slow.
- **The index grows by adding tables.** A 4-byte slot holds too little of a key to be moved to a larger table. Slots that can be moved
  take 6 bytes, over 2.5 GB in all, and need locks. Ours take 5 bytes an entry and none. Each new table adds a quarter, so going from 360 million
  to ten times that adds about eleven tables, each one more cache miss a look-up. A restart merges them again.
- **The tail is a log and a map.** A snapshot shares the log's blocks, so it copies nothing in the caller's task. The map has 256 parts
  that grow one by one.
- **Nobody writes to a file that they did not create.** The runtime has no rename, so a half-fetched file and a rotten one look alike.
  Both are replaced by a new file that takes over the good chunks. A flipped bit costs one chunk from a peer, and hard links stay safe.
- **Donors are never banned.** Each has a window that prompt, right answers widen. A bad one ends up with one ask, which goes to another donor after 2 s.

## What it does

`cargo run --release -p harbormint-store --example scale`, with 300 million notes and 60 million records of 85 bytes. Pinned to 8 of the 32 virtual cores
of a shared Xeon, with a load average of 7 to 20 from other work, so the times are noisy.

| | |
|---|---|
| building it | 23 s, 11.0 GB |
| opening, files in the page cache | 8.0 to 11.3 s, 1.73 GiB |
| opening, files evicted from the page cache (one run) | 12.7 s |
| a batch of 2,000 look-ups and 900 inserts, each 10 ms for 60 s (two runs) | p50 1.4 ms, p99 3.1 and 3.8 ms, max 11 and 21 ms |
| most memory in those runs | 2.67 GiB |
| a look-up that hits a segment, in a large batch | 30 to 40 µs |
| a snapshot of 0.9 or 1.8 million entries; a seal of 2.7 million | 0.3 or 0.6 s; 1.1 to 1.8 s, in the background |
| fetching 1.83 GB and 11.0 GB from six donors of 40 MB/s, 80 ms round trips | 8.2 s and 46.5 s |

The fetch ran over encrypted loopback links, with all seven guardians in one process and no other traffic. It reached 93% and 99% of the donors' caps.
Not measured: billions of entries, and what donating does to a loaded guardian's latency.

## What did not pay, and what was wrong

- We expected hashing to dominate the start. BLAKE3 takes about 5% of its CPU, and filling the index 62%. Zeroing the index takes another 1.3 to 2.1 s on one thread.
- Prefetching is by plain loads. A real prefetch instruction cut the start's user CPU from 37 to 44 s down to 34 s in one run.
  That is near the noise, and not worth `unsafe`.
- Huge pages (`GLIBC_TUNABLES=glibc.malloc.hugetlb=1`) cut that CPU to 29 s, but zeroing then took 3.5 s, and the start was no faster.
- Three batches of 4,000 took over 6 ms in one run. One came as the tail's maps doubled, one just after a seal, and one had no cause that we found.
- The fetcher first chose the donor with the widest free window for every attempt. Two liars that had earned wide windows could then pass
  one chunk between them for ever. A donor that was asked now goes to the back.
- Repair first read the file again, and stopped if it was sound. But the scrub reads the disk and that check read the page cache, so real rot would have stayed.
- We broke the code in six ways to see the tests fail. One break, leaving out a fetch's last fsync, went unnoticed, and now has a test.
