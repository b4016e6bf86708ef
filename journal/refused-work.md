# Work that landed a release late

Commit `c3c8d428` changes 846 files of `c2d3a44`. CI refused it twice, by chance: bugs [330](bugs/bug-330-id-in-an-invite.md) and [331](bugs/bug-331-acknowledged-out-of-turn.md).
Correctness came next, so `1de76c81` was released without it. [It was merged afterwards](merging-the-late-work.md). This entry is what we knew before that merge.

## What it holds

- **Features:** key rotation, changing and paying out fees, `harbormint shop`, `wallet pay-many` and `--key`, `recover convert` for data folders of `4fccf01`, a Debian package, one set of HTTP options for all servers, and an unfinished replacement of a guardian.
- **Speed work:** curve code for AVX2, one rule for the gateways' limit, pacing of lanes, and faster catching up. Its ramps reached 34,100 reissues a second, and 29,500 with two dead.

## What is known to be worse in it

- `thin_links` had passed, and failed with a p99 of 2,540 ms for 2,000. The gateways' new limit is suspected.
- With a billion notes and a cold cache, the p99 was 1,211 ms, where it had been 683.
- 15,000 a second on one machine failed in three runs of three.
- Its wallets cannot check or restore behind a gateway of `977a911`, and get no notes from that release's guardians.
- One fault test is narrower: `four_untouched_folders_and_two_that_ran_beside_the_restored_lead_back` clears a run file.
- Its constants grew from about 660 to 1,070.

## Bugs of `c2d3a44` that its journal names

| bug | where it is now |
|---|---|
| Two guardians that were behind asked each other | [332](bugs/bug-332-asking-each-other.md), with its fix |
| The panic in the workers' queue had no test | [333](bugs/bug-333-empty-job.md), with its test |
| A guardian that had thawed said that it was ready | [374](bugs/bug-374-ready-after-a-thaw.md), mended |
| A guardian that was starting denied amendments | [225](bugs/bug-225-who-follows-amendments.md), mended |
| The true folders waited for ever after backups had run | [205](bugs/bug-205-true-folders-taken-for-old.md), mended for files, and open for disk images |
| A client was told that payouts wait while a lane had room | [213](bugs/bug-213-last-lane-never-tried.md), mended |
| A hung disk showed late if the mint fell quiet | [373](bugs/bug-373-ready-with-a-stuck-disk.md), mended |
| A start waited in `syncfs` | [380](bugs/bug-380-start-waits-in-syncfs.md), mended |
| A plain proxy exposed the dashboard | [370](bugs/bug-370-proxy-exposes-the-dashboard.md), mended |
| A gateway read its certificate once, and SIGHUP killed it | [378](bugs/bug-378-certificates-and-sighup.md), mended |
| The guide ended at a web wallet that could not deposit | [386](bugs/bug-386-guide-lacks-the-web-wallet.md), mended |
| A browser test took a piece of an invite for an id | [330](bugs/bug-330-id-in-an-invite.md), mended |
| After a thaw, two more failures stalled the mint for 14 s | [332](bugs/bug-332-asking-each-other.md), not seen again |
| Overload outlasted its burst | [581](bugs/bug-581-overload-outlasts-its-burst.md), one cause mended |
| `--memory-mb 512` reached 825 MB | [583](bugs/bug-583-memory-is-no-bound.md), open |
| With two dead, gateways refused what a cold mint could serve | [584](bugs/bug-584-limit-starves-a-cold-mint.md), partly mended |
| A cheat costs a leader on a slow link its term | [65](bugs/bug-65-hindered-repair.md), open |
| Two small limits of ordering, and a leader that paces itself | [118](bugs/bug-118-lucky-seeds.md), open |

### Still open

None of these loses money or gives a wrong answer, and only 583 and 584 have tests that are expected to fail. Most were seen on that work's own commits, in code that it shared with `c2d3a44`. We ran only 581, 583 and 584 again.
The last column names its entry in the patch.

| bug | in that work | entry |
|---|---|---|
| `--memory-mb 512` reached 825 MB under load. `c2d3a44` had [reached 563](larger-than-memory.md). | 498 MB, with fewer cores | `memory-under-load` |
| Overload outlasts its burst, while those who were turned away ask again. | mended by the new limit | `balancing` |
| A sudden load is turned away for seconds, and gateways refuse what the mint could serve, above all with two dead. | mended by the new limit, which may have broken `thin_links` | `one-rule-for-the-limit` |
| At 50,000 a second, an empty guardian of `c2d3a44` went live only when the load had ended. | mended | `catching-up-at-speed` |
| A slow guardian gives up running jobs, and signs twice. | mended | `curve-work` |
| A short pause of a fast link sheds load, and bursts of jobs take all of a guardian's own cores. | mended | `fast-lanes`, `workers` |
| The mint stalled for 1.4 s as a cheat's flood ended. | open | `floods` |
| The Rust wallet's calls slow down with its past. A restore asks about each past lock in a call of its own, which took 593 s for 4,000. | mended in part | `shops-and-payrolls` |
| `cargo package` fails, and `setup invite` does not wait for a gateway that is starting. | mended | `operating` |
| On a busy machine the checks can fail a sound mint: the checker's rule on a late disk fault, and the probe's `dishonest_shops`, `index_on_disk` and `half_recovered_folders`. | mended | `closing-review`, `promise-checks` |
| So can the checker's rule on `/ready`, and perhaps the probe's `pruning_past_cheats`. | open | `closing-review`, `review-of-rotation-and-the-shop` |
| The benchmark's cheat never lets clients move to QUIC. | seen in `far_peak` | `peak-on-many-machines` |
