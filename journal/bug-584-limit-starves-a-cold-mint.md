# Bug 584: a gateway's limit starved a mint that started cold with two dead

**Open.** Found by ramps on many machines, in [work that did not land](refused-work.md). Gateways refused half of all calls while guardians were a third idle.

**The cause,** as far as the throttle's model shows it. With two dead, one busy guardian is strain, so the limit is cut to its floor: what the mint serves in the latency from before the limit.
A cold gateway has only guessed that latency. If the true one is longer, a limit at the floor serves less, which lowers the floor. The model fell to 6,000 a second of 15,000, with room for 18,000.

| option | verdict |
|---|---|
| strain takes f+1 busy guardians | With two dead, nothing would shield one slow guardian that every quorum needs. |
| the floor always follows the latency | In true overload the limit makes the latency, so both would climb to their bounds. |
| that work's new rule | It is a redesign, and may have broken `thin_links`. |
| the floor follows the latency once the cuts have cost a quarter of what was served | [Built](bug-584-limit-starves-a-cold-mint.patch). The model serves all 15,000. It came out, since no real run has shown a cure. |

**The attempt's cost.** If the mint loses a quarter of its capacity in overload, calls may wait up to 1.2 s until the limit is lifted.

**On real processes.** Two runs of `33179d7f` had two of seven dead from the start, and round trips of 200 ms, on a crowded machine with IFMA. Neither showed a limit that kept falling.

| load | result |
|---|---|
| 2,500 a second for 14 s | All were served, after 322 refusals. The p99 was 2,004 ms. |
| 5,000 for 2 s and 2,000 for 23 s, with one thread a guardian | 90% were served. The rate rose, 5 s at a time: 386; 1,061; 2,124; 2,315; 2,292. The generator lagged by 459 ms, so the slow start may be the machine's. |

[`bug-581-loads.sh target/release cold`](bug-581-loads.sh) is a lighter form of the second. On a quiet machine our own time limit ended all six of its runs, three for each version, before they gave figures.
So the attempt is unmeasured, and not disproved.

**The test.** client: `a_mint_that_is_slower_than_was_known_when_the_limit_came_is_not_starved` is expected to fail.
