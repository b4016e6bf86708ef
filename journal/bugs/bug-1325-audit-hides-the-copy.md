# Bug 1325: after a restore of a busy reserve, the audit never named the copy

**Mended.** A separate test of the operators' tools found it on `8c260d9b`, in four of five restores under load. Nothing is lost.

**How it shows.** The guide has the keeper confirm a restored folder once the audit says only that the reserve runs from a copy. If the reserve had just paid a redemption that the ledger has not settled, the audit said instead that payouts are under way and could hide a loss, however often it was run.

**The cause.** The payouts wait for `reserve confirm`, and the audit gave up on them before it asked whether the reserve is a copy.

**The fix.** An audit that gives up on payouts asks whether the reserve is a copy, and then says that. It still waits for its timeout first.

**The test.** `test_the_audit_names_a_restored_copy_that_has_an_unsettled_payout`, in `lab/blackbox/test_reserve.py`, pauses three of seven guardians, so that the reserve pays and the ledger cannot settle. A redemption that the reserve has not yet paid does not bring it on.
