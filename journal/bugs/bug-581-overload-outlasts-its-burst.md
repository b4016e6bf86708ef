# Bug 581: overload outlasts its burst

**Both known causes are mended.** We could not run it on many machines again.

**Found by** `overload.toml` on many machines, in [work that did not land](../refused-work.md). The fix is that work's.

**How it showed.** Each gateway stopped at 21,000 calls a second with idle cores. Calls took 15 s to be read, members asked every gateway at once, and the mint never recovered.

**The cause.** A refused call earns nothing, and without earnings HTTP/2 is read a kibibyte at a time, at the price of its smallest frames. So a gateway could not refuse calls as fast as they came.

**The fix.** Bytes that prove to be a large piece of a body get the difference back, for the connection's next read. That costs one atomic update for each piece.

**The test.** transport: `the_body_of_a_call_that_earns_nothing_is_not_priced_as_small_frames`. The server's clock stands, and one budget must pay for 100 refusals. It paid for 47.

**On real processes.** [`bug-581-loads.sh target/release overload`](bug-581-loads.sh) offers 12,000 a second for 8 s, between spells of 800, to four guardians and two gateways of two threads each.
It had 16 of a quiet machine's 32 EPYC cores, with AVX2, while the load of bug 583 had the others. `33179d7f` and `5a53f5fd` ran in turn. The second had this fix and the attempts at 583 and 584, and this one was not run alone. No answer was wrong.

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

**A wrong verdict.** We first left the fix out, since both versions still turned retries away 19 s after the burst. No version could do otherwise.
The burst left about 75,000 members waiting, who ask for 30 s each, and the mint had room for 2,000 of them a second. So the overload had not ended.
client: `after_a_burst_only_its_own_crowd_is_turned_away_and_only_while_the_mint_is_full` gives the throttle's model such a crowd. No new member is refused after the burst, and a retry only while the mint is nearly full.

**The second cause.** One who was turned away twice could pause for 20 s, even if there was room sooner. Pauses now grow from 2 s by a factor of 2.4.
A mint that stays busy is asked four or five times in 30 s, where it was three or four. What that costs gateways was not measured.
On many machines, with this fix and more network threads, that work's p99 came back 16 s after the burst, where the workload allows 5. We did not run it on many machines again.
wallet: `one_who_was_turned_away_twice_is_served_soon_after_the_burst`.
