# Bug 1780: an accepted deposit stayed pending once a guardian and the reserve were replaced

**Mended** in both wallets. A separate test of pending operations found it.

**How it showed.** The mint accepts a deposit's claim, and the answer is lost. A guardian is replaced, and then the reserve, after a lost key. `check` never ended that deposit, although the ledger had its notes.

**The cause.** A claim that a former roster has attested is rejected, so the wallet had it attested anew before it sent it again. Guardians attest only what the reserve has, and the new one has no such transfer.

**The fix.** The wallet first reads the claim's tag. If the record there has the claim's id, it collects the notes, which needs no attestation.

**The cost.** One more read for a claim whose roster has changed.

**The tests.** harbormint: `a_deposit_that_a_former_roster_has_accepted_is_collected_with_no_word_from_the_reserve`. web: `a deposit that a former roster has accepted is collected, if nobody can attest it`.
