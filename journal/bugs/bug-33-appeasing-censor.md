# Bug 33: a leader censored everything for its whole term

**Mended.**

## How it showed

The leader showed each guardian once a block that claimed to order every lane to its end. From then on nobody complained, and it
could order nothing for 19 days. Since [peers are policed](../policing-peers.md), a victim mutes it for 5 s. So it only had to take its time.

## The cause

Complaints kept the furthest tips of any block that we had been asked about in the term.

## The fix

- Only the leader's latest proposal counts, and what is committed. A false block buys one view.
- Whatever is proposed, a batch that a quorum holds must be *committed* within eight timeouts (`simplex/backlog.rs`).

## The tests

`a_censor_loses_its_term_although_it_once_showed_a_block_that_orders_everything`: without the fix the cheat kept its term.
`a_censor_loses_its_term_although_it_keeps_showing_each_guardian_a_valid_block` passes without it too, since the victims mute
the cheat.
A separate review got past both the muting and the first rule, with a network that keeps from each victim what became of the view in which it was lured.
In `a_censor_that_nobody_mutes_loses_its_term_for_what_it_never_has_committed`, the cheat keeps its term if only the second rule is taken out.
On real processes, with `appease` for 37 s and then `censor`, a deposit failed after 90 s before, and takes 1.5 s now (one run each).

## What it cost

No format changed. A guardian whose own commits are stuck for 2 s now complains, and f cheats can make that cost an honest leader its term.

## What is left

A leader can still [hold one lane back](bug-71-leader-blamed-for-vouchers.md#what-it-cost) by over a second, or once by 2 s with such help from the network.
