# Bug 906: no block is ordered after a log was repaired

The probe's `flips_at_all_seven` found it on `644b9cc1`, with seed 508413. Two separate tests of `8c260d9b` then found the cause. No answer was wrong.

Guardians were killed under load, and a bit was flipped in their ordering logs. They set the files aside and fetched the final blocks, and then nothing more became final, also after a restart.
With seven damaged logs that came in about one round of nine. One damaged log was enough if two other guardians stayed off.

## The first cause

A guardian is killed after it has certified a block that is not yet final. Its log is then set aside, with that block's batches. Its journal of votes is sound, so the engine never asks about the block again.

New blocks build on that one. `Replica::judge` needs the batches of every ancestor above the head, but fetching asked only for the awaited block's own batches and its parent's header. So the guardian waited for batches that nobody asked for, and never voted to finalize.

The simulator missed it because it damages only segments. Ordering's own tests damaged logs, but always with a quorum of whole logs beside them, which finalized the block and so had it fetched.

### Its fix

`Replica::unjudged` lists the blocks that a verdict waits for. `judge` walks that list, and fetching treats each block on it as awaited, so the two cannot drift apart.
That also pins the ancestors and their batches against a cheat who crowds them out, which a first patch that only asked for them did not.

It costs one walk over the blocks that are not yet judged for each awaited block, which is usually one or two. No message or format changes.

### Its test

`a_needed_guardian_fetches_the_blocks_that_it_certified_before_its_log_rotted` holds back the votes to finalize, kills all, damages one log, and starts exactly a quorum. Without the fix nothing is ordered in 30 simulated seconds.

## The second cause

With that fix, the script that first showed the bug on seven damaged logs still stalled in each of four runs, in rounds 31 to 61, at a load average of about 150. A restart ended those stalls.
In both whose logs we kept, four or five guardians waited for the one block that their run files named, and all had stopped one block short of it. So no term ended, as in the probe's first report.

A guardian's journal of votes says that the newest block is final, and it begins to fetch that. The freshness check then hands ordering the highest certificate in the reserve's rows, which is one block older.
Ordering took any finalization of a block that it had for the newest, and dropped all final blocks that it still lacked. No engine runs while its guardian waits, so nobody told it again.

### Its fix

Only the engine's own finalizations, which come in order, drop the earlier ones. A certificate from outside drops nothing.

### Its test

`an_older_certificate_does_not_make_waiting_guardians_with_rotten_logs_forget_the_newest`. Without the fix all four stop at the older block. With both fixes the script passed six runs of 55 to 64 rounds.
