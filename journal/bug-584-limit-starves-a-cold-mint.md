# Bug 584: a gateway's limit starved a mint that started cold with two dead

**Found by** ramps on many machines, in [work that did not land](refused-work.md). Gateways refused half of all calls while guardians were a third idle.

**The cause,** as far as the throttle's model shows it. With two dead, one busy guardian is strain, so the limit is cut to its floor: what the mint serves in the latency from before the limit.
A cold gateway has only guessed that latency. If the true one is longer, a limit at the floor serves less, which lowers the floor. The model fell to 6,000 a second of 15,000, with room for 18,000.

| option | verdict |
|---|---|
| strain takes f+1 busy guardians | With two dead, nothing would shield one slow guardian that every quorum needs. |
| the floor always follows the latency | In true overload the limit makes the latency, so both would climb to their bounds. |
| that work's new rule | It is a redesign, and may have broken `thin_links`. |
| the floor follows the latency once the cuts have cost a quarter of what was served | Chosen. The model serves all 15,000. |

**The cost.** If the mint loses a quarter of its capacity in overload, calls may wait up to 1.2 s until the limit is lifted.

**The test.** client: `a_mint_that_is_slower_than_was_known_when_the_limit_came_is_not_starved`.
