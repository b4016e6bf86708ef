# Bug 841: with two guardians down and one link cut, `/ready` fails while the mint serves (open)

**Found by** a separate test of the core.

**How it shows.** Two of seven are down, and a link between two others is cut. All five and the gateway fail `/ready`, though payments take 0.1 to 0.4 s. A load balancer would close the mint.

**The cause.** A guardian is ready only if it hears t voters itself. Ordering needs no full mesh, so the two at the cut still sign, but nobody counts them.

**What is left to try.** None has been run.

- Take the word of f+1 ready peers for a quorum. By our reading, four survivors would then keep each other ready in a true outage, though each would count only four.
- Take progress for a quorum. An idle mint shows none, and one that a load balancer has closed stays idle.
- Report whom each guardian hears voting. That changes the protocol.

**The test** is expected to fail. cheats: `five_guardians_that_serve_with_one_link_cut_say_that_the_mint_is_open`.
