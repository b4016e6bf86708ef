# Bug 1072: many small cash-outs cost the keeper the bank's charges

**Open.** Found by [a separate review](../review-of-the-bank-for-members.md).

**How it shows.** One member enrols many names, and cashes out one cent to each. The export has a transfer for each, and the bank may charge for every one.

**The cause.** Nothing but the least coin bounds a payout from below, and a payout has no fee. Either would be a new term of the reserve's, which wallets must show before a member redeems.

**The test,** which is expected to fail. reserve-server: `one_member_cannot_fill_an_export_with_single_cents`.
