# One flipped bit in every ordering log closed the mint for good

**Mended.** No answer was wrong. [A separate review](../rollback-review.md) found it.

## The cause

A guardian moves its whole log aside for one bad frame, and fetches the blocks again. If all did so, the blocks since the last checkpoint were only in the quarantines, which nothing read.

## The options

| way | for | against |
|---|---|---|
| Keep the log up to the first bad frame | a few lines | All reach the latest first hole and stop there. It does not cure the bug. |
| Keep the log in place, with holes | no copy, no second fetch | A commit promises that its batches come earlier in the log, and a proposal that they are stored. Each such promise would need a check for holes, or a guardian votes on what it has lost. Refilled blocks would lie behind later ones. |
| Search for the flipped bit, and nothing else | cures one bit, also the same at all | not a lost sector |
| Refill the new log from the guardian's own copy | no network | a second way into the log, beside the fetcher |
| **Serve peers from the copies, and search for a flipped bit on demand** | The new log is filled only by the ordinary fetch, so no rule about votes changes. It keeps no state, so a power cut cannot hurt it. It also reopens a mint that is closed already, and takes a backup. | Blocks cross the network again, as they did before. |

## The fix

Blocks and batches are asked for by hash. A request that the replica cannot answer goes to `salvager.rs`, which reads every copy of a section in the quarantine, skips to the next good checksum after a hole,
and reads around sectors that give errors. Serving peers is enough, since all need the same blocks: what only one guardian's copy has, a peer fetches, commits and serves back.
The task begins only if the quarantine has a log, reads nothing until it is asked, and ends at the first fresh block.

A frame with one flipped bit is mended by trying each bit against its checksum, and a payload against its header's hash. BLAKE3 is a tree, so a try costs one chunk and about ten parents.
By arithmetic that is 15 s for the largest batch and 1 s for one of 80 KB. A payload is searched only when a peer asks for it and no local copy is whole, so a guardian that is damaged alone never pays that.

## The tests

ordering, `salvage::`: the same flip at all, in six places of a frame; 512 lost bytes at seven different places, with four joint power cuts during the repair.
recovery, `bit_flips::`, on real processes: the same at seven guardians, with lost sectors of 4 KiB, one of them a file's header; and the same sector lost at all, where the log names the file, and one backup reopens the mint.

Two tests asserted that the mint stays closed after one flip in every log. `with_every_log_rotten_nobody_comes_to_a_fresh_block` now loses half a section everywhere, with the same assertions, as
`if_every_log_has_lost_the_same_block_nobody_gets_past_it`. `a_flip_in_every_copy_of_the_ledger_is_named_and_the_files_are_kept` keeps its cases for segments, and its cases for the log must now serve.

## What is left

- If all have lost the same record and no backup has it, receipts are gone, and the mint stays closed. That is the rule that nothing up to the reserve's rows is given up.
- A copy whose 4 KiB header is beyond repair cannot be opened, so that guardian offers nothing of that one section.
- Reading around a sector that gives errors has no test.
- The same flipped bit in the same chunk of every guardian's segment took a backup, until [bug 400](bug-400-one-chunk-rotten-everywhere.md).
