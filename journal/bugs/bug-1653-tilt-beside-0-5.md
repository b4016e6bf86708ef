# Bug 1653: beside guardians of 0.5, a cheating dealer could stop new notes

**Partly mended.** [A separate review](../review-of-the-tilt-and-the-limits.md) of the fix of [bug 1243](bug-1243-cheat-that-deals-last.md) found it, by reading.

**How it showed.** Three upgraded guardians and two cheats could activate a tilted keyset, whose shares two honest guardians of 0.5 cannot open. The cheats could then block signing and repair, until those two upgraded. A resharing could stall too.

**The cause.** Nothing kept operators from ordering new keys in the middle of an upgrade.

**The fix.** `amend propose` and `amend approve` ask every guardian before they approve a rotation, a fee or a change of guardians. They refuse if one that stays runs 0.5.
A tilt needs t votes, so f+1 honest guardians have upgraded. The cheats and the honest operators of 0.5 are then at most 2f, and cannot order it by themselves.

A cheat could pose as 0.5, and block even its accomplice's replacement. So `--without NAME` counts a guardian among the faulty, as does its silence.

**Why the guardians do not decide.** In one history f honest guardians run 0.5, and f cheats cancel a share and vote for the tilt. In the other all honest guardians have upgraded, and f cheats cancel a share and then act as 0.5 does.
With today's messages, the other honest guardians see the same in both. They must not tilt in the first, and bug 1243 is back unless they do in the second. Tilting only from the next version of their protocol would tell the two apart, but would end the rolling upgrade from 0.5.

**What it costs.** An approval waits up to 3 s for a guardian that does not answer.

**What is left.** The commands cannot stop a rotation that was ordered under 0.5, and whose keys are still not announced when the upgrade begins. That takes seconds unless a dealer cheats. Approvals also stand in the ledger, so cheats can add the last ones during the upgrade to those that were given before it.
The commands cannot see which release a newcomer runs, and pass in silence over a guardian that does not answer. No test shows these.

**The test.** wallet: `no_operator_approves_new_keys_beside_a_guardian_of_0_5_unless_it_is_left_out`.
