# Bug 232: a sealed era went on giving receipts

**Found by** a separate test of the operator's tools.

**How it showed.** The fifth operator was told `Era 0 is sealed`. Guardians that could not reach the reserve went on serving, also after they were started again.
No row could cover those receipts, so the restart could lose them.

**The cause.** Only the reserve told a serving guardian of the seal. Sealed guardians told only peers that were not ready, and the command spoke for the reserve alone.

**The fix.** `recover seal` posts the signed eras to each guardian's `/eras`, and says "sealed" only once t guardians have saved them. At most f others and f cheats are left, and they cannot finalize a block.
A sealed guardian also tells peers that are ready, which covers a command that was interrupted.

To stop whenever the reserve is silent would have been simpler, but reissues must not rest on it.

**The cost.** The fifth command waits until guardians have started again, and fails after 60 s. The timeout of one call could not bound that, since a guardian's pages are away while it starts.

**What remains.** Receipts are given until the seal arrives, which is before the command returns. The restart keeps them as it keeps any receipt beyond the rows.

**The tests.** federation: `an_era_that_is_said_to_be_sealed_gives_no_receipt` and `one_sealed_guardian_seals_those_that_still_serve_`.
