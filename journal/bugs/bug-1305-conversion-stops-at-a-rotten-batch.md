# Bug 1305: `recover convert` cannot accept the loss of a rotten batch

**Open.** [A separate review](../closing-review.md) found it by reading. It concerns only folders of version 0, and changes none of them.

**How it shows.** Five of seven folders are left, and two of those had stopped early. A bit is flipped in a batch of a third, in any block but the last. The command advises `--accept-loss`, and with that says "too few folders hold block 47, although later ones are final: add more".

**The cause.** A block counts if f+1 folders hold it whole. `agreed_blocks` refuses a gap before blocks that count, whatever the option. It neither ends the history at the gap, nor takes the batch from the two sound copies.

**The way round.** Add any other folder that holds that block.

**The test.** `test_a_conversion_that_accepts_a_loss_goes_past_a_rotten_batch` in `lab/blackbox/test_upgrade.py` is expected to fail.
