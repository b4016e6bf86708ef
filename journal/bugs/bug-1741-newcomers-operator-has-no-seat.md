# Bug 1741: a later guardian's operator can be told that it has no seat

**Open.** A separate test of changing a running mint found it. No money is at risk.

**How it shows.** A guardian joins. Later the reserve and all guardians of that day move or leave, and their addresses are closed. Its operator's `amend` then says that the key has no seat, although its guardian serves at its old address.

**The cause.** A newcomer's key file has the amendments from before its own seating. So the command knows neither its own guardian's address, nor any other that still answers.

**What could mend it.** `amend` could take `--reserve-url`, as `recover` does, and try the reserve's earlier URLs too. It should say that it could not reach the mint. That has not been tried.

**The test** is `test_a_newcomers_operator_who_reaches_no_founder_is_not_told_it_has_no_seat`, in `lab/blackbox/test_open_roster.py`. It is expected to fail.
It stops the founders and the reserve where they would have moved, since either leaves the command with only closed addresses.
