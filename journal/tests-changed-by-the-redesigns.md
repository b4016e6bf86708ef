# The tests that the redesigns changed

[A large patch](merging-the-late-work.md), the rules of recovery and [paying once](paying-once.md) changed or deleted many fault tests of `1de76c81`.
A separate review read the differences in tests, harnesses, workloads and checkers. It began with the 91 names that had vanished.

Two of the restored tests failed, and both faults are mended.

**A request was paid twice, behind a test whose name and assertions had not changed.** The test plays an earlier release's payment by calling `pay`.
That call now uses a fixed tag, so the test passed without the code that it had guarded, and that code was deleted.
A wallet that an earlier release had restored then paid a request again. Both wallets again look for such locks once, at their first payment of a request.
Error 727 would have been shorter, but such a wallet paid unaided in `1de76c81`. A test of old data must not make that data with new code.

**A paused reserve made a deposit after a wind-down,** in one run of about twelve. It dated a guardian's report when it read it, so reports that had waited in its sockets renewed the lease.
A report now names the reserve's uptime as its guardian last heard it, and the lease runs from then. A reserve that watched for its own pauses would have missed reports that the network holds back.

## Weaker, and restored

| test | what had changed | now |
|---|---|---|
| both wallets: a wallet that an earlier release restored learns of the claimed locks | See above. | It locks in the series, for two releases. The web wallet's **failed**, and both are mended. |
| bug 30's mark | Deleted, with the issue still listed. "Subtraction links them" does not cover a lock to an empty wallet. | Back. |
| `true_folders_open_at_an_upgrade_that_was_…`, two | Deleted with anchored rows. | Back, on run files and then on a word. Our first version failed, since it removed an anchor that a first try now leaves. |
| `snapshots_with_memory_…`, two | Twelve lost requests in place of one. | Both. |
| `a_power_cut_heals_after_disks_were_replaced_…` | The words went to the very guardians that had jumped. | One of those gets none, and each case also heals unaided with all four. |
| `a_running_reserve_that_was_cut_off_from_a_wind_down_…` | No pause, and four restarts used up part of the lease. | Also paused. That **failed**, and is mended. |
| `no_folder_from_before_an_accepted_loss_…` | It saw only "wait" (630). | The confirmed image also declines the receipt. |
| `a_deposit_that_is_never_claimed_…_a_loss` | It skipped any "backed" before the first "short". | It judges readings from the loss on. |
| bug 585's | It no longer asked anybody for the era. | It does. |
| the probe's `signed_restarts` | Always `--accept-risk`. | Only when t disks are lost, or after the objection about votes. It also failed as it was, since it kept approvals through a reboot of the reserve. It now checks that they lapse. |

## Outdated by the design

| tests | rule | what guards the promise |
|---|---|---|
| Joint reboots with one guardian down, in `gate`, `copies` and the upgrades without anchors | The roll call, and P32's amendment | `more_than_f_words_open_…`. Unaided: `after_a_power_cut_of_everything_…` |
| `disks`, `last_copy` | The same. False words make the fork that they need. | Their assertions are unchanged. |
| `lineage`, `gaps`, unchecked and anchored rows | Block keys, and a row names the one that it replaces | `…that_have_jumped_over_them_in_another`, `one_cheat_cannot_hide_a_row_…`, `a_row_replaces_only_one_…` |
| True folders after images have run | The run file names votes, so operators delete it first | `images_that_lack_only_votes_…`, `one_true_disk_…` |
| A halt that the right ledger ended | A halt is final | `a_halted_guardian_neither_votes_nor_follows` |
| The reserve's hearing, `pin`, `shortfall`, `reserve_copies`, and each `go-alone` | The reserve waits for its guardians | `witnesses.rs`, `…pays_only_on_its_keepers_word` |
| Series of approvals, and rot in an expiry | Approvals last one run. Refusals are journal lines. | `approvals_last_for_one_run_…`, `…a_missing_refusal_stops_the_next_start` |
| A new reserve with old guardians, and the reverse | All upgrade in one minute | The upgrade tests |
| Excuses for votes of another era, and `setup move`'s overrides | Votes carry their era. Both addresses are dialled. | `nobody_is_muted_while_…`, `a_move_in_the_file_beats_…` |
| `takeovers.rs`, error 727, `late` after a restore | A request fixes its tag | `paid_once.rs`, `paid-once.test.ts`, the shared scenarios |

## As strict

| change | why |
|---|---|
| `rules.sql`: a falsely signed copy may get 205 | Only for an id that is refused so, and another rule demands a retired keyset. |
| `rules.sql`: a disk fault lasts until its guardian stops | The harm can come late. A doctored record shows that it excuses one alarm. |
| `flood_redemptions`, ordering's `world.rs` | The same 8 MiB under another name. |
| `network.rs`, `forged_batches`, `workloads/` | New cases and names. No workload of `1de76c81` has changed. |
| The simulator's members ask again | An unknown keyset is excused only after an amendment. Each refusal is still judged. |
| 56 crash moments became 42 | It dies at every moment, and a restore makes fewer calls. |
| 13 of 100 linked became 14 | The tolerance is the same. It is the price of bug 744's fix, and the documents quote it. |
| Sleeps became waits | Six tests. Each waits for the state that its sleep hoped for. |

## Narrower, and left

- **A fault, since mended.** `--confirm-copy` found the folder free, a starting guardian took it, and the command then waited for that lock for ever. One of six runs of `a_power_cut_heals_after_disks_were_replaced_…` met that. The test now gives its words once the guardians run. Both programs now hold a lock on the directory from their check on: `a_guardian_that_has_yet_to_start_its_runtime_already_has_the_folder`.
- Lanes may now grow to 64 MiB, but ordering's cheats meet only windows of 8, and `flood_redemptions` keeps only 8 waiting.
- The model of a start no longer checks that true folders return after copies have run, or that f+1 kept folders save a receipt without rows. Only tests on processes do.
- Most process tests now have dealt keys, a fixed seed and a tmpfs. The few with a limit in real time run last, on an idle machine.

## The bugs that left the list

Each listed issue has its mark, and each mark its issue. These have no failing test any more:

| bugs | now |
|---|---|
| 205, 206, 222, 432, 441, 521, 547, 600, 613, 614, 640, 680, 784, 840, 841, 853, 875, 876 | A test passes. |
| 203, 204, 207, 221, 230, 255, 281, 303, 585, 661, 744 and most of 644 | A test passes for what was mended, and one asserts the safe default of the rest. |
| 442, 468, 580, 802 | A test asserts the safe default. |
