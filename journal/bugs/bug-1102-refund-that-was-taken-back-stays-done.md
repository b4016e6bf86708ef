# Bug 1102: a refund that the owner has taken back stays `done`

**Open.** A separate test of the shop found it. After `take-back` of a refund that nobody has claimed, the API still shows its dead token, and a new refund of that order gets error 755. The shop has the money, and can pay it as a payout.

The books write a transfer's ending once, and nothing holds them against the wallet afterwards. A fix would end such a refund at the next start, and close its key's next tag so that the ledger's list no longer counts it. None was tried.

`an_order_whose_refund_was_taken_back_can_be_refunded_again` is expected to fail.
