# A separate review of the recovery rules

**The question.** Can real processes be made to lose a receipt, spend a note twice, pay or debit twice, or stay closed where the documents say that they heal?
The reviewer wrote none of [the guardians' rules](no-folder-vouches-for-itself.md), [the reserve's](reserve-waits.md) or [its replacement](replacing-the-reserve.md).

**The method.** Seven guardians, a reserve and a gateway ran as debug builds on a loaded machine. Up to nine command-line wallets paid, deposited and redeemed meanwhile, and two raced for each token.
Each command and its answer was recorded. In the end a stranger tried every token again, each member redeemed all, and the mint was audited. That is a few requests a second: only `upgrade.loaded` had real load.
An image is a folder that is put back with its anchor. A reboot takes the run file.

## What it found

| find | cause | outcome |
|---|---|---|
| **A note was spent twice** by five images, with two true disks off | The reserve's image was from before the first opening. "Never opened" then let any ledger through with no roll call. | Only an empty ledger passes that way. `a_reserve_from_before_the_first_opening_spares_images_no_roll_call` |
| **A note was spent twice** by five plain backups from the time of a seal, and the reserve's | They heard "sealed" again, and noted that in their run files. A true guardian then told the reserve of the old restart, and stopped. The note opened the next era with no roll call. | The note names the reserve's run, and counts only for a restart that was approved in it. `images_from_the_time_of_a_seal_need_a_roll_call_in_the_next_era` |
| Tests hung by chance in a signed restart | Guardians that stop between their votes and the block leave rows that ask for `--accept-risk`, as designed. | The tests add it on that objection alone. |
| After a halt, five untouched folders stayed closed | The images had ordered a second copy of an old request, so their rows named another block. | The guide now sends operators on to `--accept-loss`, which lost nothing. |
| After a restore of the reserve and a joint reboot, the audit had no verdict | A copy's rows open nobody. | The guide now asks for the operators' word. |
| After a new reserve, a wallet's first `check` waited out its timeout | It resumes operations before it asks for amendments. | Not mended. The second `check` finishes. |

Both double spends were in ways through the gate that were added to the six rules, and that no model has. Both tests fail without their fixes.
The second did not show while the true guardian stayed up, since its probe told the others of their lost votes.
To drop that shortcut would have been simpler, but every restart `--without` a guardian would then need three operators' words too.

## What held

| promise | tried | result |
|---|---|---|
| Crashes, pauses and power cuts cost only time | all killed with the reserve down; all rebooted; the reserve paused through reboots | healed unaided |
| Operators can end either wait | three words with a guardian off; five with the reserve down | opened |
| Within f no answer is wrong | one backup and one empty disk | healed unaided |
| Beyond f the mint waits | three to six images, with and without reboots; three empty disks | closed, until a signed restart that lost nothing |
| A shown receipt halts, and a halt is final | images of all, then reboots and seven words | stayed halted |
| The reserve's losses are noticed | an image from before a debit, and from an earlier era; `go-alone` on it; a restored backup | no second debit, and fully backed after the top-up |
| Only t operators name a new reserve | four approvals, and then the fifth | nothing changed at four |
| The upgrade from `1de76c81` loses nothing | `upgrade.paying` as written, with `--reboot`, and with `--reserve-last`; an idle mint with a guardian off | 145, 129 and 138 tokens paid once, and 141 after the fixes. A reboot took five words, as the guide says. |
| The same at 500 requests a second | `upgrade.loaded` | 44,099 requests, and no rule was broken |

The first four rows ran as storms of nine faults in a random order: 1,150 commands before the fixes, and 1,162 and 1,198 after them. A first storm timed out, since it expected four images to heal with no restart.
After a loss at the reserve, members' sums were not exact: nobody replayed the keeper's records, and lost deposits go back to their payers.

By reading, every step that names a new reserve needs t operators' signatures, holds in one era, and cannot bring a key back.

## What cannot be done

Each of the eight arguments stands.

| case | the test of its default | remark |
|---|---|---|
| images of all | `images_of_every_disk_that_knew_of_a_receipt_open_and_halt_once_it_is_shown` | Its other form is [images from before the first opening](founding-once.md). |
| snapshots while the reserve is down | `snapshots_with_memory_return_to_the_gate_once_the_reserve_is_back` | |
| a vote that only cheats heard | only the model, L05 | |
| a power cut with the reserve away | `after_a_power_cut_with_the_reserve_down_the_mint_waits_until_operators_give_their_word` | |
| a lost movement | `an_image_that_lacks_a_pinned_movement_gives_no_verdict_and_has_no_approvals` | By reading, a balance can show a movement that is not pinned yet. Only a verdict is safe to rely on. |
| too many refusals | `after_a_flood_an_overdraft_is_undecided_until_it_expires` | |
| withheld shares | `while_withheld_shares_halt_the_mint_guardians_say_only_that_ordering_works` | It covers only cheats that would give shares to guardians. |
| an ended era | `a_statement_that_names_an_era_which_has_ended_counts_as_silence` | |

**Not tried:** cheats, partitions, snapshots with memory, real power cuts, and two reserves that run at once.

## After the review

The first fix let only an empty ledger open on the reserve's word that the mint had never opened. That also shut out every folder that starts with a made-up past, so no benchmark and no test of the recovery suite could begin.
The rule now also takes a folder that has never had an anchor from an opening. Images and copies still need the roll call or a word. Backups of `c2d3a44`, which have no anchor, do not.
[That is closed too](founding-once.md), and the lab gives its made-up folders their operators' word.

The tests' operators add `--accept-risk` whenever a restart objects that the reserve has votes above the ledger. A second reader found that slightly less strict: a false objection would pass there, and only a unit test and `silent.rs` would notice it.
They now first read the rows, and assert that f+1 vote above the ledger.
