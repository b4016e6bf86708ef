# Bug 1742: a gateway that has missed a change of guardians can reject a true deposit

**Open.** A separate test of changing a running mint found it. It costs only time.

**How it shows.** A gateway has seen a bad request in the last ten minutes, and so checks requests itself. If it has also missed a change of the roster, it answers a deposit that the new roster has attested with error 113, as for bad input.

**The cause.** It checks the attestation against the roster that it knows, and does not ask for amendments first, as it does for an unknown keyset.

**What could mend it.** To ask first, and to give error 302 if too few guardians answer. That has not been tried.

**The test** is `test_a_gateway_that_has_missed_a_new_guardian_calls_no_true_deposit_bad`, in `lab/blackbox/test_open_roster.py`. It is expected to fail.
