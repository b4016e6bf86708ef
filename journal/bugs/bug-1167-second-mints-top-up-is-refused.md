# Bug 1167: the top-up that `recover adopt` prints for a second mint is refused

A separate test of the operator's tools found it on `8c260d9b`. Both mints' operators were given `--reference top-up-1`, and the second credit failed with error 609.

**Cause.** The number counts one mint's top-ups, and references belong to the whole reserve.

**Fix.** The reference also has the beginning of the mint's id.

**Test.** `an_adoption_needs_the_shortfall_paid_in_and_voids_the_certificates_of_lost_deposits` checks the reference. It has only one mint.
