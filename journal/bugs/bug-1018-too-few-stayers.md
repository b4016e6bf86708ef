# Bug 1018: after a restart had lost a replacement, clients needed every guardian who stayed

**Mended for a client that has the handover. Open for one that lacks it.** A separate test of the fixes for changed rosters found it. Release 0.5 has it too.

With one of the three who stayed dead, the mint was open, but a gateway or wallet that had followed the lost links could not pay until that guardian was back or replaced. After three lost replacements of four, they never could.

## The cause

`witnesses_min` asks for all guardians that the two rosters share, up to 2f+1, and for more than f, since former guardians could pose as the mint.

## The fix

Former guardians cannot get a restart countersigned by the reserve that the client's own links name. A client [that has its handovers](bug-1450-answers-of-those-who-stayed.md) can also rule out an older restart.
For such a restart, the fresh word of t of the restarted roster is enough.

The first run of the test showed a second cause. A gateway asked only its own roster, of whom nobody was left. Once each of those has failed in turn, it now asks the former guardians too.
A wallet with `--direct` does not, and needs a gateway or one guardian of its roster that answers.

The old rule stays for a restart with a new reserve, which is [a limit](bug-1002-lost-seating-strands-clients.md).

## What is left

The old rule also stays for a client that lacks a handover: one that has its links from release 0.5, or whose gateway runs 0.5. A mint update [carries the handovers](bug-1017-earlier-restart.md) now. It still needs every guardian who stayed.
[A separate review](../review-of-the-door-and-six-limits.md) saw that the expected failure for this case had been deleted, though it would still fail. It is back.

## What it costs

The keeper, with t former guardians, can now lead a client back to their roster. They could [fork the mint](../pledges.md) already.

## The tests

`a_gateway_and_a_wallet_drop_three_lost_replacements_while_the_one_who_stayed_is_dead`, and "a restart that its reserve has countersigned leads a wallet back" in `web/test/replacements.test.ts`.
`a_client_waits_for_a_slow_guardian_whose_word_it_needs` ends with both kinds of client, and is expected to fail for the one without the handover.
