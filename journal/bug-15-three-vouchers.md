# Bug 15: three vouchers could empty the reserve with one blank request

**Partly mended.**

## How it showed

Three guardians of seven vouched for a request with no signatures and wrong sums. The honest ones ordered it, the reserve paid, and nobody was named. That is one cheat more than is tolerated.

## The cause

A guardian takes the word of f+1 that a batch is valid, and that word covered everything.

## The fix

It now covers only the cryptography. Every guardian checks the limits, the sums and the keysets of all that it orders or replays, names the author of a batch
that fails, and pays out no more of a keyset than was issued. See [lost history](lost-history.md#every-other-way-to-stop-at-each-start).

## The test

`a_request_that_makes_money_cannot_be_vouched_for` and `whatever_is_vouched_for_has_an_outcome_that_never_changes` in `ledger/tests/rules.rs`.
`a_redemption_of_blank_notes_cannot_be_vouched_for` shows what is left, and is expected to fail.

## What it cost

0.2 µs for a request.

## What is left

Three cheats can still have forged notes accepted if the sums are right, and nobody is named. No fix can keep three from stealing. Two quorums of five among
seven share just three guardians, so those three can show each half of the honest four another order, and spend a note in both. The documents say that custody is 3 of 7.

What could be had is evidence, since such a fork leaves double votes. It would take every guardian verifying every request, which is the design from before
[sharing the work](sharing-the-work.md). Verifying only redemptions would not do, since forged notes can first be reissued. We did not go back to it.
