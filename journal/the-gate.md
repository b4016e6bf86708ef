# The gate: every start needs a witness from outside the data folder

This mends [bug 8](bugs/bug-08-all-from-backups.md) and bug 117.

## The problem

Four guardians and their gateway were put back from a backup. One token then paid two members, and `audit` said "fully backed".
A start failed open: it waited a second for the reserve, and restored guardians passed each other's probes.
With all disks lost, `setup first-folder --never-opened` was believed at a mint that had run, and a deposit was credited twice.

## The rules, and those that lost

An exhaustive model in `lab/models` chose the rules before any code was written. [The architecture](../docs/architecture.md#the-freshness-check) has them.
Each variant below looked right, and the model broke it. The tests in `federation/gate.rs` tell these stories to real processes.

| variant | how it fails |
|---|---|
| W01, a guardian checks only its own row | Only another's row has the block. |
| W02, rows are bare heights | One cheat claims a great height, and nobody opens. |
| W03, enough open peers are a witness | They may have missed the block. |
| W04, the witness replaces the probe | That is weaker than before. |
| W05, W06: the run file is written late, or while waiting | Backups pass on it, or vouch for themselves. |
| W07, first folders or upgrades skip the gate | So do their backups. |
| W08, no nonce (tested in the reserve's `rows.rs`) | An old answer is replayed. |
| W09, heights for hashes | After a fork, the other history passes. |
| W10, waiting guardians fetch nothing | After a power cut, only the guardian that was furthest opens. |
| W11, waiting guardians sign milestones | A stand-in makes the true folder look old. |

## A row whose block is pruned

The model has no pruning. A dead guardian's row stays for ever, and a reserve that comes back from a backup has only old rows. We weighed these on paper:

| option | why not |
|---|---|
| Pass any row below the oldest block | W09. |
| Wait for it | One dead guardian closes every cold start. |
| Newer rows vouch for older ones, f+1 times | A cheat writes a valid old certificate after all have pruned its block. Nobody can vouch, and nobody opens. |
| The row names a request, which the ledger keeps for ever | No certificate covers that name: W02. |
| A hash accumulator in the checkpoint | Replaying a released log must give the same checkpoints, and its proofs need the old digests anyway. |
| **Keep 20 bytes for each block** | Chosen. A request costs the ledger 191 bytes, so it adds a tenth if each block has one request, and at most 21 GB a year at 33 blocks a second. |

A guardian that jumped to a checkpoint has no entries for the blocks between, and passes their rows. The quorum as a whole still checks, since t guardians applied each certified epoch.
That fails only if, after a fork, t guardians have all jumped over the row's height. That is [bug 206](bugs/bug-206-jumped-over-a-row.md).

**Wrong guess:** we first fsynced the entries before each checkpoint was signed. A cheat can end an epoch with every block, and the store goes out of its way to spend no fsync on an epoch that changed nothing.
In the simulator's `unsigned` seed 6, the guardian with a slow disk ended 240 blocks behind, and members were not served. The entries are now saved when a checkpoint is kept, which a slow disk skips.

## Where the code differs from the model

- **Rows that have been heard overrule a run file.** In the model a run file that the ledger contains opens the gate by itself. But such a file can be stale: the guardian ran by hand as another user, or moved to another machine and back.
  We found this by accident. Restored guardians with restored run files opened, took the row's certificate as their floor, and stalled with a false message. Waiting longer cannot fork anything, and a valid row can always be fetched within f.
- **Only blocks that change the ledger are witnessed, and only by a guardian that may answer.** Every start orders an empty batch. If those got rows, backups that opened inside the window and were halted by a gateway's receipt
  would leave rows of their own history, and the true folders could never pass again. So a row is the oldest certificate that covers the last change.
- **Not every commit has a certificate of its own.** A block may become final only through a descendant, whose certificate is then logged in front of it.
  We first logged every certificate that way, with a second copy of its block. That broke the bound in `pruning_bounds_the_disk`, so a block with its own certificate is now one record.

## A mint that never opened

"No rows" cannot mean "never opened", since an upgraded mint has none. "No deposits" cannot either, or one eager member would keep a new mint closed.
So the reserve keeps a flag. It is set by the first row, by a guardian's look-up of a deposit, and by the migration for any mint that has had one. An empty ledger passes only while it is clear.

## The run file's place

`/run` needs root or a changed unit, and `$XDG_RUNTIME_DIR` differs between a shell and a service. Two places mean that one file goes stale. `/dev/shm/harbormint-UID` is the same for both.
The folder must be on a tmpfs, owned by the user, and outside the data folder. Tests and benchmarks get a fresh one, since they reuse keys.
`dev` had that too at first. But it kills its processes when it stops, which can be before the last row, so it now keeps its run files until a reboot.

## How it was checked

- We planted W01, W02, W05, W06, W07, W09 and W11 in the program, one at a time. Each failed its story.
- The simulator passed 100 fresh seeds of `backups`, which rolls back f+1 to n disks under load, and 400 mixed ones.
- A mint made by `977a911` opened through the gate. Its backups from before the upgrade then waited, the true folders reopened it, and `977a911` refused those untouched.
- The story of W09 failed once in four runs. It forks the mint on purpose, and its one client sometimes heard both histories at the same position, and rightly convicted a guardian. Each history now has its own client.

## Tests that changed

The tests of the receipt check and of last copies need a fork, which the gate now prevents. They take the witnesses back too, and assert what they did before.
