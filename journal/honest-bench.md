# Far gateways, TLS and capped links in the benchmark

**Problem.** The benchmark put gateways 0 ms from guardians that were 80 ms apart, reached them by a plaintext
client that no wallet uses, and gave every guardian an endless link. On separate machines with links of 50 Mbit/s,
the mint served 930 a second of 5,000, with stalls of 9 s, and no workload could have shown it.

[The workloads' reference](../workloads/README.md#the-network) says what the new keys do. This says why.
Figures are single runs on a 32-core Xeon that other work kept at a load of 25 to 70, so trust medians and bytes, not tails.

## Proxies, on the guardian's machine

`tc` would be real, with loss and congestion control, but it needs root and a kernel with `netem`, which ours lacks.
So the proxies that delayed peers now also stand before a guardian's ports, in the workloads that need it.
They run in the benchmark's process: their CPU is in no figure, but it comes from the same cores.

**A client's whole round trip is put on the way back.** With half each way, a proxy must hold 40 ms of whatever
2,000 strangers send, or else throttle gateways too. The two differ by a shift of all clients' clocks,
which adds half a round trip to `blame_s`.

## A full link

Each direction of a guardian's link is one queue, kept as the time at which it will be empty. A connection adds
half a millisecond's worth, and stops reading while the queue is over 100 ms. A token bucket would have been
shorter, but it has no queue: a vote would wait only for its turn, and a connection of its own would look like a cure.

`cargo test -p harbormint-testkit --lib measure_a_full_link -- --ignored --nocapture`, with 80 ms round trips:

| link, Mbit/s | bulk connections | carried, Mbit/s | a vote on its own connection, ms | written and not yet read, kB each |
|---:|---:|---:|---:|---:|
| 50 | 0 | | 41 | |
| 50 | 1 | 48.3 | 141 | 1,624 |
| 50 | 6 | 48.2 | 143 | 884 |
| 50 | 96 | 48.2 | 184 | 450 |
| 1,000 | 6 | 965.5 | 143 | 4,455 |

The missing 3.5% are packet headers. **It has not been compared with a real link,** and differs from one in both directions:

- Kinder: nothing is lost, so a vote is never sent twice. Behind a real full link, votes took 510 to 650 ms.
- Harsher: the sender's own socket holds up to 1 MB whatever the rate, which delays all that follows on that connection.
  On plain loopback it is 4 MB. The proxies get it down by asking for segments of 1,448 bytes. We had guessed under 600 kB
  in all, and the test of pushing back measured 800, so its bound is 1.5 MB.

## TLS

The authority's key follows from the seed, so no certificate travels. Members use the wallets' client, told to
trust that authority alone: a process cannot safely set `SSL_CERT_FILE` for itself.

**Connections are reused, which still flatters the gateways.** Most real requests bring a handshake of their own. At 15,000
a second from five addresses, that would use up the ports within a minute. At low rates, `--connections` above the
number of requests gives each a handshake. At 500 a second that took the generator's sending from 230 to 590 µs
a request. What it costs a gateway was lost in the noise.

In a stall, though, every call needs a new connection, and three things went wrong:

- `rcgen` makes P-384 keys by default, not the P-256 that we assumed. A handshake then cost the generator 740 µs.
- The pool dials for calls that then get an older connection. With 18,000 calls allowed, the process reached its 20,000 files. Calls now count twice.
- The generator sent up to 1.2 s late. With TLS it now has a thread for each 800 requests a second, not 2,500. That leaves 1,500 a second with
  the same two threads, and on a quieter machine they were 78 ms late, where 100 fails a run. **This is not shown to be enough at higher rates.**

## Bytes

They come from the counters of the guardian's runtime. Counting in the proxies would have put proxies into every
workload, and changed what the old ones measure. The price is that a cheat's count includes the connection inside its
wrapper: one showed 14 Mbit/s on a link of 6.

## Today's design

`far_peak.toml` with `--rate 1500`, for 20 s over 300,000 spent notes, adding one key at a time. The gateways' keys were still P-384.

| network | seed | p50, ms | guardian's CPU, µs | gateways', µs | all proxies', µs | generator's sending, µs |
|---|---|---:|---:|---:|---:|---:|
| 80 ms between guardians | 1613145131485174 | 301 | 969 | 777 | 303 | 143 |
| and far gateways | 3634216788583817 | 383 | 925 | 748 | 324 | 123 |
| and TLS | 3036699564267324 | 373 | 969 | 772 | 379 | 176 |
| and 50 Mbit/s | 1727089994086773 | 417 | 932 | 759 | 395 | 172 |

A guardian received 2,500 bytes for a request, and sent 2,700 to 3,800. The proxies of all seven took 0.6 of a core,
and 0.4 to 0.5 at a third of the rate: most of it is for votes, whatever the load.

- **At 15,000 a second on separate machines it [misses](../docs/benchmarks.md#far-gateways-and-tls):** p99 is 557 ms, where 500 is allowed. The generators were 5 ms late at the 99th percentile, but there was no stall.
- **A full link stops it.** `thin_links.toml` with 25 Mbit/s, 300 a second and a burst of 1,500 for 10 s served 220 to 300 a second in
  the burst, stalled for 6 to 12 s, and had not recovered 30 s later (seeds 3869613251826596, 405312337955033 and 3806499808662638).
  In the first two, guardians were still behind after healing.
- Four guardians on 1 Mbit/s never ordered any of about 90 requests of 12 notes, with the links full of their own traffic. On 2 Mbit/s they served all.
- With three guardians killed, `completed` was 1 and `served` 0.063 (seed 1951755129743882).
- `withholders.toml` passed at 500 a second, with a p99 of 622 ms (seed 3354330859582485).
