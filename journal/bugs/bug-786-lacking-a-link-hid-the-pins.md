# Bug 786: an image that lacked an amendment ignored the guardians' pins

**Found by** a separate test of the fix of [bug 780](bug-780-rows-vouch-for-a-lost-link.md), which had caused it.

**How it showed.** A reserve that cannot call out started from an image that lacked an amendment. All guardians were up. It made a pinned debit again, and gave verdicts for 57 s.

**The cause.** A row shows two things: that its guardian has caught up, and that the reserve has its links. That fix dropped both if a link was lacking, so the pins that the guardian asked about did not count.

**The fix.** Such a row still shows the first. It costs nothing.

**The test.** reserve-server: `an_image_that_lacks_a_link_still_notices_the_pins_that_it_lacks`.
