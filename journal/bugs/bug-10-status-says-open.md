# Bug 10: `status` said that the mint was open while nothing was ordered

**Mended.**

## How it showed

With three guardians dead, muted or on hung disks, `/ready` was 200, and `status` said "The mint is open, and all 7 guardians are up".

## The cause

Both went by what guardians said of their phase, and not by progress.

## The fix

A guardian is ready while its own oldest batch gets ordered and final blocks get applied, and the mint is open while t say so. See [readiness](../readiness.md).

## The test

`nobody_is_ready_while_three_guardians_are_killed_or_frozen` and the others in `federation/readiness.rs` and `cheats/readiness.rs`. The probe's
`status_without_quorum` and `stalled_disks` break P41 on `4fccf01`, and keep it now.

With `judge.rs` made to go by the phase alone, cheats' `one_request_shows_everyone_that_connected_guardians_order_nothing` and
`blocks_that_are_not_applied_make_one_guardian_unready_and_three_halt_the_mint` fail.

## What it cost

A guardian with no batch of its own sends an empty one when a peer's has waited half a second. Reports among guardians gained a field.

## What is left

An idle mint shows no fault that only work would meet. Cheats that withhold their shares while a third guardian is down, which is beyond f, halt a mint that reads as open.
