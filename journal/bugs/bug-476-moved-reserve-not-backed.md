# Bug 476: the audit called a mint "NOT backed" whose reserve was moved whole

**Found by** a separate test of the servers.

**How it showed.** It printed 4096 owed and 4096 held, and then "NOT backed" with status 1, until `reserve confirm`.

**The cause.** The audit took an unconfirmed copy for a loss.

**The fix.** If it finds nothing else wrong, it gives no verdict, with status 3, and names the copy and the keeper's step. A copy with a shortfall, or one that lacks a pinned movement, is still "NOT backed".

**The cost.** A copy that lacks only what no guardian has seen gets no verdict either, since nobody but its keeper can tell it from a whole one.
`a_copy_gives_no_verdict_and_pauses_the_mint_until_its_keeper_confirms_it` has such a copy, and now expects status 3.

**The tests.** federation: `the_audit_of_a_reserve_that_was_moved_whole_has_no_verdict_until_it_is_confirmed`. `an_adoption_does_for_the_keepers_word` expects status 1 of a copy that has lost a pinned credit.
