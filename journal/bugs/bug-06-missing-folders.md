# Bug 06: missing logs, and missing votes, go unnoticed

**Mended.** [An old disk that answered](../rollbacks.md) has the missing log, and the barrier that keeps any such guardian from answering.

## What that left

A missing `ordering-votes/` was noticed only because peers remember votes. With `ordering-peers/` gone too, all guardians took the empty journal for a new one, and
voted again from view 1.

## The fix

The first folder has an empty section in its vote journal, and so has one that has recovered. The engine prunes a section only when it has a later one.
So a journal with none is lost, and the guardian recovers.

## The test

ordering: `a_missing_vote_journal_is_noticed_though_nobody_remembers_a_vote`. Without the check they all vote.
The probe's `logs_lost_everywhere` and `state_lost_everywhere` pass.

## What it cost

A first folder that an earlier program made, and that never ran, counts as lost.
