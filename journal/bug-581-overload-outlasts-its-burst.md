# Bug 581: overload outlasts its burst

**Open.** [The attempt](bug-581-price-of-a-body.patch) made refusals quick, but the mint recovered no sooner, so it is not in.

**Found by** `overload.toml` on many machines, in [work that did not land](refused-work.md). The attempt is that work's.

**How it showed.** Each gateway stopped at 21,000 calls a second with idle cores. Calls took 15 s to be read, members asked every gateway at once, and the mint never recovered.

**One cause.** A refused call earns nothing, and without earnings HTTP/2 is read a kibibyte at a time, at the price of its smallest frames. So a gateway could not refuse calls as fast as they came.

**The attempt.** Bytes that prove to be a large piece of a body get the difference back, for the connection's next read. That costs one atomic update for each piece.

**No test shows it,** since it takes a machine's whole speed. The script below does.

**On real processes.** [`bug-581-loads.sh target/release overload`](bug-581-loads.sh) offers 12,000 a second for 8 s, between spells of 800, to four guardians and two gateways of two threads each.
It had 16 of a quiet machine's 32 EPYC cores, with AVX2, while the load of bug 583 had the others. `33179d7f` and `5a53f5fd` ran in turn. The second also had the attempts at 583 and 584, and this one was not run alone. No answer was wrong.

| | `33179d7f` | `5a53f5fd` |
|---|---|---|
| p99 of refusals in the burst, ms | 2,523; 2,638; 1,020 | **215; 56; 28** |
| p99 of answers in the burst, ms | 3,572; 3,310; 2,294 | 2,327; 2,228; 2,261 |
| served a second in the burst | 1,796; 2,322; 2,817 | 2,423; 2,595; 2,785 |
| served outside it, % | 99.37; 99.71; 99.94 | 99.99; 99.81; 99.99 |
| p99 outside it, ms | 23,085; 17,842; 13,926 | 1,895; 20,693; 3,510 |
| turned away a second, 14 to 19 s after it | 4,200; 3,964; 3,211 | 3,337; 4,236; 3,547 |
| mean p99 of those seconds, ms | 1,494; 1,018; 1,440 | 1,003; 28,487; 8,572 |
| a guardian's CPU for each served, µs | 703; 708; 666 | 703; 765; 683 |
| p99 of the generator's lag, ms | 517; 96; 11 | 51; 8; 6 |
| time that cores waited for the host, s | 172; 71; 3 | 136; 4; 2 |

The last pair had the quietest host, and is the fairest. `thin_links` did not fit in the time, so the script's `thin` has never run.

**What is left.** Both versions still turned retries away 19 s after the burst, and neither showed a recovery in the 22 s that followed it. Both were serving about all that they could, so the full collapse did not show here.
On many machines, with this attempt and more network threads, that work's p99 came back 16 s after the burst, where the workload allows 5. We did not run it on many machines again.
