# Fixtures of released data, and the probe after the rollback fixes

## The problem

Commit `977a911` is released, and no test opened its data. The probe could not fail on the worst bug: after a rollback of all
seven it printed that a note "was spent again", and passed. After a refusal it also skipped its check of `/ready` (P41).

## The fixtures

[The archives](../../lab/fixtures/README.md) are 347 KB for `977a911` and 238 KB for `4fccf01`.

| question | options | chosen |
|---|---|---|
| How to leave a request in flight | Kill wallets at random moments, or have a proxy kill each at its `/submit` | The proxy. It gives six operations in two states each, so every member's due is known exactly. |
| How to leave a checkpoint uncertified | Kill at random, or freeze the guardians when four have a segment newer than their newest certificate | The freeze. It goes by the files' times, so it does not show how many had signed. |
| Ports | Keep those of the making, or rewrite the addresses | Rewrite them. They are no part of the federation's id. |

Two attempts at making them failed. The first enrolled members one by one, and ran out of its 280 s. It also showed that `4fccf01` makes no request when a
wallet restores itself. The second wrongly expected `redeem` to succeed with the reserve dead.

The test of `977a911` ran to its end twice, and passed: in 121 s at a load of 300 on 32 cores, and in 48 s together with the other test.
A start before those failed because `web/` had no packages installed.

Not covered: the data folders of `4fccf01`, which were [converted later](../converting-version-0.md); a fee; and IndexedDB itself, since the purses were written by the released library under Node.
An unpacked command-line wallet is a copy, so it restores itself. A wallet that is upgraded in place does not take that path.

## What changed in the probe

Stricter: a second spend after a rollback breaks P1. P41 is checked after a refusal too. A power cut also removes the run files.
Six scenes are new: `all_from_backups_rebooted`, and the five of `recovery_scenes.py`.

Two verdicts follow amended promises. A locked token that is taken offline must not be called final (P55). At a full disk a guardian may wait for room in place of exiting (P34).

The rest is set-up: the faucet's flag, `--note-fee`, `check --all`, inputs with a notice or a memo, and money for a key before it is refused.
The three scenes of a halt now delete the run files and the reserve's rows, or the gate would stop the guardians before any receipt could.

## Every run

All shared one machine and its disk with builds and other tests, at a load of 60 to 300. **No whole run passed.**
None of the new code showed a double spend, lost money or a wrong answer.

| run | program | seed | parts | kept |
|---|---|---|---|---|
| 1 | with the gate, the restart and the pin | 1799401381 | all 90 | 77 |
| 2 | 15 minutes later | 1799402186 | `wallets`, `power`, `reserve_rules` | 3 of 12 |
| control | `977a911` | 1799402630 | `all_from_backups_unseen` | broke P1 and P41, as it must |
| 3 | 10 minutes later again | 1799402748 | all 90 | 88 |
| 4 | `977a911` | 1799402748 | `kill_all`, `freeze_for_long` | both |
| 5 | that of run 3 | 1799402748 | `kill_all` | no verdict |
| 6 | that of run 3 | 1799402748 | `power_cut_in_setup`, with a reserve | kept |

**Run 1.** Eleven parts failed on the probe's set-up, which was mended while it ran, so later parts had the mended one.
Seven waited for a verdict that a key with no money no longer gets. Two expected plain `check` to ask about payments. One gave no fee, and one could not decode the new inputs.
`mixtures` broke P32 at its limit of 600 s, with gaps in service of up to 72 s. In `stuffing_leader` the cheat laid too few lures in 480 s. Both were kept in run 3, with the same limits.

**Run 2** shared its ports with other mints. Eight ceremonies failed at once. In `power_cut_of_all` the reserve could not bind its port after a cut,
so the rebooted guardians rightly waited, which broke P32.

**Run 3.** `power_cut_in_setup` broke P32, because it started a new mint that no reserve knew. Run 6 gives it one, and keeps the rule.

`audits_amid_kills` did not run to its end: a deposit got no receipt in 60 s, while nodes were being killed. It had been kept in run 1, and was not run again.
The ledger gained one position in a minute, and starts took up to 11 s before ordering began, where they take 0.1 s otherwise.
Run 5 was under way on the same disk, and its guardians came back in the same two seconds as these. So the likely cause is a stall of the shared disk, which
a start's `syncfs` waits for. **That is not proved.** Run 5's checker then ran out of cases while it doctored the record, and gave no verdict.

`kill_all` had a longest gap of 27 s in run 1 and 24 s in run 3, against 2 s for `977a911` in run 4. In run 5 the time went between kills and starts,
and the last start was ready in 2.8 s. That points at the disk again, but the two programs were not timed in turn on a quiet machine.

## Still open

- Run `audits_amid_kills` and `kill_all` on a quiet disk, with both programs.
- The control broke P41 because `/ready` is 200 at a mint whose keyset is closed. No scene reaches a closed keyset any more, and readiness does not seem to look at one.
