# A review of the last fixes to the servers

A separate review read the last fixes to changes of the roster, to the reserve and to the checks. It built and ran nothing, so each find is by reading.

It found no fix that deletes what cannot be replaced, forks the ledger or blocks the rolling upgrade from release 0.5. It found no stored data of 0.5 that no longer opens.

## Faults in the fixes

| fault | now |
|---|---|
| A guardian took any signed step at `/handovers`, which has no login. A stranger could post a fresh seal there before the guardians had read it. Every original folder then passed for a copy, and the restart needed `--accept-loss`. | Mended. Only a later roster counts. |
| The reserve took a quiet spell for a leap of its clock. A clock was two hours fast all week, and was set right on Friday. Friday's last lines were then dated Monday, for good. The earlier code dated them rightly. | Mended while the reserve keeps running. **It is still so if the reserve restarts in that spell.** Bug 1326 says so. |
| `recover adopt` is refused if the reserve cannot read its spare log. The shipped unit hides `/home`, `/root` and `/tmp` from it. The advice led to `confirm --accept-loss`, which does not help. | The error now names the cure: a backup to a folder that the reserve can read. Step 3 of "A reserve that went back" does not. |
| The changelog has no step for three new refusals. `go-alone` refuses with no backup. `confirm` and `recover adopt` refuse an unreadable spare log. `restore` refuses one that does not fit. | **Open** when the review ended. |
| A restore into the old folder forgot that folder's spare log if it was killed and repeated. | Mended. |
| A spare log on a slow automount was tried again only after 17 hours. | Mended. It is an hour at most. |
| The guide put all of `damaged-ordering-log/` back, which can now hold the logs of two eras. | Mended in the guide. |

Two costs are worth knowing.

- A guardian that is behind at an addition keeps its whole log in the quarantine. If that passes 4 GiB, the next log that must be moved aside stops the guardian, until its operator makes room.
- Each of the bank's commands now reads all large tables. Nobody has timed that at full size.

## Stored data

The era file and the inventory have a new last field, which takes no bytes until a log has been set aside. Earlier inventories keep their signatures.
The run file has a new value, which only a shown handover writes. The reserve's new table is made at its start, and the mirror's old records replay as before.
Share keys are decoded later, but guardians still check each before they vote for it.

## Arguments that no fix is possible

| argument | verdict |
|---|---|
| Bug 1003: images open while nobody who knows of the change is heard. | It stands. |
| Bug 1003: a wallet knows, or the images reboot after a gateway has told them. | These are no limits, since the bits differ. They are now listed as open. No test shows them, and the README must name them. |
| Bug 1041: an image from before the first backup, with no guardian up. | It stands. Nothing that the program is given names the spare log. |
| Bug 1041: both disks are lost, and no guardian has the entry. | It stands. |
| Bug 1041: an image starts while the spare log's disk is away. | It does not stand, since the image sees that the file is missing. It can pay twice. It is now open, with a test that is expected to fail. |
| Bug 1041: an earlier backup does not know of a later one elsewhere. | It stands if the earlier disk was away. After a restore in between, the missing note is a choice that protects trials, and no limit. |
| Bug 1326: two wrong clocks leave the same rows. | True of the rows. The guardians' clocks could decide, so it stays a bug. |
| Bug 1653: guardians cannot tell release 0.5 from cheats. | True of today's messages only, so it stays a bug. Approvals from before the upgrade let cheats complete an order in the middle of it. A guardian that does not answer in 3 s is not found out. |
| Bug 16: rot in a last vote. | It is rightly no longer called a limit. |

## Changed tests

**Weaker, or narrower.**

| file | what changed |
|---|---|
| `crates/harbormint/tests/federation/reserve_drawn.rs` | The run with a backup after each restore is deleted. It alone took images of a restored folder that has its own spare log. The other run is stricter: it must now pass, and it asserts the refusal. The deleted one should come back. |
| `crates/harbormint/tests/wallet/rosters/lost_seatings.rs` | The gateway is paused while the images start and are restarted. It would now rightly stop them. The assertions are the same. |
| `crates/harbormint/tests/federation/reserve_copies.rs`, `reserve_confirmed.rs` | They go alone with `--single-copy`, also where there is a backup. So do `amended.rs`, `audit.rs` and `reserve_files.rs`, through the same function. The assertions are the same, but the plain command is tried less. |
| `lab/blackbox/probe/amendment_scenes.py` | On an old mint the guardians get `--reserve-url`, as the guide asks. The scene then no longer shows bug 1763. |

**As strict, or stricter.**

| files | what changed |
|---|---|
| `crates/harbormint/tests/wallet/rosters.rs`, `rosters/reversion.rs` | Two expected failures must now pass, and both check that a token does not pay twice. The first waits for the images to stop, where it had allowed 12 s. |
| `crates/reserve-server/tests/common/mod.rs`, `witnesses.rs`, `lab/blackbox/test_upgrade.py`, `probe/scenes.py`, `web/browser-test/reach.test.ts` | They go alone with a single copy. With no backup that was the default. |
| `lab/blackbox/test_alone.py` | Two expected failures must now pass. The trial must leave the spare log's bytes alone. One test waits for all guardians' mirrors, since a late one rightly stops exports again. |
| `lab/blackbox/test_open_reserve.py` | Three commands must refuse. The expected failure is left for a keeper who has only the key. |
| the tests in `crates/reserve-server/src/dates.rs` and `rations.rs` | The old expected failure must now pass, and a harder case takes its place. The counter is the member's own. |
| `crates/guardian/src/recovery_io/era/tests.rs`, the tests in `crates/recovery/src/restart.rs`, `lab/models/src/start/product.rs` | They name the new field. |
| `crates/transport/tests/crowds.rs` | It allows 100,000 answers, where it allowed 240,000. |
| `lab/testkit/tests/cheats/work.rs` | The rounds and the ratio are the same. It counts once the slow batches have come, and demands a stand-in too. |
| `lab/testkit/src/bench/servers/faults.rs`, `attackers/rig/cheat.rs`, `wiretap.rs` | Stale copies differ in age again. Cheats can act in later eras. |
| the probe's `rotation_scenes.py`, `shop_scenes.py`, `town_scenes.py`, and `web/test/slow-mint.test.ts` | Each asserts more. |
| the probe's `disk_scenes.py`, `worker_scenes.py`, `bank_scenes.py`, `stage.py` | The disk is kept full. The scenes wait for the workers' keys, and for old payouts before the audit. The rules are the same. |

`crates/ordering/src/tests/rot.rs`, `crates/protocol/tests/protocol/rotations.rs`, `crates/harbormint/tests/federation/newcomers.rs`, `lab/cli/tests/cheats.rs`, `lab/blackbox/test_reserve.py` and `web/test/records.test.ts` only gain checks.

`lab/blackbox/test_old_mint.py` is new in CI. It was kept out before, since it failed by chance, and one more such cause was mended at the very end.
