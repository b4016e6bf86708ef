# The author names each batch's verifiers

**The problem.** Gateways chose five signers for each request. Guardians guessed from a sample of their watches which lanes to verify, and spares stepped in after a fixed 150 ms.
Near the limit all verifiers are later than that, so lateness bred work: seven rented machines verified each request 6.5 times.
And each lane waited for the slowest of its five, while others had idle cores. Rented hosts take 20 to 55% of the time of one to three guardians, in bursts of seconds.

## The design

| who | decides | by |
|---|---|---|
| the author | which t−1 peers verify and sign a batch | the cube of each peer's delay, times the bytes that it owes |
| a spare | when it stands in | how long the first f attestations took, and its own wait for cores |
| the client | when it collects from the spares | too few verifiers are left to hope for, or a share is late |

One batch in 16 may have one verifier more, to time a peer that has not been named. That bounds the cost at 0.06 verifications.

## Options

| question | option | verdict |
|---|---|---|
| Where are the names? | In the signed header | It changes logs and proofs, for something that decides no verdict. |
| | **Beside the push, as the list of spares** | Chosen. An author may tell each peer another list, which has all verify its lane or none. It could do both before, and the lane's quota of cores and the vote's wait bound them. |
| How does a peer attest? | By the tip in its report, as before | A tip stands for all before it. With other verifiers for each batch, each would wait a hop for the one before. |
| | **A list of single batches in the report** | Chosen: 57 bytes for each, once. Tips still count, so a lost report costs only time. |
| Who gets the shares? | The gateway that the batch names, with no watches | A cheat could have honest guardians send any gateway answers that it never asked for. It reads such a guardian slowly, so the cheat could starve it. It could direct the sessions' earnings too. Not built. |
| | The author tells the gateway whom to watch | A notice for each request, and the watch races the block. Not built. |
| | **The client watches at all, but only for a verifier's shares** | Chosen. Two more watches and two notices for each request. The notices also show at once when too few shares can come. |
| Who calls a stand-in? | The author | It costs a hop, and spares would still need their own rule for an author that is dead. Not built. |
| | **The spare, in the author's order** | Chosen. One rule, and no new message. |
| How is a guardian left out that attests but gives no shares? | The client asks a spare from the start | That spare signs without verifying, for as long as it lasts. |
| | **The client tells authors whom to avoid** | Chosen. A quarter of a batch's requests must wish it, or one stranger could put all work on t guardians. |

## What it gains

`far_ramp.toml` on seven rented machines of 8 Zen 5 cores with IFMA, one run of each on the same machines. No answer was wrong.
The later commit also has a faster field for AVX2, which these machines do not use.

| | p99 passes 1 s at | most served over 5 s | verifications | guardian, µs | gateways, µs |
|---|---:|---:|---:|---:|---:|
| before, `bc73ee15` | 34,700 | 33,800 | 5.83 | 206 | 319 |
| with naming, `16179515` | 35,400 | 39,100 | 5.17 | 191 | 296 |

The most served rose by 16%, and the ceiling hardly moved. From 36,000 to 42,000 a second all is served, with a p99 of 1.2 to 1.6 s and cores 90% busy.
The wait is then in the author's job and the last verifier's, each with a p99 of 740 ms. Naming moves only the second: a slow guardian is still handed its part of the requests.

One ramp past the limit on a crowded machine, with two cores for each guardian, verified each accepted request 5.10 times against 5.57. Of that, 0.10 were stand-ins.

With faults, on one quiet machine with AVX2, three cores for each guardian, TLS and round trips of 80 ms. The commits differ only in this change, and ran in turn. No answer was wrong.

| | figure | before | with naming |
|---|---|---|---|
| One has half the CPU. A ramp of 14 s from 3,000 to 8,000 a second, which ends past the limit | most served over 5 s | 5,447; 5,051; 5,925 | 6,453; 5,414; 5,857 |
| | the worst p99 of the first four seconds, ms | 1,253; 1,065; 1,057 | 729; 926; 721 |
| | verifications for each request served | 6.03; 6.02; 6.14 | **5.56; 5.27; 5.37** |
| Two begin to withhold attestations. 10 s at 3,500 | p50, ms | 652; 673; 648 | 542; 552; 578 |
| | p99, ms | 872; 899; 868 | **891; 997; 1,017** |
| | verifications | 6.20; 6.19; 6.19 | 5.12; 5.14; 5.18 |
| One dies and one begins to lie. 9 s at 3,000 | p50, ms | 530; 532; 530 | 535; 558; 531 |
| | p99, ms | 834; 765; 703 | **816; 859; 897** |
| | verifications | 5.21; 5.28; 5.35 | 5.05; 5.05; 5.05 |

The aim of 5.2 verifications is missed past the limit beside a slow guardian. We did not count how much of the excess is stand-ins, and how much is requests that were handed on or answered too late.

## What got worse

- **The first two seconds of a fault are slower.** A spare waits for the first f attestations and then 100 to 300 ms, where it waited 150 ms in all.
- **Withholders still delay some later seconds,** to a p99 of 830 to 1,020 ms, where the others have 600 to 740. We suppose that one is named again whenever an honest peer has a short queue,
  since a missed attestation counts only as the time until the batch's block. To try next: let each miss in a row multiply the peer's delay.
- A guardian that attests, and then tells the client that it is a spare, is not found out. Each request that it is named for waits a round trip for the real spares, who sign it. Only the author knows who was named.
- One that withholds shares can tell the few requests that go to all from the rest, and answer those to be named again. That costs the grace and a round trip.
- A report's tip trails its sender's attestations by a hop. That delays lanes which are proposed only as far as a quorum reports.
- A verifier signs every request of a batch, also one that nobody waits for. A cheat's lane gets no more cores for that.
- Earlier guardians cannot read a busy gateway's watches, so guardians are upgraded first.

## Wrong guesses

Each was caught by a fault test that was already there.

- That a batch which nobody attests could wait 2 s for the spares. An author that sends only to the leader, and calls it a spare, then took 2.8 s where the test allows 1. It is 300 ms now, and longer only for a spare that is short of cores.
- That the second spare could wait twice as long as the first. If cheats attest to all but the leader, and that is the second spare, a batch took 446 ms where 400 are allowed. It now waits only as long as an attestation takes.
- That five signers are enough beside a convicted liar, [once more](five-signers.md#wrong-guesses). The second liar's first lie took 470 ms. While one is convicted, all the others are asked, so a liar costs as much as two dead guardians.
- That a silent guardian would be noticed soon enough by the requests that lack its share. Those that go to all now count its silence too.
