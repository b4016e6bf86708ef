# Bug 226: a guardian kept a lost amendment across a signed restart

**Found by** a separate test of the operator's tools.

**How it showed.** A restart with `--accept-loss` lost an amendment. The guardian that had it went on serving it, so the same proposal got another id and never came into force.

**The cause.** A new era begins in the same process, whose chain in memory only grew.

**The fix.** A guardian serves only its ledger's links. Once it has caught up, it also takes its addresses from the ledger alone. That costs nothing.

**The test.** federation: `a_guardian_forgets_an_amendment_that_a_restart_has_lost`.
