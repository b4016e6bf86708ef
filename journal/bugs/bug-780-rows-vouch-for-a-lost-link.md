# Bug 780: a reserve that had gone back took deposits after a wind-down

**Found by** a separate test of the reserve. It is what the fix of [625](bug-625-any-call-counted-as-heard.md) had left.

**How it showed.** A reserve that cannot call out went back to a backup that lacked only the wind-down. It took deposits for 53 s.

**The cause.** It took a row to mean that it had all that guardian's links. But a guardian brings a link before its row only once, and then every minute.

**The fix.** The number of links travels beside each row. A reserve that has fewer stores the row, but has not heard the guardian.
To bring the links before every row would have cost each answer of an amended mint a round trip.
Guardians of c2d3a44 send no number. Their rows count once they have come for 62 s, by when each has brought its links again. That had been 22 s.

**The cost.** Such a reserve rejects deposits with 630 for up to a minute, whichever amendment it lacks. While it needs guardians of c2d3a44, a reserve that cannot call out does so for 64 s after every start or silence.

**The tests.** reserve-server: `rows_let_no_deposit_in_while_the_reserve_lacks_a_link_of_theirs`, `a_row_counts_for_a_lease_and_one_of_an_earlier_release_only_once_its_links_are_due`. federation: `a_guardian_stores_no_row_before_it_has_brought_the_wind_down`.
