# Bug 405: the list of eras outgrew a message

**Found** while [the signed restart](../signed-restart.md) was built.

**How it showed.** After about 60 restarts with seven guardians, or 18 with 31, a guardian with an old or empty folder could not learn the era from its peers. Nor could `recover seal` hand in a seal.

**The cause.** Every seal and restart went in one message of 64 KiB.

**The fix.** The list goes in parts of 20 steps, one in each interval. The hearer gathers them in memory, and starts again only after the last.
To follow each part would be wrong: an empty folder that has seen a seal takes itself for a new voter in any later era. `recover seal` posts only the last part.

**What it costs.** A quarter second for each ten restarts. Up to ten, the bytes are those of `c2d3a44`. Beyond, a guardian of that release learns the era only from the reserve or its own kind.
The reserve's calls still carry the whole list, and hold 64 times as much.

**The tests.** federation: `more_eras_than_fit_a_message_are_learnt_from_peers_and_sealed`. guardian: `seven_guardians_can_tell_each_other_of_a_hundred_restarts`, and the same for 31.
