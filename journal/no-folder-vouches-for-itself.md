# No folder vouches for itself

**The problem.** Bugs 203, 205, 206, 207, 432, 585, 661 and 875 were one: when its witnesses were silent, a data folder vouched for itself.
t−1 peers that had gone back with it opened the gate, any row replaced any other, a ledger that had jumped could not tell whether it held a block, and a halt could end on a fork.
Each had been narrowed by a mechanism of its own, and the deciding code was spread over five modules, of which the model had a copy.

**The decision.** Wait instead. [The `recovery` crate](../crates/recovery/src/lib.rs) has the rules and no I/O. Guardians, the simulator and the models run that code.
The lineage and its gaps, the `Lineage` message, anchored and unchecked rows, folders without anchors that opened by themselves, and the end of a halt are deleted.

## The options

Each name is a case of `lab/models`. H holds, and W and L have a counterexample.

| option | result |
|---|---|
| A roll call of f+1 open guardians, or of all n | Taken. One true disk is enough (H02, H03), and service returns (H12 to H14). |
| Any t−1 peers, as before; all but one; f open ones; f+1 of any kind | Images open over a true disk (W01 to W04). |
| No roll call unless f+1 are open | Safe even for images of all (H10), and rows could go. But every joint reboot would need operators. Refused. |
| The row goes with the vote to finalize | Taken (H04, H05). It overlaps the last hop of consensus, where it used to follow it. |
| With the vote to notarize, a hop earlier | Loses a receipt (W05). |
| The operator's word in the data folder | An image holds the word (W10). It goes into the run file. |
| A start on a run file takes its row unchecked | Snapshots open (W12). This was the first draft. |
| A lease, or a mark before serving without rows | An earlier image lacks the mark, and the reserve cannot tell a partition from a power cut. |
| Wallets show their receipts | The second payee holds none, and showing them links payments. |

## What building it added

- **Rows are pipelined HTTP calls, not frames of one stream.** Each names the stored row and all that are under way, so none waits for another and they may overtake. The reserve stores all that wait with one sync.
- **A vote can be for a block that never becomes final.** Its guardian could then never hold its own row. It may replace such a row if the view is over and at most f rows have a vote that its ledger lacks.
- **A roll call cannot find a vote that nobody heard.** So it opens the gate only if f peers are closed too, or no view has become final for 3 s. Otherwise a fresh block is on its way.
- **A signed restart needs no roll call** from a guardian whose run file saw the seal. Otherwise the guardian that the operators went on without would keep the new era closed.
- **A halt clears the votes in the run file.** They are of the lost branch, and would keep the right folder out.
- **A fresh block is dated by the first finalization that was heard after it, less the blocks between them in that term.** Dated by the newest view, two guardians that refilled slowly waited for views that needed their own votes. `workloads/slow_refill.toml` forces that. Without counting the blocks it still closed, on a loaded machine.
- **Rows from before the block keys** cannot be compared after a jump. They hold the roll call until t rows are in the keyed part.

## What went wrong

- Two optional fields at the end of an encoding were each left out while empty, so the second was read as the first.
- At first no folder that had come empty passed a roll call. In the simulator's seed 19, a guardian of a new mint was too slow for the first blocks, all crashed, and another lost its disk. The mint stayed closed. Such a folder now passes while its guardian has never had a row.
- At first each block's key went into the store at once, so every checkpoint wrote a new tail. A guardian with a slow disk then took 140 to 250 ms for an epoch, and missed the simulator's limit. Keys now go in 64 at a time.

## What cannot be done

In each case, two histories leave the same bits. A test asserts the default.

| one history | the other | default |
|---|---|---|
| A power cut | A receipt, and then every machine that knew of it goes back to an image (L01) | Open, and halt once the receipt is shown. |
| The reserve goes down | So it does, and f+1 machines are resumed with their memory (L04) | Such a machine counts as faulty. |
| A crash before a vote | A vote that only cheats heard, and then an image (L05) | It counts as faulty. |
| A power cut with the reserve away | Images of all, from before a row | Wait for the reserve, or for operators. |
| [An honest guardian, cut off through a lossy restart](bugs/bug-580-ended-era-escapes-proof.md) | A cheat that names the ended era | Silence. |

**The price.** If more than 2f reboot together and one stays silent, operators must give their word (L06). That used to heal unaided, so P32 is amended.

**What the models leave out.** Seven guardians are checked beyond f only without run files and words. A roll call is one step. There are no views, pruning or refusals.
Halts (F1 to F4) and block keys (K1 to K5) have models of their own. K5 is a limit: a run file can open a fork that began before the block keys.
