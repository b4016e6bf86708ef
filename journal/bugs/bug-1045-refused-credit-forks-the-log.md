# Bug 1045: a refused credit forked the log of an outdated folder

**Mended.** A separate test of the reserve's fixes found it, and they had caused it.

**How it showed.** On an outdated image, `credit --reference` said that nothing was changed. The daily backup then replaced the good one. Past 1 GiB of mirror, no guardian's copy went on from it.

**The cause.** The reference's text was stored before any wait for the guardians, which added a record to the log.

**The fix.** It waits as the entry does.

**The test.** `test_a_refused_credit_adds_nothing_to_the_log_of_an_outdated_folder` in `lab/blackbox/test_alone.py`.
