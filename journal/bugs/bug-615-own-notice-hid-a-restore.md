# Bug 615: The reissue after a loss hid another device's restore

**Found by** a separate review.

**How it showed.** A second device restored the words and paid a request. The first heard of a loss by a receipt, reissued its balance, read the notices, and paid that request too.

**Cause.** The command-line wallet let only the last notice count. But the reissue after a loss files one with no search.

**Fix.** As in the web wallet, a search writes down which notices are no news, and any other counts. They go in `own_notices`.
The web wallet had the opposite fault: after a loss it took a used first tag of its new series for another device at work. It now passes that tag, as the other wallet does.

**Cost.** A row for each request that a restore finds. A wallet that was restored before its upgrade, and has read no notices between that and a loss, may need another restore.

**Tests.** [`losses.rs`](../../crates/wallet/tests/wallet/losses.rs) and `web/test/losses.test.ts`.
