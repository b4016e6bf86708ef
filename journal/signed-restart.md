# The signed restart

**The problem.** Some mints stayed closed for good although their ledger was whole. Three lost disks of seven left too few voters for anyone to recover.
The way back from a lost history could mark the true folders ([107](bugs/bug-107-bystanders.md)), and a halt could outlive its cause ([109](bugs/bug-109-a-halt-without-end.md)).
All three are states of votes and marks, not of the ledger. So the way out is to keep the ledger and void the votes.

## The model came first

The model of a start ended where a restart is signed. We moved it to `lab/models`, where its cases that hold reach exactly the prototype's numbers of states, such as 2,147,694 for G1 with seven guardians.
Then we added a second model, of four guardians, for what follows the signing. `cargo run --release -p harbormint-models E V L8` prints its stories.

| variant | what goes wrong |
|---|---|
| V1: t signatures make an era | Operators may sign again, so two rivals each get t. The guardians split, and the mint stays closed. |
| V2: t signatures seal an era | A cheat keeps the approvals of an attempt that was called off, and closes the mint later. |
| V3: each operator seals its own guardian | One operator takes a guardian out for good, and three close the mint. |
| V4: a seal keeps the run file | A backup opens on it, and the old era finalizes after the restart is signed. |
| V5: the run file names no era | The new era's file opens a backup of the old. |
| V6: voided rows pass for none | A backup opens on the reserve's empty list. |
| V7: sign the highest finalization that anyone shows | A cheat shows one and keeps its blocks. Nobody can begin the new era. |
| V8: an operator signs once in an era | A longer ledger turns up between two signatures, and neither restart gets t. |
| V9: a run file of a later era counts as none | The guardians and the reserve go back to before the restart, and the old era opens. |
| VA: a seal empties any run file | A backup that learns only of the seal forgets that it has answered in the next era. |

V3 and V7 were the rules as we first had them. So two rules changed:

- **t approvals freeze the rows, and only then does any guardian seal.** Before, t seals froze the rows. R1 and R2 hold in this order too, for four guardians and for seven with two cheats. R3 and R4 keep the old order.
- **An operator signs only its own sealed guardian's last block.** t signatures are then t reports, and need no certificate. Sealed guardians first fetch the highest certificate that a row or a peer shows.

**Two wrong guesses.** We expected V1 to fork the ledger. It does not, because the gate compares eras with the reserve: it only closes the mint.
And V4 passed at first, since we had forbidden the old era to finalize only after its successor had. The property now begins at the signing.

**One that we built.** Our first code had V9 and VA, and a separate review made one token pay twice with it, on machines that had not rebooted.
The model had shown that story, as L8, and we had taken it for a limit. It is one only after a reboot, which E5 now checks.

## Options

None of the losers was built, so there are no numbers for them.

| question | chosen | rejected, and why |
|---|---|---|
| What carries the state over? | The chain of blocks goes on, and only votes get a new namespace. A guardian that is behind catches up by the usual code. | A checkpoint at the chosen block. Operators who sign twice would sign two headings for one epoch, which convicts them. |
| How does the engine change? | The guardian saves the step, drops both runtimes, and starts again in its process. A crash during a handover is an ordinary start. | Swapping it under a running guardian, whose every task holds a handle to it. And `exec`, which cannot read a passphrase from standard input a second time. |
| Where do signatures meet? | On a board at the reserve, which a restart needs anyway. | Files that operators send each other. They cannot be withdrawn. |
| What of the old era's checkpoints above the chosen block? | Each era numbers its epochs from a multiple of 10¹², so a void one is known by its heading. | The era in the signed heading. Every proof and audit would need the list of eras. |
| What of a lost receipt? | It halts the new era, until operators restart with `--accept-loss`. Positions then leap by 10¹², and receipts below that are ignored. | Always leaping, which hides a loss from the operators. And forgiving only known receipts, which lets a member halt the mint once for each that it holds. |

Neither ledger entry 7 nor section 2 of the trailer was needed. Replacing a guardian can use the same handover: one more kind of step in `Eras`, after which the guardian starts again with another roster and network.

## What we found on the way

- Jobs that wait for a core hold the guardian, which held their queue. That cycle would have kept the data folder locked after a handover under load. The workers now own the queue.
- A sealed guardian may fetch blocks above the one that is then chosen, and so may all of them. So the log gets a `Rewind` record and is not thrown away, and a sealed guardian prunes nothing.
- A seal empties the run file, which may be the only witness of a loss. The guardian saves that height first, and `recover` asks for `--accept-loss` if the ledger is short of it.
- The command first signed as soon as t guardians had sealed. A survivor that was just starting again could then be passed over unasked. Now the operator must name each guardian that does not answer.
- In a first sweep of 120 seeds, all 178 restarts ended well. But 19 seeds made none, since a harmed disk came first. Disks are now harmed only after the first restart.
- A separate review accepted a loss, and then adopted the lost history's reserve. Its payout of 500 passed for 400 that had to be paid again, so `recover adopt` asked for 400 too little. [The audit now asks about each payout](adoption-shortfall.md).

## What is left

- If no ledger reaches the rows, the mint stayed closed, until [a restart could accept that loss](bugs/bug-1247-only-backups-cannot-restart.md). With six disks lost under load, the survivor may be a block short.
- A separate review flipped one bit in the log of all seven, each at another place. All moved their whole logs aside, and `recover` refused. The cure would be to serve the sound records of quarantined logs.
- A guardian that was catching up may hold blocks that it cannot prove, since its certificate is for a later one. Operators then need `--without`, and lose those blocks, which lie beyond the rows.
- A cheat that [names a false era](eras-in-statements.md) escapes some proofs.
- Peers keep each other's newest vote unchecked. One that a late guardian sends from the old era can hide its later votes of that kind from the probe. Its milestones still show an old folder, once they are higher.
- The list of eras must fit one message of 64 KiB between guardians: about 60 restarts with seven, and 18 with 31. It has since been sent in parts.
