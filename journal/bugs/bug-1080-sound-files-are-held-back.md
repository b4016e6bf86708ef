# Bug 1080: a batch that fits was listed, and a statement's pages were refused

**Mended.** Found by a separate test of the bank's files.

**How it showed.** A batch that counted two transfers, each in its own `NtryDtls`, was listed as the sum of three. A page that repeated the whole statement's balances was refused, with no way on. 0.5 credited both.

**The cause.** Counts were compared for each `NtryDtls`, and pages were not known.

**The fix.** The entry's totals are compared. A file or statement whose `MsgPgntn` or `StmtPgntn` tells of other pages is entered, and its balances then prove nothing about its reversals. For pages with no such mark, the refusal points to the manual.

**The cost.** A missing page goes unnoticed. Two shapes that 0.5 credited stay listed, because either may be a sum under its first payer's name, as in [bug 1061](bug-1061-batch-goes-to-one-member.md): a lone transfer whose batch counts more, and one with no amount beside `Btch` or `AddtlInfInd`. The keeper can `assign` them.

**The tests.** reserve-server: `a_batch_that_fits_is_credited_however_its_transfers_are_grouped` and `pages_that_repeat_the_whole_statements_balances_are_entered`.
