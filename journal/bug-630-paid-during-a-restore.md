# Bug 630: a request that is paid during a restore is paid again

**Open. Found by** a separate test of the wallets, in two runs of two with each wallet.

**How it shows.** Device B restores. After its search, and before its reissue is ordered, device A pays a request. B's reissue is refused for A's notes. B then pays the same request, where error 727 is due.

**Cause.** The search clears the flag that says that the wallet has met another device, and a refusal sets it only for a payment: see `wallet/src/finish.rs` and `web/core/wallet/steps.ts`.

**Left to try.** Set the flag when a restore's reissue loses a note that was in no token. No test shows the bug yet.
