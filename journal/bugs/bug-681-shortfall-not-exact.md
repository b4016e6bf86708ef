# Bug 681: the audit stated a shortfall as exact that was not

**Found by** a separate review of the documents' caveats.

**How it showed.** On real processes, the audit said "a shortfall of 108" for one of 100, and "a shortfall of 100" for one of 108.

| cause | fix |
|---|---|
| A true payout that was dated beyond the ledger counted as a theft. | The audit asks the ledger about those too. |
| The checkpoint's shortfall ignored the fees since. | They are taken off. |
| The first round with any shortfall ended the audit, though reports lagged or payouts were unsettled. | Up to four more rounds. |
| Thieves with t keys can have another payout made under a true request's id. | The audit calls the sum a lower bound unless it can rule that out. |

**The fix.** A sum is stated plainly only if more than f current reports each account for every payout, and give the same sum by a second reckoning: what was lost, less fees and top-ups.
Otherwise a second sentence calls it a lower bound or an estimate. The verdict does not depend on that.

We set out to have guardians show each redemption's payout. The ledger keeps only a position under a request's id, and its record under a tag that no auditor knows. So that takes a new index in every ledger and checkpoint, and was not built.

**The cost.** An audit that finds a shortfall may take 4 s longer. A reserve that has lost settled payouts gets a lower bound even if the sum is exact, since the ledger's chain cannot then vouch for the others.

**The tests.** federation: `a_shortfall_that_may_be_greater_is_not_stated_as_exact`, `a_true_payout_under_a_false_date_adds_nothing_to_a_shortfall`.
audit: `a_shortfall_is_called_exact_or_a_lower_bound_only_if_it_is`, `the_fees_since_a_checkpoint_cover_a_loss_from_before_it`.
