# Bug 1123: a payroll pays nobody after the clock has gone back

**Mended.** A separate test of the wallets found it.

`pay-many` with no key takes a run of the last 12 hours for the same payroll. On a machine whose clock had gone back a year, last month's run counted as that. The command paid nobody, and exited with 0.

A run whose time is still to come is now error 737, which asks for a `--key`. A clock that comes to stand within 12 hours after the earlier run cannot be told from a rerun, so a payroll should have a key.

`a_payroll_with_no_key_is_not_taken_for_a_repeat_after_the_clock_has_gone_back` shows it.
