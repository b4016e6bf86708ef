# Bug 35: a leader filled every guardian's memory

**Mended.**

## How it showed

The leader showed one guardian after another a block of its own with 8 MiB of junk, while the rest finalized its real proposal.
Each victim fetched the junk and kept it. Six guardians grew from 35 to 500 MB in 40 s. [Muting](../policing-peers.md) had only slowed
that to one such *lure* in 5 s for each victim. A lure that was valid went to the disk as well.

## The cause

What a vote waits for is fetched past a lane's limit, and was dropped only when a term ended. What we vote for is logged.

## The fix

- When a lane is full, all that was fetched on one guardian's word is dropped, unless an open question needs it or it can be ordered.
- In each term a guardian votes along only one chain of blocks, as an honest leader's are. After one vote in vain it logs no rival.

Both only withhold a vote or fetch again. What we have voted for, and what a quorum has, is kept as before.

## The tests

`a_leader_cannot_fill_a_guardians_memory_…` and `a_leader_cannot_fill_a_guardians_disk_…` in `ordering/src/tests/lures.rs`.
Without the fix, the first held every lure past the limit, and the second wrote all five.
On real processes, with the attack `stuff` for 60 s, no guardian grew by more than 10 MB. That is too few lures to reach the limit, so it shows little.

## What it cost

No format changed. A guardian that lacks a block between its last vote and a new proposal fetches that before it votes.

## What is left

One chain of lures can be 13 blocks long, as far as votes run ahead, and is kept until that many real blocks are ordered.
A cheat can lay another in its next term, and after each checkpoint.
A separate review looked, by reading, for an honest leader whom the rule of one chain refuses, and found none.
