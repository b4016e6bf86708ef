# Bug 235: folders were upgraded though no quorum ran the new program at once

**Found by** a separate test of the operator's tools.

**How it showed.** Four guardians of seven left `977a911`. One went back, and six seconds later another upgraded. Three changed their folders, and the old program no longer ran on those.

**The cause.** A waiting guardian counted every peer that it had ever heard.

**The fix.** It counts those heard within five heartbeats. The link's own timeout could not do that: it takes seconds, and the channel does not show it.

**The cost.** None that shows. A peer that stopped in the last half second still counts.

**The test.** recovery: `a_folder_of_the_first_release_stays_as_it_is_until_a_quorum_has_upgraded` has this step too.
