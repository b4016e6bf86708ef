# Bug 1072: many small cash-outs cost the keeper the bank's charges

**Open.** Found by [a separate review](../review-of-the-bank-for-members.md).

**How it shows.** One member enrols many names, and cashes out one cent to each. The export has a transfer for each, and the bank may charge for every one.

**The cause.** Nothing but the least coin bounds a payout from below, and a payout has no fee. Either would be a new term of the reserve's, which wallets must show before a member redeems.

**Without a new term.** These were weighed, and none was built.

| rule | why it fails |
|---|---|
| One transfer for each member in an export | A member is a key, and keys are free. |
| One for each IBAN, and the rest waits | The rest is paid by later exports, at the same charge each. |
| Merge the payouts to one IBAN | They have other names, which banks check, and a returned transfer could not be refunded to one member. Some banks give out IBANs for nothing. |

One person with a hundred keys and IBANs leaves the same books as a hundred members who each cash out their last cent. So any rule that bounds the first must refuse or charge the second, and that is a term. `export` shows whom it pays before the keeper uploads it.

**The test,** which is expected to fail. reserve-server: `one_member_cannot_fill_an_export_with_single_cents`.
