# A separate review of the gate, the signed restart and the pin

Each of the three had been tested alone. This review tried them together, on real processes: seven guardians, a gateway and the reserve, mostly with epochs of 20 or 40 blocks.
In most scenes two to six wallets paid meanwhile, and in many they deposited and redeemed. Those scenes ended with three checks:

- a sample of up to 33 received tokens is refused as spent;
- the members' notes and accounts add up to exactly what the keeper credited;
- the audit passes.

## Found

| | what happened | state |
|---|---|---|
| 1 | **One token paid twice, and the audit passed.** After a restart, guardians, gateway and reserve went back to backups of the era before. All seven still had their run files, but a file of another era was read as none. Within one era they waited, as promised. | Mended, and checked again with the guide's new step. |
| 2 | **One bit in each ordering log closes the mint for good,** also when the seven bits are at different places. Each guardian moves its whole log aside, and falls back to its checkpoint. The log advises `harbormint recover`, which refuses, since no ledger reaches the rows. The test of this case checks only that the advice is printed. | [Mended.](bugs/bug-every-log-damaged.md) |
| 3 | **An adoption left the mint short by 400.** After a restart with `--accept-loss`, the true reserve was found again. It had a payout of 500 that the ledger had lost, and lacked later ones of 400. `recover adopt` named too small a shortfall, and the pause ended. By our reading the two kinds of payout cancel in its sums. The audit and the dashboard did then report the loss. | [Mended](adoption-shortfall.md). |
| 4 | Four replaced tests had wider limits than before. | The old limits are back, as [expected failures](bugs/bug-118-lucky-seeds.md#what-is-left). |
| 5 | The test that a refused transfer cannot be replayed now funds its payer first. For a payer that has never had money, the promise is gone. | By design, and in [the reserve's rules](../docs/reserve-api.md#rules). |

## Tried, and held

- **The gate.** Three, five and seven backups, with and without the gateway's, and then the true folders. Every process killed and every run file deleted. One reboot, and seven kills, with the reserve down.
- **Restarts,** by the guide's steps, after three, four and six lost disks. The refusal below the rows. "Lost history" with two true folders. A lost receipt that turned up after a restart, and `--accept-loss`.
- **Eras.** Backups from before the seal, and from the sealed era, at the guardians and at the reserve. A reserve that forgot the seal. A guardian that was off for two eras.
- **Adoptions.** Then backups from before one, a restart during the pause, a second adoption of the first journal, the same deposit again, and a restore from the words.
- **A mint of `977a911`,** upgraded with a payout waiting. Then its old folders at the guardians, an adoption of its old reserve, and a restart beside those folders.
- **Six drawn rounds** of up to four old or empty folders and an old reserve, with kills between the steps of restarts and after adoptions.
- **A bit at all seven,** in each of eleven other kinds of file.
- **A tmpfs that filled slowly** under three guardians and the reserve. None died, and service came back with the room.
- The eight scripts that first showed these bugs.

## Our own mistakes

One scene "passed" because its guardians had not finished starting on a busy disk, and its seal had been refused. We ran it again with a wait for both. A refusal counts only beside a status that gives the reason.

We expected a wallet to lose money by repeating a deposit that the reserve had forgotten. It did not.

## Not tried

Cheating guardians, a lying reserve, partitions, peak load, large ledgers, fees, and power cuts that lose unsynced writes. The changed tests were read and not run. Nor was the simulator run.
