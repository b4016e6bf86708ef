# The benchmark's members are real wallets

## The problem

All our figures were of members who shared a few HTTP/2 connections and only submitted. A separate test put a proxy in front of a real wallet, and saw that it opens two connections and asks three questions first.
A gateway served at most 1,111 of those a second, and no workload could have shown it.

## What a member is now

With `wallets = true`, each request gets a `Network` of the wallet's own, over the wallet's own `Link` to each gateway. It calls `ask_before_paying` and `submit_checked`, so hedging, pauses and timeouts are the product's.
The benchmark sits between the two, at the one method of `Http`, where it counts and records. A test runs `wallet send` and `wallet receive` through a proxy, and fails if their connections or calls differ from a member's.

| option | why not, or what it cost |
|---|---|
| A whole `Wallet` for each member | Not tried. It needs a database and a sync for each, and blinds and unblinds every note. |
| One `Wallet` for the questions of all | Not tried. All would ask about one tag, which flatters any sharing of reads. |
| Making the calls in the benchmark | That is how the figures went wrong. |
| Hooks into `reqwest`, the client of 0.5's wallet | It worked, and gave the table below. It was dropped when the wallet got a transport of its own. The patch is [kept](patches/real-wallets-on-reqwest.patch). |
| The wallet's own check of each answer | Not measured here. Checked alone, a request's curve work is over 600 µs, against about 100 in a batch. So `submit_checked` takes the check from its caller. |

- **Wrong answers.** A wallet passes over an answer that does not verify, and asks again. The benchmark must not. So it keeps each answer to a question, and verifies them itself if the wallet asked twice or gave up. A rejection of a sound request counts as wrong too.
- **Addresses.** They follow from the request's number, and not from `member`: at a skew of 1.1 one member sends an eighth of all requests, and would only meet the rate limit. Separate machines have one address each.
  Their gateways run with `--rate-limit 0`. To name the generator as a proxy would change what is measured, since a gateway then keeps no account for a connection.
- **Open files.** A member makes no call if that could take one of the last 768. The run fails if that hits 1% of the calls.
- **Left out.** No member turns to the guardians, which takes a thread and a session with each.

## Where a gateway's time went, before

This is `017f9509`, with the wallet of 0.5: two TLS connections, and `/amendments`, `/notices`, `/find` and `/submit`. Its `send` had a `/check` as well, which these members lack. One gateway with eight threads served retail requests from seven guardians 80 ms away.
The shares are of `perf`'s samples over 12 s, sorted by the name of the function, and scaled to the CPU time for each request sent.

| at 500 a second | share | µs for a real wallet | µs with shared connections |
|---|---:|---:|---:|
| kernel: scheduling, wake-ups and interrupts | 8% | 172 | 87 |
| kernel: sockets, and the rest | 13% | 301 | 70 |
| TLS's arithmetic | 14% | 327 | 18 |
| rustls | 3% | 66 | 7 |
| verifying bulletins (Ed25519) | 5% | 104 | 42 |
| checking and combining shares, and hashing | 7% | 163 | 175 |
| allocating and copying | 14% | 305 | 103 |
| admission, with all B-trees | 10% | 230 | 24 |
| HTTP | 6% | 138 | 70 |
| the quorum client, and encoding | 5% | 109 | 66 |
| Tokio and futures | 11% | 239 | 63 |
| all else | 4% | 101 | 45 |
| **all** | | **2,255** | **770** |

**Trust the shares more than the times.** Each column is one run, on 32 cores that had a load of 120, and at a rate at which batches are small. The wallets' run failed, since its generator sent 1% over 289 ms late.
It served 460 of 500 a second. Runs at loads over 200 served under half, and are left out.

A real wallet cost three times as much. TLS itself is about a quarter of the difference. The rest is what every connection and call
pays on its way: the kernel, allocation, admission and the runtime. The curve work, which is all that a gateway must do for a payment, is under a tenth of the whole.
