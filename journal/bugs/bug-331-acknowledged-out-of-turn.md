# Bug 331: a property test denied that an acknowledgement may count the second time

**Found by** CI, which it failed by chance, and by a run of 30,000 cases.

**How it showed.** `whatever_is_vouched_for_has_an_outcome_that_never_changes` orders all its entries a second time, and wanted the same books.
With two redemptions, and the later one acknowledged first, the second round settled one more payout.

**Cause.** The test was wrong. The ledger settles payouts oldest first, so that an auditor can chain them, and ignores an acknowledgement that comes ahead of its turn.
Guardians then send it again, and it must count, or that payout would be owed for ever. No request's outcome changes, and no money moves: the reserve has paid already.
The failure that CI printed has the same shape.

**Fix.** The test now works out which payouts the second round must settle, and wants exactly those books and that store. Where nothing was out of turn, that is the old check.

Property tests also drew new cases in every run, so any of them could refuse a change that had nothing to do with it. `.cargo/config.toml` now gives them a seed.

**Test.** `an_acknowledgement_ahead_of_its_turn_counts_when_it_is_ordered_again` keeps the case.
