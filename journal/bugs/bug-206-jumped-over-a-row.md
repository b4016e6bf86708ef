# Bug 206: a guardian cannot check a row whose block it has jumped over

**Mended:** see [no folder vouches for itself](../no-folder-vouches-for-itself.md). What follows is from before that.

**Open until a gap has been filled. Found** when [the gate](../the-gate.md#a-row-whose-block-is-pruned) was designed. A test has since shown it on real processes.

**How it showed.** The mint had forked, and the reserve had rows of the shorter history only. t guardians of the longer one had each jumped by checkpoint over the height of every row. They rebooted, and opened.

**The cause.** A checkpoint names no earlier block, so `lineage/` has a gap there, and a row in a gap passed.

**The attempt,** kept as [a patch](../patches/bug-206-peers-vouch.patch). The rows open nobody while one is in a gap, unless it is below the guardian's own row. The guardian asks its peers which of those blocks their ledgers contain (`lifecycle/gaps.rs`).
An answer counts if it also has a later block of the asker's, and f+1 fill the gap. The t guardians that certified the checkpoint have applied its blocks, so a power cut still heals with f away, unless disks were replaced since.
It uses the pace and the channel of the inquiries.

| option | why not |
|---|---|
| Every row in a gap holds the gate | A dead guardian's row would close every cold start, once most disks have been replaced. |
| Only the highest row must be outside a gap | A cheat puts a row of the longer history. |
| Checkpoints certify a hash of the lineage, and a jump fetches it | It changes what guardians sign, costs 20 bytes for each block ever made, and fills no gap that all have already. |

**Why it lost.** Such a start waits a quarter second for the answers. Peers of `c2d3a44` give none, so beside those it needs a fresh block or its run file.
If more than f disks are replaced within one outage of the reserve, and the power then fails before any row is stored, t guardians may be too few: f+1 must run that were not replaced.
With fewer left the mint stays closed. A separate test [showed that](bug-620-vouching-closed-the-mint.md) with never more than one guardian away.
This bug takes a fork, and so more than f faults. The cure was worse, and was undone.

**Gaps are now filled** (`lifecycle/gaps.rs`). A live guardian searches its lineage from the top, and asks its peers for each page of 512 blocks that has a gap. A peer answers if its ledger contains the asker's last block. Each digest that f+1 agree on is saved.
Nothing waits for that, and a row in a gap still passes. Within f every saved digest is true, so it closes no gate. A page that cannot be read or written is skipped: a bad sector among old entries would otherwise stop every run.

It costs one question and one answer of 9 kB a second for each peer, and an fsync for each page. That timer is new: at the pace of the news it would exceed the quota of `c2d3a44`, which ignores these messages.
By those limits, a guardian fills at most 512 blocks a second, and after each start reads its whole lineage at 80 kB a second. A replaced disk comes to hold 20 bytes for every block ever made, as the others do.

**What remains.** A gap that is not filled yet, or that fewer than f+1 upgraded peers can fill, or fill promptly. It is tried again after the next start or jump. Checkpoints that certify the lineage are left to try.

**A signed restart is mended.** It passed such rows too, since emptied folders jump to a survivor's checkpoint. An inventory now lists the frozen rows that its guardian cannot check.
`recover restart` wants each found by a guardian that ends at the same block. Otherwise it asks for `--accept-risk`. If such a guardian disputes the rows, it names that one for `--without`: a separate review found that a cheat could otherwise force `--accept-loss`.
One guardian's word is enough, so a cheat, or one that runs `c2d3a44`, can hide the risk. With f+1, a plain restart would need the option once a few disks had been replaced. `recover` of `c2d3a44` cannot read an inventory with such a list.
federation: `a_restart_objects_to_a_row_of_another_history_that_the_ledgers_have_jumped_over`. guardian: `a_row_that_was_jumped_over_takes_the_word_of_a_guardian_with_the_same_ledger`.

**The tests** of the filling. federation: `the_rows_of_one_history_hold_back_guardians_that_have_jumped_over_them_in_another`, which now waits for it. guardian: `a_gap_is_filled_only_by_more_than_f_peers_of_the_same_history`.

**Expected to fail.** federation: `the_rows_of_one_history_hold_back_guardians_that_have_not_yet_filled_their_gaps`. guardian: `a_row_of_another_history_holds_back_a_ledger_that_has_jumped_over_it`, `one_cheat_cannot_hide_a_row_that_was_jumped_over`.
