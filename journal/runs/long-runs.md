# The long checks, after bugs 200 to 631

They ran on `5a532f4`, on ten cores of a shared machine of 32. Its load was 80 to 580, and a run often got only two or three cores.
So they say little about time limits. None showed a new loss or wrong answer of the mint's, though one record of a closed mint cannot be judged in full. Three mistakes of the harness were mended.

## The scripts that first showed those bugs

Of 61, 49 were right as they stood. `k40-cold-start-needs-the-reserve` shows [bug 204](../bugs/bug-204-cold-start-needs-the-reserve.md), which is open.
`thousandfold-a`, the only one with a browser, twice ran out of time in a network namespace that had only a loopback. Outside it, it was right.

The other ten lean on what a fix has changed. Nine stopped in their set-up, and `k23` reported its bug. Each adapted copy is right, and shows its bug on `c2d3a44`.
An *image* here is a copy whose `anchor-*` files are hard links.

| script | what the copy changes | why it is right |
|---|---|---|
| `k01-receipt-while-the-reserve-is-down` | The true folders are renamed away and back, since a copy of them no longer opens. It also demands the first receipt. | The backups wait as copies. |
| `last-quarter-second` | The same renaming. | In all 12 tries the reserve had the receipt's row. |
| `k04-true-folders-do-not-reopen` | The same renaming. | No backup opens, and the true folders do. |
| `k02-k03-all-go-back-unnoticed` | Backups made of files must not pay twice. The rest runs on images, and demands the second payment. | The files stay closed. The images [pay twice](../bugs/bug-203-images-without-rows.md), and the late receipt halts them. |
| `k19-ready-with-a-closed-keyset` | Images cause the overdraft. | `/ready` names the closed keyset. |
| `k23-start-waits-in-syncfs` | The data is on a disk, and the slow `syncfs` [spares a tmpfs](../bugs/bug-380-start-waits-in-syncfs.md). | It is ready in time. |
| `lost_deposit_blocks_later_ones` | The reserve's newest folder is renamed away and back. | The later deposit is claimed. A backup now takes no transfer, so its ways `adopt` and `wind-down`, which do lose one, were run too, on this release only. |
| `restore_notice_skipped_after_loss` | Images lose the history, since copies wait and do not halt. | The old phone shows 0, and sends nothing. |
| `restore_misses_money_of_the_new_era` | The same. A restore may also find exactly the lost request's notes. | It finds all, and [those notes](../bugs/bug-252-wallet-after-a-loss.md): 7,700 and 6,708 for 6,700. |
| `backup_put_back_unnoticed` | After error 727 from `check` it runs `restore`. | All four backups are noticed, and print no token. |

The first copy of `restore_misses…` still demanded 6,700 of its control, and failed on those 8.
On `c2d3a44`, `k04` and `last-quarter-second` each missed their bug in the first of two runs. In that of `k04` the backups served no page for 10 s, and we did not find why.

## Storms

Of seeds 84101 to 84120, 15 held and **five failed:** requests were still open when the time for healing was over. All of those ended later, and no answer was wrong.

| requests a second | held, and the load at its end | failed |
|---|---|---|
| 100 | 84103 (162), 84105 (172), 84106 (133), 84107 (576), 84111 (120), 84112 (176), 84113 (177), 84115 (75) | |
| 300 | 84102 (184), 84110 (161), 84117 (68) | 84108 (434) |
| 600 | 84114 (102), 84118 (35), 84119 (36), 84120 (22) | 84101 (128), 84104 (201), 84109 (about 200), 84116 (172) |

The machine is the likely cause. In those five the generator was itself 1.2 to 4.7 s late.
As a control, both releases then played 84101 side by side, on two cores each. Both failed in the same way: `c2d3a44` after 363 s, and `5a532f4` after 346 s.
The five have not been run on a quiet machine.

## The fault workloads, seed 84201

| workload | load | result |
|---|---|---|
| `window` | 200 to 570 | kept, over 141,600 requests |
| `rollbacks` | 80 to 250 | **failed:** the mint closed |
| `overdraft` | 110 to 380 | failed: the harness waited for `/ready`. No rule was broken. |
| `overdraft`, mended | 200 to 430 | failed on a false alarm. The same digest keeps every rule once that is mended. |
| `lost_history` | 380 to 570 | failed: nobody halted, and three rules were broken |
| `lost_history` on `c2d3a44` | 380 to 550 | failed: nobody halted |
| `lost_history`, mended | 430 to 530 | kept |

`everything` and `epochs` were stopped as they began, since the machine was too busy. They, `no_room`, `reserve_away`, `rot` and `replays` [ran later](runs-after-bug-640.md).

**`rollbacks` went beyond f.** It wipes two disks at second 40, and puts two others back at 62. One wiped guardian had not caught up by then, so three were lost at once, and the mint waited for a signed restart.
Both checkers then reported broken rules, and the bench 98,028 "wrong answers". Of those, 97,068 are requests that never ended. The rest fit a record that lacks the receipts which nobody could fetch any more:
all 168 unexplained payouts and 43 unexplained spent notes belong to requests that were still open, and no position has two heads.
The bench had deleted the folders, so the mint was not reopened to prove that. `c2d3a44` was not run beside it.

### What was mended in the harness

- **A closed keyset fails `/ready`** since [bug 372](../bugs/bug-372-ready-with-a-closed-keyset.md). `overdraft` now demands that of every guardian and gateway, and that no guardian has another obstacle.
- **Old folders wait at [the gate](../the-gate.md),** and never get as far as a halt. `lost_history` now demands the wait until second 60, and then puts the true folders back.
  The three broken rules came from three requests whose receipts died with the guardians, [as foreseen](../outside-checker.md#three-rules-made-strict-again). Now every request ends, and one rule is excused where six were. Halts are left to the probe's scenes.
- **A call to a second gateway is dropped when the first answers.** The checker took 163 such calls for submissions that never ended, though each request had its refusal.
  A refusal that comes after the call now counts as its answer. One from before it does not, and a doctored record shows each.

## The upgrade from `c2d3a44`, seed 84301

The probe has [four new groups](../../lab/blackbox/probe/README.md#upgrades) for it. Each ran once, at loads of 200 to 570, and kept every rule. Every doctored record was caught.
The members got only about 12 receipts a second. In `rolling_upgrade` the longest gap was 2.2 s while guardians were upgraded, and 5.1 s while they went back.
