# A review of the last changed tests

A separate review compared the existing tests and checks of `d1e1bb31` with those of `d7947661`. **They were read and not run.** New tests were not judged.

## Weaker

| test | verdict | reason |
|---|---|---|
| the probe's `pay_fees` | weaker, also on a new mint | The reserve was down before the amendment, so the fees were surely still owed when the guardians were killed and one lost its disk. Now it is up until after the last approval, and may have paid by then. A payout of fees that a restart forgets could pass. Approvals need the reserve, so let a proxy hold back only the payouts, as in `reserve_rules`. |
| the shop's `…_reads_no_token`, now `…_reads_nothing` | stricter for the removed key, but one check is gone | Five reads must now get error 757. But it had also asserted that events hold no refund's token, and we found no other test of that. A token in an event could pass. |
| `founders_images_stop_for_a_gateway_that_has_the_handover_and_no_later_receipt` | weaker, and it says so | It passed, and is now expected to fail, since the mend of bug 1003 was taken out. The images serve again. Its last step, a restart from the newcomer's ledger, is gone. |
| the probe's `market_day` | somewhat weaker | The token of every lock that the words find was judged at the mint. Now only unclaimed ones are, and the rest count as made on the word of the wallet's history. A line for a cheque that was never made could pass. Lost money still shows in the final sum. |
| the probe's `shop_doors` | slightly weaker | The balance had to be whole at once, and now has 60 s. A refused call that ties money up for a while could pass. Spendable plus pending could be checked at once. |
| the benchmark's `stale_disk` | a narrower fault | All folders are now copied at one instant, in every workload. None has a peer's copy with a vote that the voter's own lacks, so a fault in that case could pass. `lost_history` needs this, but storms do not. |
| `test_one_address_takes_only_its_share_…` (bug 1047) | stricter on the bound, narrower in its load | 400 calls in turn must exceed 312 lines if no limit holds. But no calls come at once any more, so a race past the address's share could pass. |
| `slow-mint.test.ts`, the wait for a silent mint | one limit is reversed, on purpose | After an outage a payment had to end within 6 s. Now it must take the whole timeout, which is the mend of bug 1323, and has no upper limit. Waiting several timeouts could pass. |
| `.config/nextest.toml` | the same limits, in easier conditions | Two tests with limits in real time now run last, on a quiet machine. A delay that shows only under load could pass. |

## As strict, or stricter

| test | verdict | reason |
|---|---|---|
| the wallet's `keys.rs` | as strict | Every play checks the money, and any wrong one fails at once. Only the demand that a race took place has ten tries. |
| `others_stand_in_for_slow_verifiers` | as strict | The same five rounds must be prompt. Stand-ins are counted in the first four, and not the last four. The first payment now comes 2 s after the delay begins. |
| reserve-server's `rows.rs` | as strict | Earlier releases kept no checksum in `application_id`, so 0 makes the downgrade true. No assertion changed. |
| `last_copy.rs`, `reserve_restored.rs`, `handover.rs`, `leaver.rs` | as strict | Each demands the same outcome, now under the mark of an open bug: 764, 1303, 1658 and 1657. A mark fails on any other outcome. |
| guardian's `delays.rs` | as strict | It asserts the wait that it had marked. That bug 1244 is a limit was upheld by another review. |
| ordering's `long_timeouts.rs` | as strict | The seeds, 15 s and 60 s are the same. A new case has the mark of bug 1620. |
| ordering's `rot.rs` | stricter | The same bits flip and the same bytes are compared. A new test pins which rot passes for a tear. |
| the shop's `each_token_pays_one_order_once_…` | as strict | Paid orders are counted in the books, after the call for events, and that call must get 757. |
| `notices.test.ts` | as strict | The warning, the badge and the empty balance stand. Its slow mint has moved to `slow-mint.test.ts`, where no spent note may be handed out at all. |
| `memory-mint.ts` | as strict | It only answers one more call, the enrolment. |
| `test_open_commands.py` | stricter | Three marks became assertions. Two now read standard error, and each has a further check. |
| `test_hints.py`, `reversion.rs` | stricter | The words must find the 500. A true folder must start after a reversion. |
| `lost_seatings.rs`, `lost_state.rs`, `world.rs`, the test of bug 1043 | as strict | The gateway is no longer paused. The rest is moved code, beside new tests. |
| the probe's scenes and checker, for an old mint | as strict on a new mint | The offsets are then 0, the domain is the mint's id, and the draws are the same. |
| the probe's `reserve_rules` | as strict | Guardians reach the reserve through a proxy that drops their deliveries. Its rules are the same. |
| the probe's `two_cheats` and flips in the index | as strict | They skip files that are no proofs, and empty ones. As before, `two_cheats` does not demand that any proof was fetched. |
| the lab's cheats | stricter | Their votes now count in later eras. |

## The table of checks that are strict again

Each row that [bug 1321](bugs/bug-1321-laxer-tests.md) has gained agrees with the code. Its earlier tables were not checked again.

| test | verdict | reason |
|---|---|---|
| `lost_history` | stricter | A gate must hold throughout. But see `stale_disk` above. |
| `obstructor` | stricter | It excuses no wait for a cheat's pledge in a first replacement with t honest guardians who stay. |
| `pruning_past_cheats` | stricter | The 90 s begin before the load. |
| the probe's checker | stricter | Refusals need t signers, and receipts must outlast the last restart. Both have doctored records. |
| the benchmark's operators | stricter | A command has one try unless a fault could explain its failure. |
| `seeded_day` | stricter | A call that has had its answer gets no extra sale. |
| the test of bug 1043 | stricter | The second test is there, and the first is unchanged. |
| the test of bug 1047 | mixed | See above. |
| `a_name_is_reached_…` | stricter | It had no limit, and has 30 s. |

## Since

The shop's check is back, as `events_hold_no_refunds_token`. Six more are strict again. [Bug 1321](bugs/bug-1321-laxer-tests.md) has those, and the two that are left.
