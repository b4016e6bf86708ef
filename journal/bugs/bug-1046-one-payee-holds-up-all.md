# Bug 1046: one stranger's payee kept all members from their references

**Mended.** A separate test of the reserve's fixes found it, and they had caused it.

**The cause.** A new payee has a mark in the journal, and every enrolment waited until the last mark was pinned. While the mint was closed, that never came.

**The fix.** An enrolment with no payee waits only for the keeper's marks.

**The test.** `test_a_strangers_payee_does_not_hold_up_a_members_reference` in `lab/blackbox/test_alone.py`.
