# Bug 1451: backups from before the present era could not restart the mint

**Mended.** It was the rest of [bug 1247](bug-1247-only-backups-cannot-restart.md), and was found while that was mended. All money stayed locked in, and no answer was wrong.

**How it showed.** Only backups were left, and a signed restart or a change of guardians had come after all of them. The reserve was sound, and moved them to its era. `recover seal` failed with "no ledger reaches block N, at which this era began".

**The cause.** No restart went back behind an earlier one. Guardians find a block's era and roster by its height, and an old ledger has no shares for a newcomer.

## The fix

The eras have a new step, the *reversion*, which t present operators sign with `recover revert`, and the reserve countersigns. It leaves the mint sealed, with the roster of an earlier era.
The backups are then simply folders of a sealed era: they catch up with each other, and that era's operators sign a restart, which must accept a loss.

No step is deleted. `Eras::standing` lists the restarts and handovers that no reversion has given up, and all that goes by height or roster reads that. Numbers and positions go on counting through the others, so nothing that was signed in a lost era can pass for the new one's, or convict its signer.
Clients drop a seating whose handover no longer stands, as they drop one that the eras lack.

It needs a command of its own, since it gives up receipts and hands the mint to other operators, and only they know the era of their backups.

## What lost

| way | why not |
|---|---|
| Let a restart that accepts a loss have any height. | It leaves the newer roster over a ledger with the older one's shares. And backups of different ages could not catch up with each other, since their blocks are final in another era. |
| Let a seal name the earlier era. | The reserve has countersigned that very motion before, so anybody could replay it. |
| Keep the earlier era's name after the reversion. | Its first restart could be replayed as the next step. |

## What it costs

- Eras with a reversion can be read only by this release, so the reserve, guardians, workers and gateways need it first.
- It cannot be undone, and cannot check that t of the earlier operators still have their keys.
- A folder that enters an era of another size deletes its log. So the guide has operators start copies, and fresh ones after the reversion.

## The tests

`backups_from_before_a_signed_restart_reopen_the_mint` and `backups_from_before_an_addition_and_a_replacement_reopen_the_mint` run real processes.
`a_reversion_gives_up_the_later_eras_and_uses_no_number_or_position_again` has the rules, and `web/test/replacements.test.ts` the web wallet's.
