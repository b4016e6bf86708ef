# Bug 685: the reserve ignored a federation file in which guardians had moved

**Found by** a separate test of the operators' tools.

**How it showed.** Five guardians were moved with `setup move`, and the reserve was started with the new file. An image of it then made a debit twice, though all guardians were up.

**The cause.** It dropped the file of a mint that it knew, so it asked for pins at the founding addresses.

**The fix.** The file that `--mint` names replaces the stored one. It costs nothing.

**The test.** reserve-server: `a_reserve_calls_the_guardians_where_the_newest_file_has_them`.
