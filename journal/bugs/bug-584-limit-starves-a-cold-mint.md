# Bug 584: a gateway's limit starved a mint that started cold with two dead

**Mended** in two steps, which only the model shows. Found by ramps on many machines, in [work that did not land](../refused-work.md). Gateways refused half of all calls while guardians were a third idle.

**The cause,** as far as the throttle's model shows it. With two dead, one busy guardian is strain, so the limit is cut to its floor: what the mint serves in the latency from before the limit.
A cold gateway has only guessed that latency. If the true one is longer, a limit at the floor serves less, which lowers the floor. The model fell to 6,000 a second of 15,000, with room for 18,000.

| option | verdict |
|---|---|
| strain takes f+1 busy guardians | With two dead, nothing would shield one slow guardian that every quorum needs. |
| the floor always follows the latency | In true overload the limit makes the latency, so both would climb to their bounds. |
| that work's new rule | It is a redesign, and may have broken `thin_links`. |
| the floor follows the latency once a quarter less is served | [Built](../patches/bug-584-limit-starves-a-cold-mint.patch). A variant of it took a swing in capacity for starvation: between 18,000 and 12,000 a second, the slowest calls went from 0.8 to 1.8 s. |
| it follows the latency for 2 s after a start or a stall | It mends the cold start. But a mint that went from 250 to 700 ms with no stall fell to 400 a second. |
| **that, and once the rate has halved** | Chosen. With latencies up to 1,150 ms, a cold model serves all 15,000 from its fifth second. That swing costs nothing. |

**The cost.** After a stall in true overload, or if capacity falls by more than half, the limit may stay at 1.2 s of work until the overload ends. In the model calls then take 1.2 s, where they took 0.56.
With capacity that kept falling from 18,000 to 4,000 and returning, the slowest took 2.5 s, where it took 1.0.

**The second step.** While it seemed strained without a break, a mint that slowed from 250 to 600 ms, or took 1.5 s, still served about 11,500 of 15,000. The limit now [learns the path](../flow-control.md) once requests have been late for 6 s, and refuses too much only until then.

**On real processes.** Two runs of `33179d7f` had two of seven dead from the start, and round trips of 200 ms, on a crowded machine with IFMA. Neither showed a limit that kept falling.

| load | result |
|---|---|
| 2,500 a second for 14 s | All were served, after 322 refusals. The p99 was 2,004 ms. |
| 5,000 for 2 s and 2,000 for 23 s, with one thread a guardian | 90% were served. The rate rose, 5 s at a time: 386; 1,061; 2,124; 2,315; 2,292. The generator lagged by 459 ms, so the slow start may be the machine's. |

[`bug-581-loads.sh target/release cold`](bug-581-loads.sh) is a lighter form of the second. On a quiet machine our own time limit ended all six of its runs, three for each version, before they gave figures.

**The tests.** client: `a_mint_that_is_slower_than_was_known_…`, `a_cold_gateway_soon_lets_in_…`, `a_mint_that_becomes_slower_under_a_limit_…` and `nor_does_one_lose_any_of_its_rate_…`.
