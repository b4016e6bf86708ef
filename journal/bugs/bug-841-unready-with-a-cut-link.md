# Bug 841: with two guardians down and one link cut, `/ready` failed while the mint served

**Found by** a separate test of the core.

**How it shows.** Two of seven are down, and a link between two others is cut. All five and the gateway fail `/ready`, though payments take 0.1 to 0.4 s. A load balancer would close the mint.

**The cause.** A guardian is ready only if it hears t voters itself. Ordering needs no full mesh, so the two at the cut still sign, but nobody counts them.

**Options that were not built.**

- Take the word of f+1 ready peers for a quorum. By our reading, four survivors would then keep each other ready in a true outage, though each would count only four.
- Take progress for a quorum. An idle mint shows none, and one that a load balancer has closed stays idle.
- Report whom each guardian hears voting. That changes the protocol.

**The fix** takes progress for a quorum, and makes that progress itself. A guardian that has heard fewer than t voters for 2 s sends a canary each second. While one has been ordered within 3 s, it counts as many unheard voters as a quorum needs.
No peer's word is involved, so survivors cannot keep each other ready.

**The cost.** An idle mint in that state makes a block or two a second. The unheard voter is taken to be ready, so if its ledger is stuck, the guardian at the cut does not notice. Gateways count for themselves, and do.

**The tests.** cheats: `five_guardians_that_serve_with_one_link_cut_are_ready_until_one_of_them_stops`. guardian: `a_guardian_that_hears_no_quorum_is_ready_while_its_batches_are_ordered`.
