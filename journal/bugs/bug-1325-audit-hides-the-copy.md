# Bug 1325: after a restore of a busy reserve, the audit never names the copy

**Open.** A separate test of the operators' tools found it on `8c260d9b`, in four of five restores under load. Nothing is lost.

**How it shows.** The guide has the keeper confirm a restored folder once the audit says only that the reserve runs from a copy. If the reserve had just paid a redemption that the ledger has not settled, the audit says instead that payouts are under way and could hide a loss, however often it is run.

**The cause.** The payouts wait for `reserve confirm`, and the audit gives up on them before it asks whether the reserve is a copy.

**The way round.** Confirm the folder, and audit again.

**The test.** `test_the_audit_names_a_restored_copy_that_has_an_unsettled_payout`, in `lab/blackbox/test_open_reserve.py`, is expected to fail. It pauses three of seven guardians, so that the reserve pays and the ledger cannot settle. A redemption that the reserve has not yet paid does not bring it on.
