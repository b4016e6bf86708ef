# Bug 206: a guardian cannot check a row whose block it has jumped over

**Open.** It was found when [the gate](the-gate.md#a-row-whose-block-is-pruned) was designed, and has not been shown on real processes.

**How it shows.** The mint has forked, and the reserve has rows of the shorter history only. t guardians of the longer one have each jumped by checkpoint over the height of every row. They reboot, and open.

**The cause.** A checkpoint names no earlier block, so `lineage/` has a gap there, and a row in a gap passes.

It takes a fork first, which since [bug 201](bug-201-paid-twice-in-the-window.md) takes [disk images](bug-203-images-without-rows.md) or a wrong confirmation. Any receipt of the other history [halts the mint](bug-202-late-receipt.md) when it is shown.

These were weighed on paper, and none was built:

| option | what it would take |
|---|---|
| A row in a gap holds the gate | A dead guardian's row would close every cold start, once more than f have been refilled. |
| Only the highest row must be outside a gap | So would a reserve from an old backup. |
| Checkpoints certify a hash of the lineage, and a jump fetches it | It is the cure. It changes what guardians sign, so it needs an agreed upgrade, and it fills no gap that all have already. |

**The test.** guardian: `a_row_of_another_history_holds_back_a_ledger_that_has_jumped_over_it` is expected to fail.
