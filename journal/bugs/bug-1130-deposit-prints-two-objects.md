# Bug 1130: `deposit --wait --json` prints two objects

**Mended.** A separate test of the wallets found it.

`--json` promises one object, and this command first printed how to pay in. That object now goes to standard error.

`a_member_pays_in_and_cashes_out_with_no_help_from_the_keeper` reads it there, and all of standard output as one object.
