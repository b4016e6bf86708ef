# A separate review: tests that changed between `756fd7ec` and `d1e1bb31`

Is each older test, workload, model and checker as strict as before? The reviewer is a model that wrote none of the changes. It read the diff, and built and ran nothing.

Most are as strict or stricter. These are not.

## Weaker

| check | what it has lost | the smallest cure |
|---|---|---|
| ordering's new `long_timeouts` | One seed left a guardian behind after 15 s. Nobody traced that, and the limit became 60 s. | Go back to 15 s, and keep that seed as an expected failure. |
| the campaign `lost_history` | No guardian has to wait at the gate, so a run can pass without trying it. | Copy all folders at one instant, and assert it again. |
| the simulator's `obstructor` | It replaces any cheat whose pledge the ledger awaits, even if the ledger should not need it. | Excuse none in a first replacement in which t honest guardians stay. |
| the probe's `pruning_past_cheats` | Its 90 s begin only after the new load has had up to 60 s. | Start the clock first. |
| the probe's rule "at rest" | It no longer judges readings between the last restart and the last payout. Its old demand was too wide. | Demand of those the receipts from before that restart. |
| the benchmark's operators | They repeat a failed command even if no fault explains it. | Repeat only in workloads with such a fault. |
| the shop's `seeded_day` | A sale frees any transfer that is pending at an empty shop. That is documented only for one that has not ended. | Sell only if the call has had no answer yet. |
| the expected failure of bug 1101 | It is gone, but would still fail. A mark for each cancellation would mend it, so this is a choice. | Put it back. |
| two expected failures of bug 477 | They are gone, and the behaviour is the same. | Put them back. |
| the test of bug 1043 | It waits for the first mint's mirror, which avoids the case that is left. | Add a case that pauses its guardians first, and must end outdated. |
| the test of bug 1047 | Fifty payees come at once and can share a line, so it could pass with no limit on an address. A unit test has that limit. | Send one at a time. |
| the test of bug 231 | It calls the book with 40 shared lines. No test has the server, or the real 262,144. | Keep the run on real processes as a long check. |
| the test of bug 1243 | The old one was wrong, and the new one has the real attack. But it runs no guardian. | Have guardians finish such a rotation. |
| the shop's benchmark | Its cheques now have a root, so it avoids those of release 0.5, which have become slower. | Keep an option for them. |

The rule on `/ready` also excuses more: the 5 s after a quorum has returned. The old rule was wrong there, and a doctored record bounds the excuse, so it can stay.

## Stricter

- The history's checker, the simulator's excuse for double votes, the model of a start, `together`, its power cuts, and the probe's `restart_without_history` and true folders.
- The former expected failures of bugs 683, 764, 874, 905, 1100, 1102, 1107, 1110, 1132, 1153, 1248, 1305, 1324, 1326 and 1451.
- The tests of lost seatings, the reserve's backup under load, the hashes and the wages.

## As strict

All others. Some follow a deliberate change of the product: single copies, the wallet's longer wait, an image's expiring orders, the door's debts and the workers' jobs. Those of bugs 1240 to 1242 are as [the last review](review-of-the-door-and-six-limits.md) asked.

## The checks of bug 1321

| check | as strict as it once was? |
|---|---|
| `together` | Yes, but it has not passed with the new operators. |
| simulated changes of size | No. A cheat may still be replaced, and the 120 s then begin anew. |
| the mirror's tests | Mostly. They now have damage, cheats and pruning, but no load. |
| the history's checker | Yes. But the probe still takes a refusal with f+1 signers. |
| the simulator | In part. Members retry an unattested deposit for ever after any seating. No seed has reached the new excuse, and one fails with [bug 1562](bugs/bug-1562-young-mint-waits-for-an-old-row.md), which has no expected failure. |
| true folders | Yes, for four guardians. |
| ordering's cheats | Yes, for three attacks. `wide_lanes` has a reason for its 60 ms. |
| the wages and the store | Yes. |
| the package | Its options are read. Its units and its release have never run. |
| failures by chance | No. `stuffing_leader` and `rollbacks` remain, and four others were loosened, as above. |

## New tests

Each can fail, but `a_name_is_reached_although_its_first_address_is_silent` has no limit of time, so a slow fallback would pass.

`operators_repeat_a_command_that_has_failed` may fail by chance: its command must fail within an outage of 4 s. So may the test of a token behind a silent reserve, if the sale outlasts the rest of the payout's wait.

The drawn disasters of `reserve_drawn`, the two tests of `reversion` and the two with 20,000 enrolments may take over two minutes.
