# A review of the last fixes to money

**The question.** [Two](review-of-the-six-rules.md) [reviews](review-of-paying-once.md) had mended what they found, and nobody had checked those fixes, or the ones that followed. The probe had not run whole since either redesign.
The reviewer wrote none of that code. The machine was shared, at a load of 15 to 700 on 32 cores.

## What it found

| find | how | outcome |
|---|---|---|
| **A request was paid twice across the upgrade.** A phone of `1de76c81` is restored onto a second, which pays in person. The first has not read that notice, is upgraded, gets money, and pays again. The old release said 727. | real processes of both releases | Mended in both wallets. The earlier fix remembered only what a wallet knew at its upgrade. An upgraded wallet now refuses whenever it meets another device, until its first restore. |
| A token with a key was taken back, and a restored wallet called that key paid. | real processes | [Mended](bugs/bug-892-restore-forgets-keys.md) for a device that restores after the take-back. An image, or a wallet after the web wallet's restore, still said so, until [return tags](return-tags.md) mended that. |
| Both devices in a race for a key said that they had made the payment. The money left once. | real processes, in 15 of 24 races | Mended: `of_two_devices_that_race_for_a_key_one_says_that_it_has_paid`. |
| A payroll that had begun exited with 1, and listed no row, if the mint was silent at its start. | the probe's `wages_amid_kills` | Mended: `a_payroll_that_has_begun_says_so_while_the_mint_is_silent`. It came with the search for other devices' payments. |

A wallet that the new release has made or restored does not look for an earlier release's locks. If a device of `1de76c81` takes its words over and pays a request, both can pay it. The changelog tells members to upgrade all their devices.

## What held

| what | checked by | result |
|---|---|---|
| Backdating a fresh block | reading, and a new simulated test | Each view of the term up to the finalization has a notarized block, at most one higher than the last. So the backdated view has a fresh one, and no certificate from there on is older than the boot. The test shows one finalization, 0 to 13 views later: the guardian votes from 12 on, and not before. It fails if the code goes back one view more. |
| A seal's note in the run file | reading | The reserve draws its run at each start, so an image has another. |
| "Never opened" | reading | Its widening let backups without anchors open. [That is undone](founding-once.md). |
| The lease on deposits | reading | It holds through a pause. A reserve whose machine is suspended does not count that time, and could take a deposit after a wind-down. Such a deposit is still credited. Not tried. |
| A claim must rebuild | reading | A payer that reshapes a withheld claim can only move value among the payee's own outputs. With a second tag it cannot sign one at all. |
| Keys | 24 keys raced by three devices with kills, and a payroll across a restore | Each was paid once, and the words found every note. |
| Second tags | reading, and the probe's new `second_tags` | One winner in each of 40 races of six. A forged, missing or repeated second tag is rejected, and uses up none. |
| [Slots](slots.md) | real processes: 150 unpaid requests, locks taken offline or never shown, two payers of one request, an image of the payee, and a take-back during the restore | The payee's words found all 22,407, once. A build without slots found none. |
| Void notes, links after a restart, a root for each request | reading | Nothing found. |

## What cannot be done

The earlier cases of [the servers](review-of-the-six-rules.md#what-cannot-be-done) and [the wallets](review-of-paying-once.md#what-cannot-be-done) stand. Three of them rest on a promise that could be given up:
images of all on unaided healing, snapshots on payments without the reserve, and an exact copy on naming no note unasked.

| new case | verdict |
|---|---|
| [Images of t ceremony folders and the reserve](founding-once.md#what-cannot-be-done) | The bits are the same, but only because a new mint may open with f down. A roll call of all n would remove it. It contradicted the fault model, which now names it. |
| A final token that was never reissued | It does not stand. The bits were the same only because the payer filed nothing. [It now does](slots.md). |

## The changed fault tests

[The earlier list](tests-changed-by-the-redesigns.md) was read against its rules, and not against every difference again. What it calls narrower is so. These changed later:

| test | verdict |
|---|---|
| `--accept-risk` after an objection about votes | As strict again, since the rows must bear the objection out. |
| `lost_rotation.rs` | As strict. Two guardians bring the reserve to the same state, and the stranger has a test of its own. |
| `snapshots_with_memory_…`, and backups that stay closed | As strict on the promise: nothing is issued, and nobody is live. Narrower in that one snapshot must return to the check, while the others may stay behind it. |
| `payments/sale.py`, and three scenarios | Stricter, and as strict. |
| Five tests of `many.rs` | As strict. `a_key_pays_once_…` no longer leaves a payment in flight, but `keys.rs` does so at every moment. |

The reviewer changed six scenes of the probe.

| scene | why it failed | now |
|---|---|---|
| `all_from_backups_in_an_outage` | It read a balance at a reserve that waits for its guardians. | The keeper gives the word first, so the wait cannot hide a second payout. |
| `replayed_page` | Its deposit never reached such a reserve, and its relay dropped the guardians' passes. | The reserve's answer is lost, and the scene asserts that the money has moved. |
| `restore_notices` | It forbade the documented look at the wallet's next tag. | It allows one tag, which no request has had. Later a restore came to leave a token with a key valid. The copy must now repeat that token, and then take it back. |
| `status_without_quorum` | It sought the reserve's metrics at a guardian. | It asks both. |
| `amounts_in_a_unit` | Its payroll paid the payer's own account, which is now refused. | It pays another. |
| `keys_amid_kills` | Error 736 is now 738. | The same rule. |

### A second reading

A second model, which wrote none of them, read those six changes and every change to the outside checker since `1de76c81`.

| change | verdict |
|---|---|
| `chain.py` follows stamped heads | **Laxer, and mended.** It took each head's word for its era, so a new or an earlier era passed in any run. An era now never falls, and rises only if more than f disks were lost. |
| `status_without_quorum` | **Laxer, and mended.** A guardian's metric could be found at the reserve. Each is now sought where its alert reads it. |
| `all_from_backups_in_an_outage`, `replayed_page` | Stricter. Each asserts that its set-up has happened. |
| `restore_notices` | As strict, given the documented look-up and the token that stays valid. The sum of 5,000 is still demanded. |
| `amounts_in_a_unit`, `keys_amid_kills` | As strict. |
| statement 9, and the proof of a false era | As strict. The proof must show its lie. A guardian's word on the open era is parsed but not judged. |
| amendments in `chain.py`, `rules.sql` and `amendments.py` | As strict without an amendment. With one, a 205 is not checked to come after the retirement, since a refusal has no position. |
| `campaign.py` | As strict. Only the new plan excuses kills, and no more than it has made. |
| `forger.py`, refusals in the reserve's journal, `bench.py` | They add cases. |
| the probe's true folders, after a reboot in place of a kill | Narrower, as [listed](tests-changed-by-the-redesigns.md#outdated-by-the-design). |

## Every run

All but one are of release builds. **No whole run has passed,** and none showed a double spend or lost money.

| what | program | seed | result |
|---|---|---|---|
| the workload `rollbacks` | `135c04b3` | 680921 | passed |
| the probe, whole | `2d5782d2` | 841845 | 131 of 137 parts kept, in 21 minutes. The six above failed on their own set-up. |
| those six, as they were mended | `2d5782d2` | 841845 | all kept. `status_without_quorum` took two more runs, and `replayed_page` six, each after a change to the scene. |
| `second_tags` | `e60d914a` | 23896 | kept |
| the probe, whole | `e60d914a` | 523668 | 134 of 138 kept, in 20 minutes, at a load of up to 800. The other four follow. |
| `wages_amid_kills` | a debug build with the fix above | 523668 | It had broken P76. Kept. |
| `restore_notices` | `e60d914a` | 523668 | It had expected a restore to take back a token with a key. Kept, as changed. |
| `mixtures` | `e60d914a` | 523668 | Run once more by itself, unchanged, at a load of about 100. Kept, in 427 s. |

In that whole run `mixtures` broke P32 by its limit of 600 s for all its faults. It was serving to the end: 4,503 receipts in the last fault, with a longest gap of 20 s. One fault took 258 s, where it had taken 45 s in the first run.
`stuffing_leader` ran out of time too, since its cheat twice lost its term. It was not run again. The likely cause of both is the load, but that run did not pass them.

**Not tried:** slots that a bystander has taken, the replacement of a guardian, staged programs and the bank, which all came later. `rollbacks`, `lost_history` and `slow_refill` were not run again after `135c04b3`.
