# Bug 1650: a backup that entered a later era dropped blocks with no copy

**Mended.** A separate test of recovery found it.

**How it showed.** A restart began era 1, backups were taken, and an addition began era 2. Only the backups were left. They deleted their logs as they entered era 2, so `recover` showed no backup's true height.
`recover revert 2 --to 0` then passed, where `--to 1` was right. Payments that every backup held were written off, and their tokens paid again.

Disk images that had opened, and had ordered more blocks than came before a replacement, were cut at the handover's height. A restart then opened that ledger under a roster which it had never seated.

**The cause.** A folder that entered an era assumed that others had its blocks, and that its block at the handover's height was the handover's.

## The fix

One function, in `era/old_log.rs`, decides what becomes of the log. It deletes a block only if a checkpoint in the folder has it, or the ledger itself has voided it. The latter takes the run file's word that the guardian was open in the era that ends, since a folder that has lost `state/` has a later era's blocks in that place.

- A log that no engine of the new size can read is renamed into the quarantine.
- So is a log that has another block at the handover's height, or has pruned it. Its ledger then does not reach the new era, `seal` refuses, and `revert` is the way on. A checkpoint of that block is set aside too.
- The folder saves the era and the height of what it has set aside, before it touches the log, and its inventory has them. `revert` refuses to go back behind that era. After a reversion to it, `restart` refuses a shorter ledger.

The inventory's `answered_height` could not carry that: a run file may name a block that no disk has, and must not stop a reversion.

We first cut a log of another history one block before the handover, after a copy. But the next start could replace that copy by a longer one, which has the cut in it.

## What it costs

A guardian that takes part in a handover does as before. One that was away or behind reads its log once more, and may raise the alert `FilesMovedAside`.
The file `state/era` and the inventory have a new last field, which takes no bytes until something has been set aside. `recover` of release 0.5 cannot read such an inventory.

Blocks are put back by hand, as [the guide](../../docs/recovering.md#backups-of-an-earlier-era) says. The tests do that for logs. A run with short epochs did it for checkpoints and segments too.

## The tests

- wallet: `a_reversion_is_refused_for_backups_of_a_later_era_although_a_guardian_was_added_since`
- wallet: `a_ledger_with_another_block_than_the_handovers_is_set_aside_and_restarts_only_its_own_roster`
- guardian: `only_blocks_that_a_checkpoint_has_or_the_ledger_has_voided_are_deleted`
