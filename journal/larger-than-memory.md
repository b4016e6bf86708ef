# A ledger that is larger than memory

## The problem

[The store](store.md) kept 5 bytes of memory for each entry, and read every segment at each start: 6.6 GB for a billion notes. Two million members spend five billion a year.
Five billion notes are six billion entries. In 8 GB, less what else a guardian needs, that leaves 8.7 bits for each.

## Our own files, or an engine

Both ran the traffic of `examples/scale.rs` for a minute: 15,000 requests a second, which are 200,000 look-ups of absent keys and 90,000 inserts. 100 million notes, in a tmpfs, on a busy machine. Single runs.

| | ours, 140 MB | fjall 3, 140 MB of cache | fjall 3, 1,000 MB |
|---|---:|---:|---:|
| requests a second, of 15,000 | 15,000 | 125 | 7,600 |
| CPU for a request | 19 µs | 6,800 µs | 81 µs |
| a batch, p50 and worst | 2.3 and 33 ms | 1,140 and 2,450 ms | 13 and 3,290 ms |
| a hit | 56 µs | 765 µs | 30 µs |
| disk beside the segments | 1.1 GB | 4.0 GB | 4.0 GB |
| building | 22 s | 66 s | 43 s |

fjall had its default options, and no fsync. Its filters live in its cache, so we read the middle column as filters that are read again for each look-up. Pinning or partitioning them should mend that, and was not tried.
The last column is the fair one: with seven times the memory it took four times the CPU, and one batch waited 3 s. It also does its own I/O, so the simulator could not cut its power.
It would have spared us most of 1,600 lines. We keep our own. [The patch](patches/larger-than-memory-fjall.patch) is the harness of this comparison: fjall was never put behind `Store`. RocksDB was measured [before](store.md#which-store).

## The filter

The plan was a library's filter. Three were measured on 30 million keys, by the same patch:

| | bits for a key | absent keys that pass | can it shrink? |
|---|---:|---:|---|
| split-block Bloom (`sbbf-rs-safe`) | 8 | 3.3% | by rebuilding, or by halves |
| Bloom (`fastbloom`) | 8 | 2.2% | by rebuilding |
| binary fuse (`xorf`) | 9, or 18 | 0.39% | no |
| **homogeneous ribbon, ours** | 7.7 | 0.8%, by its 7 planes | by a plane at a time, at once |

At 200,000 look-ups a second, 3,000 reads are 1.5% for all runs together. Neither Bloom filter gets there, and the fuse filter does not fit. So we wrote the ribbon, in 234 lines with its tests.
Since its planes are independent, "as many bits as the setting allows" needs no job that rebuilds filters as the ledger grows. It also fixes the hash function in our own format: a library that changed its hash would make spent notes look unspent.

## Other choices

These were reasoned about, and the alternatives not built.

- **An entry is 8 bytes:** 48 bits of salted hash and a segment's number. Whole keys would take twice the disk, and a record would still be in its segment. So a hit is two reads.
- **Sixteen shards.** One tree would need its largest filter twice during a merge, and its largest file too. All guardians would run out at the same moment.
- **Small runs stay in memory,** and a seal writes no index. So a checkpoint never waits for it, and a start reads the newest few segments again.
- **A file lists the segments that it is of.** A merge may take in a segment whose checkpoint is never saved. Dropping that file would rebuild a whole shard after an ordinary crash, so it is used as far as it agrees.
- **A damaged page is answered from the segments,** one read for each. Waiting for the rebuild would stop applying for minutes.
- **Outlines are saved,** and keep 8 bytes of each page's hash where they kept 32. Without them, the first hit in each segment would read all of it.

## Each change by itself

| change | before | after |
|---|---|---|
| One shard may use what another cannot, and files have a spare layer. At a billion notes a plane is 164 MB, and there was room for 6.95 | 3,188 reads a second, in 1,100 MB | 1,885, in 1,214 MB |
| The first four planes lie word by word, and the tail's map keeps 32 bits of each hash. Measured only together | a batch took 1.55 times as long as with the old table, on a busy machine | 1.12 times, on a quiet one |

## What got worse

With ample memory and 200 million notes, on a quiet Zen 3, in three alternating runs:

| | the table in memory | now |
|---|---:|---:|
| a batch of 150 requests, p50 | 0.44, 0.50, 0.51 ms | 0.56, 0.56, 0.78 ms |
| a hit | 19 to 24 µs | 38 to 44 µs |
| opening | 2.5 s | 0.35 s |
| memory | 1,640 MB | 595 MB |

So a ledger that fits is slower, by 0.4 µs a request at the median, and the goal was no slower. Those runs had one run in each shard. A mint that has been up for long has about five, and that was not compared.
The tail's map takes about as long as the filters, since it cannot overlap its cache misses. We thought that the place to win it back, but it was [the filter's loop](memory-under-load.md#a-ledger-that-fits).

The disk holds 30% more. And a start no longer verifies old segments: look-ups and the scrub do, and the scrub needs 2.5 hours for a billion notes.

## What we got wrong

- We expected one plane at a time to be as fast as the old table. It was three times slower: two misses in different pages, against one.
- The background task held the segments of a store that had been dropped. A test of `retain` caught that on a busy machine.
- The first run at a billion notes served 92% of 1,200 a second, on a machine without IFMA. Its log was not kept. With the faster curve code, and the two changes above, such a machine serves all of 4,000.

## What is left

- The setting bounds the index, the sessions and undelivered blocks. It does not bound the tail, whose size the charter fixes, nor lanes, peers' queues and watches, which have fixed bounds.
  The allocator also keeps freed memory for 30 s. A guardian with 512 MB that was offered 2,500 requests a second on a starved machine reached 563 MB.
- A merge of a shard's oldest run at a billion notes, under load, was not measured. It comes each time that the ledger has grown by a quarter.
- A start still opens every segment's header and outline: that is most likely the 1.3 s that become 3.6.
- Building a missing index of 100 million notes with 128 MB took the example to 532 MB under glibc's allocator, and to 134 MB with one arena. A guardian has another allocator, and was not measured in that.
