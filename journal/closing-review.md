# The closing review

A separate review, by a model that wrote none of the product, read the changes after `82cada3e` and ran faults against real processes.
All runs shared one machine of 32 cores with builds and other tests, so they say little about speed.

## What it found

**One flipped bit made `recover convert` drop receipts in silence.** Five of the fixture's seven folders were given, and two of those had stopped early.
With one bit flipped in a third's log, the ledger ended at position 34 and not 40. A second copy of a stale folder did the same.
The mint then went live without those changes, and could not be converted again. That is beyond f, but the operators could not have known, and the command saw the blocks that it dropped.
It is [mended](converting-version-0.md): on `13199778` the first case gives the whole ledger, and the second is refused.
By our reading one dead end is left, which loses nothing: if a payload has rotted in one of only three holders, even `--accept-loss` does not go on.

**The checker took a true alarm for a false one.** It had a disk fault's times from the plan. On the busy machine a kill came 3 s late, so the old process still served after the planned harm.
A fault now lasts until its guardian is seen to stop, and a doctored record shows that a second alarm still counts. The same record was judged again, and kept every rule.

**The rule on `/ready` can blame a mint that has just opened.** All seven had been down for 6 s. They went live, said so, and the first request was seen 1.07 s later, where the rule allows 1 s.
The mint was open, and waited for its gateways. The rule is unchanged, since we found no other that is as strict.

## The new code, on real processes

| tried | result |
|---|---|
| Five payrolls of 1,620 rows, with a fee. Three were killed part of the way, two of them with all guardians and gateways, and two met a rotation. Then only the 12 words were kept. | Notes, locked wages, payouts and fees added up to the unit each time. Restored wages could be claimed. |
| A shop got 2,860 tokens, of which 300 overlapped others. 250 notes were spent already, 250 were raced, and the shop was killed four times. | 2,035 were paid, and no note twice. Each refusal had a cause, and left the payer its other notes. The shop's words restored its whole balance. |
| The same with all 2,860 pending behind three frozen guardians, across a restart and a rise of the fee. | 2,028 were paid, and the rest held as above. Repeated orders gave their first request. |
| 9,879 prices as Babel writes them for 1,147 locales, in EUR, JPY and KWD. 7,058 were negative or in dollars. | None was misread. Of the 2,821 sound ones 950 were refused, such as `1.250` yen. |
| A gateway slept through four rotations, and woke to 40 requests under the new keys and 40 under false ones. 0, 2, 3 and 7 guardians were frozen. | No sound request was rejected. Without a quorum the false ones got error 302. |
| `recover convert` on each of the 21 sets of five folders; killed 442 times; with halved segments; with guardians started on empty folders first. | The same height and position from every set. After the kills and the early start, every member was paid exactly once. |
| A mint of `4fccf01` with a fee and 2,273 changes, killed under load with 8 payouts unpaid, from five folders. | The same position. 180 spent tokens stayed spent, 24 wallets were restored to the unit, and the audit passed. |
| The conversion's second run left out. | The restart is refused, also with `--accept-loss`. |

The test of the gateway froze guardians and did not restart them. So it missed that a starting guardian denied an amendment, which [the probe](runs/promise-checks.md) found.
The limit on calls, the lanes' windows and pacing were read, and ran only as far as the faults below reach them.

## Faults before the last fixes

The load average was 90 to 420. No run had a wrong answer. The first table is of `workloads/promises`. The second repeats the faults
of a review of `977a911`, whose scripts are not in this repository.

| workload | commit | seed | requests | result |
|---|---|---|---|---|
| `together` | `6066b5fc` | 910801 | 62,346 | passed |
| `upgrade.paying` | `6066b5fc` | | 176 tokens | passed |
| `upgrade.loaded` | `ef84e8b6` | 910804 | 44,393 | passed |
| `no_room`, `window`, `overdraft`, `lost_history`, `rot` | `ef84e8b6` | 910807 | 103,234, 140,729, 14,822, 4,214, 46,787 | passed |
| `everything` | `ef84e8b6` | 910804 | 113,669 | **failed** by the checker's mistake above |
| `rollbacks` | `ef84e8b6` | 910804 | 117,990 | **failed** the rule on `/ready`, and the 60 s for healing |
| the same † | `ef84e8b6` | 910804 | 117,990 | passed |
| `together`, `upgrade.loaded`, `rollbacks`, `epochs`, `everything` | `13199778` | 910821 | 61,702, 43,917, 117,707, 156,285, 113,505 | passed; `window` and `reserve_away` were stopped for a newer build |

| faults | commit | seed | result |
|---|---|---|---|
| Lost disks, cuts and kills among 4, 7 and 16 guardians, the last two with cheats | `6066b5fc`, 16: `ef84e8b6` | 910801, 910806 | passed: 24,736, 24,736 and 3,774 requests |
| The storm of seed 731601 | `ef84e8b6` | 910806 | passed: 42,909 |
| Two rolling restarts † | `ef84e8b6` | 910804 | passed: 66,305, with a p99 of 659 ms |
| Two dead, and a third frozen for 2 s † | `ef84e8b6` | 910804 | passed: all served, after a stall of 2.0 s |
| Two die just after one has returned | `ef84e8b6` | 910806 | **missed** the time for healing: 112,268 |
| the same † | `ef84e8b6` | 910806 | passed |
| One-way partitions | `6066b5fc` | 910801 | **failed**: the generator was 1.3 s late, and 99.6% were served |
| the same † | `ef84e8b6` | 910805 | passed: all served |
| A full disk | `6066b5fc` | 910801 | **failed**: the generator was 4.9 s late, and 60% were served |
| the same † | `ef84e8b6` | 910805 | passed: all served |
| Gateways and the reserve killed, frozen and cut off, and then everything killed | `6066b5fc` | 910801 | **missed** the time for healing |
| the same † | `ef84e8b6` | 910805 | healed in 7 s, but **failed** for a generator that was 150 ms late |
| 2% loss among guardians, at 1,000 a second † | `ef84e8b6` | 910804 | **missed** a p99 of 500 ms, with 777. All were served, where `977a911` fell to none. |
| That loss, and then links of 10 Mbit/s † | `ef84e8b6` | 910804 | **missed** its limits, since the load needs 26 Mbit/s. It went on at 230 a second, where `977a911` stopped for 19 s. |

† had priority on eight cores. The repeats were to tell starvation from a fault in the gateways' new limit, which falls to 64 calls after an outage.
In each run that missed the time for healing, the generator itself was 2 to 3 s late, and with cores each healed. We did not run the old limit on a starved machine,
so it may have healed sooner there. These builds also had [bug 154](bugs/bug-154-asking-each-other.md), which slows two guardians that return together.

## After the last fixes

The whole campaign and the upgrade ran once on `2ee675b5`, with seed 910831, three at a time, at a load average of 100 to 390.
They sent 949,054 requests. No answer was wrong, and the outside checker found no promise broken.

| workload | faults | requests | result |
|---|---|---|---|
| `together` | guardians, workers, gateways and the reserve killed, paused and cut off; lost disks, a cheat, 4 power cuts and 3 rotations, at 1% loss | 61,845 | passed |
| `upgrade` | from `977a911`, one server at a time | 44,292 | passed |
| `everything` | crashes, clocks, disks, floods and two cheats | 113,724 | passed |
| `rollbacks` | old, empty and rotten disks amid joint restarts | 117,980 | passed |
| `rot` | twenty flipped bits | 47,234 | passed |
| `replays` | a cheat replays requests, and falsifies what others fetch | 60,452 | passed |
| `epochs` | one of four signs no true checkpoint, while another is down | 156,544 | passed |
| `window` | the same, until the mint pauses | 141,495 | passed |
| `no_room` | no room for payouts, with the reserve frozen | 106,046 | passed |
| `reserve_away` | the reserve frozen for 62 s | 79,994 | **missed** its p99 of 1,000 ms, with 4,456 |
| `overdraft` | a leaked key | 15,078 | passed |
| `lost_history` | more than f old folders | 4,370 | passed |

`reserve_away` ran at a load of 250, and its p99 was about 1 s before the reserve was frozen. To find the cause we ran the same seed once more, at a load of 70. Its p99 was then 336 ms.

The payrolls, both crowds at the shop and the sleeping gateway were repeated on `13199778` with new seeds, and held. The second table of faults was not repeated.
