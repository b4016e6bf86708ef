# Bug 16: rot in the last write, or in the vote journal, passes unnoticed

**Partly mended.** What is left is a disk that goes back to what a power cut could have left. An fsync of each note would notice that, and doubles what a vote waits for.

## How it showed

We flipped one bit in a vote for an open view, at a guardian whose votes no peer had heard. It started, and voted. The library takes a bad checksum for a torn write, and falls back on the
page's earlier one. Peers keep only the newest vote of each kind, so they could not have shown an older one either.

Rot in the log's last write was noticed after a kill. But the watermark was written just after the write was relied on, and not at all for what a start had fsynced.

## The fix

The vote journal has a watermark like the log's. After each fsync, and before the vote leaves, it notes the length of each section. A start that finds less in an open view
recovers. A loss in a decided view costs nothing, since the engine now always starts above the journal's last finalization.
The log's watermark is written before anything relies on the write, and at each start.

That left a power cut, which may take the notes, since they are not fsynced. We tried five ways:

| way | outcome |
|---|---|
| Fsync each note | It doubles what a vote waits for. 14 tests of timing failed, and members waited up to 6 s in them. |
| Fsync a copy of the write in another file, at the same time | A vote waits for the slower of two fsyncs. Tests that fill the window in 30 s failed. |
| A spare copy in the padding of the page, and an fsynced note for views too long for one | It mends a flipped bit. But a page that reads as zeros is just what a torn first write leaves, so its votes were lost unnoticed. |
| A spare in another page of the file, and stamps | It doubles the journal, and `pruning_bounds_the_disk` failed. Without stamps it would not notice a file that is all zeros. |
| **Two copies in one page of the disk, and stamps** | One write and one fsync for a vote, as before, and the same rule for views of any length. |

The library now has pages of 2,040 bytes. `mirror.rs` stores each twice, and ends each copy with a constant stamp. A start takes the copy that holds more.
That need not tell rot from a tear, so a joint power cut halts nobody.

A first copy is written with the stamp alone and fsynced, before the file grows past it. Later writes put the same bytes there, so no tear can take them.
A file that is longer and lacks the stamp has rotted. So has a page that was written twice and has no good checksum in either copy, since a tear spares the older one.
A separate review found two losses that no tear explains, and that still passed: rot in both copies of a page before one that was written twice, and a second write that only the second copy bore witness to. Both now count.
Each finding is fsynced in the watermark before the library cuts the page off. `stock.rs` stamps the files of the next two views while the present one runs.

## The tests

They are in `ordering/src/tests/rot.rs`, and the last two in `simplex/spare/tests.rs`.

| test | fails |
|---|---|
| `rot_in_any_open_vote_is_noticed_with_no_peers_help` | without the watermark |
| `no_open_vote_is_lost_to_rot_though_a_power_cut_took_the_watermark` | without the spare |
| `a_blank_page_of_votes_is_noticed_though_a_power_cut_took_the_watermark` | without the stamp. It was expected to fail, and is otherwise unchanged |
| `a_blank_page_of_votes_is_noticed_whenever_the_next_start_is_cut_short` | if the finding is not fsynced first |
| `rot_in_both_copies_of_an_earlier_write_is_noticed_though_a_power_cut_took_the_watermark` | without the rule of two checksums |
| `rot_in_both_copies_of_a_page_that_later_writes_have_left_behind_is_noticed` | if each page is judged by itself |
| `either_copy_shows_that_a_page_was_written_twice` | if only the first copy's checksums are counted |

`rot_in_a_long_view_is_mended_or_noticed_after_a_power_cut` has 31 guardians, whose views take two pages. `rot_in_a_view_that_is_decided_costs_no_vote`,
`rot_in_the_last_write_of_the_log_is_noticed` and `no_moment_of_a_joint_power_cut_passes_for_rot` are controls. So is `no_power_cut_or_kill_in_a_long_view_passes_for_rot_or_loses_an_entry`,
with 500 runs of 20 boots each. Another review found no tear that passes for rot in 3,000 such runs, with several entries to an fsync and some larger than the write buffer. In the review the probe's `power` group passed on a debug build, and a folder of version 1 was refused with a message and left as it was.

## What it cost

One small write, with no fsync, after each fsync of the journal, in a new file, `ordering-synced/766f746573`. One more fsync for each view, which no vote waits for, except in the first view of a term
and the first three after a start. A view of over 2,028 bytes waits for one more with each further page: by arithmetic those of federations above about 16, and not of seven.
More than f guardians with rot in open votes now halt the mint, where they used to vote on. A start reads the journal twice more and fsyncs the note. The journal's format has version 2.

## What is left

A vote is lost unnoticed only if a power cut takes its note, and then both copies of its page go back towards an earlier state with the stamp intact: the last write is spoilt in both,
or their checksums read as never written, or the file is shorter. A power cut during that write, or before it, leaves such bytes too. The vote has then never left, and the guardian
must vote, or a joint power cut would halt the mint. More copies would make this rarer, and never impossible. It is the [rollback that no peer heard](bug-04-missed-rollback.md), and such a guardian counts among the f.

Each view has a file of its own, so each open view has a last write, and the vote need not be that of the highest view. In one run, view 77 ended with a certification and a vote to finalize, while views 78 and 79 were not yet certified and
held only what does not wait for that write. `with_no_watermark_rot_in_both_copies_passes_for_a_tear_only_in_the_last_write_of_a_page` asserts the default, and `no_open_vote_is_lost_to_rot_in_both_copies_after_a_power_cut` is expected to fail. If a later view is certified too, that would show the earlier write to have been finished. A start does not use this, and no test has tried it.

After a power cut, rot in the log's last writes may still pass for a tear. They are then cut off and fetched again, as they would be if it were noticed, but no copy is kept.
No vote is in the log, and [no answer rests on it](../rollbacks.md).
