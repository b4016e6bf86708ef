# Bug 1036: a restored reserve took deposits for a mint that had wound down

**Mended.** Found by a separate test of the reserve.

**How it showed.** The backup was from before the second mint opened. That mint wound down while the reserve's disk was lost. The restored reserve took a deposit for it, and the member had neither money nor notes.

**The cause.** A mint with no guardians' rows passed for one that had never run, and rows are not mirrored.

**The fix.** It asks the table `opened`, which is mirrored.

**The tests.** reserve-server: `witnesses::a_mint_that_has_opened_gets_no_deposit_unheard_although_its_rows_are_gone`.
