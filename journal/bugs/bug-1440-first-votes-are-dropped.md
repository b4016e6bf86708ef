# Bug 1440: guardians that start together lose their first term

**Mended. Found by** timing the steps of a handover. No answer was wrong.

**How it showed.** After a handover, a power cut or a founding, the logs often said "a new term begins" within half a second, although the first leader was alive. That added 0.4 s to the pause.

**The cause.** A guardian discarded its peers' votes until it might vote itself. Guardians get there up to 150 ms apart, and a vote to notarize is sent only once. With one away, two that began late left the first block without a quorum.

**The fix.** It keeps each peer's latest 24 votes meanwhile, and hands them to the engine when that starts. To the engine this is a delay of the network, so no argument for safety changes. It costs 4 KB for each peer.

**The test.** ordering: `a_guardian_that_begins_a_moment_late_does_not_cost_the_first_leader_its_term`.
