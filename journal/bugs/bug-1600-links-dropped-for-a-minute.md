# Bug 1600: a reserve that heard late of a restart lacked the later links for a minute

**Found by** the probe, as it aged a mint.

**How it showed.** The mint had had a signed restart, and had then moved every guardian. Its reserve's key was lost. Three operators ran `recover replace-reserve`, and for the other two it found no guardian for a minute.

**The cause.** The guardians had brought the new reserve all their links, and it had said that it had them. The first operator's command then told it the eras.
A reserve that learns of a restart drops the links after that restart's head, and counts on the guardians to bring them again. They looked again only after 60 s.
The command had no other source for the guardians' new addresses.

**The fix.** A guardian believes that the reserve has every link only if the reserve was in the guardian's own era before it showed them. Otherwise it tries again in half a second, as after any failure.

**What it costs.** One more call to the reserve for each new link, and once a minute, at a mint that has amendments. A new link reaches the reserve one round trip later. No format or protocol changes.

**The test.** federation: `a_new_reserve_that_hears_late_of_a_restart_gets_the_later_links_again`.
