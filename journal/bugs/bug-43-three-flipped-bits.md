# Bug 43: three flipped bits, or a first start on empty folders, halt the mint for ever

**Mended.**

## How it showed

With one bit flipped in each of three logs, no receipt came. On empty folders, a new mint waited without a word.

## The cause

A damaged log cost the guardian its vote, though votes are in another journal. Recovering takes a quorum without it. An empty folder is taken for a lost disk, and there was no way to say otherwise.

## The fix

A damaged log is moved aside and fetched again, and the guardian votes on. That is sound because no guardian answers before [a block of this start](../rollbacks.md).
The standing mark says *refilling* until it has one, so that its peers' proof of a longer log is not taken for a rollback, also after another crash.
A *missing* log still costs the vote: folders do not vanish by rot, and putting the true one back must stay possible.

No guardian can tell a first start from seven lost disks, so that stays an operator's decision. The guardians now say what to do, and
`setup first-folder` did it, on the operator's word. That could credit a deposit twice, and [the gate](../the-gate.md#a-mint-that-never-opened) has replaced it.

## The tests

ordering: `three_rotten_logs_cost_no_vote_though_the_power_fails_before_they_are_refilled`, which fails without the fix, and `with_every_log_rotten_nobody_comes_to_a_fresh_block`.
recovery: `a_new_mint_on_empty_folders_waits_and_says_how_to_open_it`. The probe's `three_flipped_bits` failed before and passes now, and `first_start_empty` passes by that procedure.

## What it cost

A third kind of standing mark. A folder that is both old and rotten in its log is noticed only by its votes.

## What is left

The sound part of a damaged log is not used. If every copy of a block after the last checkpoint is in such a log, the mint halts, with the logs in the quarantine.

A power cut that tore the new mark still cost the vote: see [bug 73](bug-73-two-marks.md).

A separate review found no way to vote twice or answer early through either fix, by reading. It tried to have an empty guardian advise `first-folder` beside peers that were still loading their ledgers, and it began to fetch instead.
