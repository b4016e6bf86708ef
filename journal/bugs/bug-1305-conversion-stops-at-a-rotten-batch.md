# Bug 1305: `recover convert` could not accept the loss of a rotten batch

**Mended.** [A separate review](../closing-review.md) found it by reading. It concerns only folders of version 0, and changes none of them.

**How it showed.** Five of seven folders were left, and two of those had stopped early. A bit was flipped in a batch of a third, in any block but the last. The command advised `--accept-loss`, and with that said "too few folders hold block 47, although later ones are final: add more".

**The cause.** A block counted only if f+1 folders held it whole, and a gap before blocks that count was refused whatever the option.

**The fix.** A batch's header names its payload by hash. So f+1 folders must still agree on each block and its headers, but one sound payload in any folder serves them all, and nothing is lost.
If the damage is in a header or a commit, `--accept-loss` now ends the history at the gap. The advice says that all later blocks go with it.

**The tests.** `test_a_conversion_goes_past_a_rotten_batch_and_loses_nothing` in `lab/blackbox/test_upgrade.py`. convert: `an_accepted_loss_ends_the_history_at_a_gap`.
