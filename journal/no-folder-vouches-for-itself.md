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

## The rules as built, in release 0.5

Guardians that go back to backups together pass each other's probes. So every start also needs a witness that no backup carries back
([`freshness`](../crates/recovery/src/freshness/mod.rs)). No timeout opens the gate, and first folders and upgrades meet it too.

| witness | opens the gate when | covers |
|---|---|---|
| the *run file*, on a tmpfs | the folder is no copy, and has the last answered block and the last votes that the file names. An operator's word writes this file too | kills and upgrades, even of all at once |
| a fresh block | a block that was made after this start has become final without its vote, and twelve views more | any start while t others vote |
| a *roll call* | no block comes, the folder has its anchor and holds the reserve's [*rows*](../docs/reserve-api.md#rows), and its ledger has all that f+1 open guardians show, or all n | reboots and power cuts |

Without a fresh block, the run file and the rows must both be satisfied if both are at hand. A guardian that waits fetches, serves and applies final blocks,
answers probes and roll calls, and sends the batch that leads to a fresh block. It signs no vote, milestone, row or answer, so it cannot make a true folder look old.
An empty ledger passes only if the reserve says that the mint has never been open, and either the folder is the one that the ceremony made, or a roll call finds no ledger.

**Rows.** When a guardian votes to finalize a block that changes more than the pin, it sends the reserve that vote and its newest certificate
([`recording`](../crates/recovery/src/recording/mod.rs)). It answers from the block once the reserve has stored that vote, or else the block's certificate. No row waits for the one before.
If a call fails or takes half a second, it tries a new connection. Half a second later it goes on without the reserve, until a call is prompt again.

Each row names the rows that it may replace, and the reserve rejects any other. So a process that was resumed from a snapshot finds a row that it has not sent.
It names that row only if its folder holds it, and otherwise returns to the gate.
"Holds" goes by hash: the ledger [files a key for each block](../crates/ledger/src/books/block_keys.rs), so one look-up answers for a block that is long pruned, or was jumped over.
A row from before the keys began cannot be compared. It keeps a roll call from opening the gate until t rows have passed that point.

**Copies.** The rows can be stale, so they open no copy of a folder. Nor does a run file, which may be left over from before the guardian ran elsewhere.
A copy is known by its [*anchor*](../crates/anchor/src/lib.rs), an empty file whose inode and time of birth the folder records. The guardian replaces that when its gate opens,
before each answer that no row covers, and otherwise once a second while the ledger changes. So a backup that is written over the folder in place is a copy too.
An operator can [confirm](../docs/recovering.md#a-copied-folder) a copy. Once the reserve has shown a copy that its era is sealed, it is the original of the next era, and its inventory still says that it is a copy.

**Halts.** If history is lost [all the same](../docs/security.md#old-disks), a receipt that the ledger lacks *halts* the guardians
([`lost_history`](../crates/guardian/src/recovery_io/lost_history/mod.rs)). A halted guardian neither votes nor answers. Only another folder or a signed restart ends that.

### Eras

A [signed restart](../docs/recovering.md#a-signed-restart) ends an *era*, which is one run of the consensus engine. Operators leave their *approvals* on a [board](../docs/reserve-api.md#the-board) at the reserve.
It countersigns a *seal* or a *restart* that t of them approve. The list of those steps proves the era to anyone who has the federation file
([`era.rs`](../crates/protocol/src/era.rs)). Guardians get it from the reserve or from each other, and give it back to a reserve that has forgotten it.

A guardian's era never changes while it runs. It saves a new step in `state/`, and starts again within its process ([`era`](../crates/guardian/src/recovery_io/era/mod.rs)).

- **After a seal** it empties its run file, and its gate never opens. It fetches the highest final block that anyone shows, and signs an *inventory* of what it holds.
- **After a restart** its votes, and any blocks and checkpoints above the chosen block, go to the quarantine. A new engine builds on that block, and signs under the era's hash.
  Lanes, blocks, checkpoints and positions go on, so a guardian that is behind catches up as usual. One that heard of the seal from the very run of the reserve in which the restart was approved, and has not rebooted since, opens with no roll call.
- **After a handover,** which [seats a newcomer](../docs/amendments.md#how-a-guardian-is-replaced), the same happens with another roster. There is no seal, since the ledger itself has ended the era, and guardians approve it by themselves.
  One that was open before it keeps its run file, and so needs no roll call.
