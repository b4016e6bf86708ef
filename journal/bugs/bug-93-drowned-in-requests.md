# Bug 93: a returning guardian drowned in its own repeated requests

**Mended.** Found by a tester, in a separate review of the guardians under faults.

## How it showed

A guardian on a link of 10 Mbit/s, of which it used 1.1, was killed and missed 15 MB. That is 12 s of its link. After 150 s it had received
189 MB and was still falling behind. At 20 Mbit/s it was live in 11 s. No cheat took part, and no answer was wrong.

## The cause

A request went to the next peer after each timeout of 250 ms, although its answer was only queued on our own link. The first peer still
sent it, and nothing counted that. The copies made the next answers late, which brought more copies.

## The fix

`ordering/src/replica/congestion.rs` remembers what each peer really owes, and how long it took to answer.

- When all but f peers answer late, the link is ours. Every request, also a first one, then waits twice that lateness longer. Cheats cannot bring this about by their own answers.
- A peer with an overdue request for something final is asked for no more such. If it stays silent it gets single probes, at doubling intervals, and any answer ends that.
- A peer whose answer was both late and needless may owe only one such request, and one more with each other answer.

Back-off alone was not enough. A first attempt with no bound on what a peer owes did not catch up on batches of 1 MiB, or with half the link taken by pushes.
The second counted the probes' interval in timeouts. Those grow in a stall, and seed 7 of `storms.rs` then waited minutes for the guardian that it needed.

## The tests

`ordering/src/tests/narrows.rs`, in simulated time. The first three tests fail without the fix. The last two guard what it must not break.

| case | the gap, in time of the link | before | now |
|---|---|---|---|
| batches of 40 KiB | 13 s | not in 27 s | 20 s |
| batches of 1 MiB (the same test) | 20 s | not run | 88 s |
| pushes take 72% of the link | 24 s of what they leave | not in 48 s | 42 s |
| two silent cheats, and a tenth of the answers lost | 13 s | not in 40 s | 15 s |
| a quick link, and two cheats that are silent or repeat an answer | | 0.91 s, 0.98 s | the same |
| after all answers were lost for 20 s | | 0.5 s | 2 s |

On real processes, the tester's case is live after 21 s and 24 MB. A run just before the last change took 33 s and 40 MB.
At 3 Mbit/s, a gap of 7.7 MB took 60 s (one run).

## What it cost

No format changed. Copies are bounded but not gone: until all but f peers have answered, nothing tells a full link from silent cheats.

After a long loss of all answers, the next request may be 4 s away, not one timeout. While honest answers come late, and for 2 s after, what a cheat keeps back
waits as much longer as all else. If answers are lost just after very late ones, that can last for 32 s. A peer's window stays small until it has answered again.
We did not measure the peak rate again.

A tester, in a separate review of this fix, could not break it, and found one more cost. If a round trip takes longer than the timeout, blocks are fetched at about half the old rate: 80 a second at 0.4 s, and 20 at 1.2 s,
where a busy mint made 31. The guardian went live in every run, after 10 to 20 s at 1.2 s, where it had taken 9 to 10. A long, heavy load at that distance was not tried.
Nor does the fix help a live guardian in a burst: at 5 Mbit/s it received 35 MB for 6, as before.
