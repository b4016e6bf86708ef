# Bug 1321: checks that had become laxer, or failed by chance

**Open in part.** Separate reviews of the changed tests found these. None is a fault of the product, but each could hide one.

## What is left

| check | how it fails | why it stays |
|---|---|---|
| the probe's `stuffing_leader` | On a busy machine it does not end. | Its cheat must keep a term for seven minutes, with a timeout of 250 ms that no option changes. Ordering's `lures::` check the same bound in simulated time. |
| the campaign `rollbacks` | On a busy machine, requests are open after the 60 s for healing. | The generator itself is then seconds late. A longer time would be a looser limit. |
| the workload `slow_refill` | On a busy machine the mint stays closed. | Two emptied guardians have about a second to begin their lanes before they are paused. If one is late, three disks are lost at once, and the mint rightly waits. |
| the probe's `mixtures` | At a load average of 350, one run reached its limit of 600 s in its fourth fault, while the mint still served. | A longer time would be a looser limit. |
| the campaign `together` | On a very busy machine its own power cut can fail, and the reserve then stays dead. | See the last run below. |
| the probe's `halt_and_back`, `halt_on_a_members_receipt` | The true folders wait if the backups have ordered a block. | That is the product: [bug 1242](bug-1242-true-folders-stay-closed.md). |
| the package | The units never ran under systemd, nor the release workflow at all. | Neither can run here. |

These checks of [one review](../review-of-the-stricter-checks.md) and [the next](../review-of-the-last-changed-tests.md) are still weaker than they could be:

- The test of bug 231 has 40 shared lines, and neither the server nor the real 262,144. [A scene](../patches/ration-scene.patch) for those has not yet run to its end: on a very busy machine it made 136,000 transfers in its 900 s.
- The test of bug 1243 runs no guardian. The attack needs a dealing of a chosen polynomial, which only the ceremony's crate can make.
- The shop's benchmark has no cheques of release 0.5.
- The founders' images are expected to fail, under [bug 1003](bug-1003-images-beside-a-newcomer.md).
- Two tests with limits in real time run last, on a quiet machine. Each needs one event to come before another, which a busy machine can reverse.
- The reserve's drawn test, under [bug 1041](bug-1041-entries-made-alone.md).

**No test** is expected to fail for these.

## Strict again

| check | what it had missed | now |
|---|---|---|
| the workload `together` | Gateway 1 no longer died with the reserve. Nothing checked that gateways die in a power cut. Guardian 1 stopped cheating 36 s before it was replaced. | All three are back. |
| the benchmark's operators | They ran `amend propose` once, and ignored its status. | [Bug 1560](bug-1560-operators-ignore-a-failure.md). |
| the history's checker in Rust | It took a refusal with f+1 signers, and any roster's signature at any time. | Every certificate needs t signers of one roster. A receipt or deposit after a handover needs the new one. `history::leavers` has a doctored record for each. |
| simulated changes of size | Each step had 120 s. | All steps share 120 s, which begin anew only when a cheat has had to be replaced first. See also [bug 1561](bug-1561-simulated-operators-wait-for-a-cheat.md). |
| simulated rollbacks | Any double vote was excused after one that went unnoticed. | One of the two votes must have been lost with the disk, and at most f honest peers may have saved a lost vote. That is the rule of ordering's chaos test. |
| the model of a start | It did not check that true folders return. | H16 and H17 do. W15 shows why operators delete the run files once copies have opened, and L07 that a copy's stored vote can still hold them back. |
| the probe's true folders | It always rebooted them. | It only kills them where the backups have never opened. |
| the probe's `restart_without_history` | It tried no restart before the seal. | It tries three. |
| ordering's cheats | They met only windows of 8 MiB. | `wide_cheats::` has a flood, a censor and an invalid batch in lanes that may grow to 64. |

That review found that some cures had loosened a check. These are strict again:

| check | now |
|---|---|
| the campaign `lost_history` | Some guardian must wait at the gate throughout. The bench pauses all guardians before it copies any folder. Six and seven then waited there in two runs, against one in a run without that. |
| the simulator's `obstructor` | In a first replacement in which t honest guardians stay, no cheat is replaced for its missing pledge. |
| `pruning_past_cheats` | Its 90 s include the wait for the load. |
| the probe's checker | After the last restart, each guardian must have every earlier receipt. A refusal needs t signers. Each rule has a doctored record. |
| the benchmark's operators | If rotations and additions are the only faults, a command that fails ends the run as failed. No test makes one fail there. |
| the shop's `seeded_day` | It makes an extra sale only for a call that has had no answer. |
| the test of bug 1043 | A second one pauses the first mint's guardians before the witness changes. The restored folder must be found outdated. |
| the test of bug 1047 | 400 payees enrol one at a time, so that none share a line. |
| `a_name_is_reached_although_its_first_address_is_silent` | It has 30 s. |

A later review found more. These are strict again:

| check | now |
|---|---|
| the probe's `pay_fees` | A proxy holds the payouts back, and the scene asserts that the fees are still owed when it kills the guardians. |
| the probe's `market_day` | A cheque whose token the scene never saw counts only by a receipt with t signatures, for its making or its cashing. |
| the probe's `shop_doors` | Spendable and pending must make the whole balance at once, and it must then all become spendable. |
| the benchmark's `stale_disk` | Folders are copied one after another again, unless one fault takes all guardians back. |
| the test of bug 1047 | A second one has 1,000 calls, 50 at once, and counts the payees that a restore finds. |
| `slow-mint.test.ts` | A payment waits one timeout for a silent mint, and less than a second more. |

`wide_lanes` keeps its 60 ms, since at 40 the narrow window does not bind, and it would compare nothing.
The store's `an_advance_that_is_given_up_at_any_moment_…` and `a_gateway_and_a_web_wallet_serve_with_the_packages_options` close two more gaps.

## Failures by chance, and their causes

| check | cause | now |
|---|---|---|
| the rule "at rest" in `old_disks` and `mixtures` | It judged readings while other members still redeemed. | The members wait for each other, and for the last payout. From 1 s later, each guardian must have every receipt. |
| `pruning_past_cheats` | Epochs end by their blocks, and none was made while its traffic waited for the last answers of each second. | Four more members keep reissuing. The limit is still 90 s. |
| the rule on `/ready` | It blamed a mint that had just opened, before any request could reach it. | The 5 s begin anew when a quorum is back after 3 s or more. This excuses more than before, but only in those 5 s. |
| `lost_history` | It demanded that one guardian wait at the gate, although all may notice their rollback instead. | The folders were copied one after another. They are now copied at one instant, and the demand stands. |

`pruning_past_cheats` and `mixtures` were then kept once at load averages of 350 to 650.
`operators_repeat_a_command_that_has_failed` and the test of a token behind a silent reserve have limits in real time, so they run last, on a quiet machine.

## Runs of `together`

These are release builds, with the stricter workload and the earlier operators. The machine has 32 cores.

| seed | load average at the end | result |
|---|--:|---|
| 1728663589, which had once failed | 134 | kept |
| 4177627852 | 136 | kept |
| 1962745032 | 120 | kept |
| 49536439 | 105 | kept |

A fifth run had the first seed, the new operators and a debug build, at a load average of about 600. **It failed.** The campaign killed the reserve for the cut at second 178, and stopped before it had deleted the run files or started the reserve again.
With no reserve, the replacement was not seated, 2,248 requests stayed unanswered, and the benchmark counted 10,051 wrong answers, most of them for want of the reserve's journal. No note was spent twice.
We ended the outside checker after ten minutes, and so lost the campaign's error. The earlier cuts had ended up to 7 s late, so we suspect that the guardians were back before their disks. That is not shown.
