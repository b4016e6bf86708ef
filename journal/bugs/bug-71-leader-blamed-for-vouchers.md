# Bug 71: once a batch took t vouchers, honest leaders lost their terms

**Mended.** The fix for [bug 15](bug-15-three-vouchers.md) caused it, and a separate review of that fix found it.

## How it showed

In simulation, with seven guardians and a light load. Terms lost in 10 s, and the slowest batch:

| | on the word of f+1 | of t | now |
|---|---|---|---|
| two cheats vouch to all but the first leader, 80 ms round trips | 0, 0.33 s | 1, 0.41 s | 0, 0.34 s |
| nobody cheats, 200 ms round trips | 0, 0.57 s | 4, 0.82 s | 0, 0.57 s |
| nobody cheats, 300 ms | 0, 0.89 s | 5, 1.22 s | 0, 0.84 s |

Nothing kept the cheats from doing that to each leader in turn.

## The cause

A leader's time runs from when a quorum has reported a batch. That quorum used to include f+1 honest guardians, which was all that the leader needed.
And its last members had taken the batch on trust, so it formed one trip after the leader could propose. With t, both margins were gone.

## The fix

A guardian holds a batch against the leader only once it has held it for 250 ms. By then an honest leader has had its own turn to check it.

With that alone, three terms were lost at 350 ms round trips. A leader [waits for its open proposals](bug-68-silent-voter.md), and the others did not allow for that.
They now do, but for no longer than one cheat's word could already excuse.

We did not have the leader verify every lane, or propose sooner. [Both cost speed](../sharing-the-work.md) when nobody cheats.

## The tests

`cheats_that_vouch_to_all_but_the_leader_cannot_unseat_it` and `a_leader_keeps_its_term_on_long_round_trips`, in `ordering/src/tests/vouching.rs`.
Both failed without the fix, and the second with only its first part. We did not try them on real processes.

## What it cost

A leader can hold batches back for longer, and keep its term. Another review measured that in simulation, over runs of 6 s at 80 ms round trips, where the slowest batch usually takes 0.25 s.
These are the worst of some 70 patterns of delay, and `ordering/src/tests/delays.rs` keeps a few:

| The slowest batch, if the leader holds back | without this fix | with it |
|---|---|---|
| one lane, in bursts | 1.08 s | 1.40 s |
| all lanes, in bursts | 0.71 s | 0.93 s |
| one lane, steadily | | 0.93 s |
| all lanes, steadily | | 0.45 s |

By reading, it found no way to make the wait endless. Open proposals excuse a quarter of a timeout at most, and a cheat cannot have an honest lane's batch dropped and held anew.

A third review read this fix with those for bugs 15, 16, 65 and 72, and found no halt and no way to starve a lane. It found [bug 80](bug-80-quitter-and-lost-packet.md), which is older.

Every test of censors and dawdlers passes with its limits unchanged. No format changed.

## What is left

From round trips of 400 ms on, terms are lost until the timeouts have grown, as they were on the word of f+1. At 450 ms that was five in 10 s, where it was one, and the slowest batch took 2 s either way.
