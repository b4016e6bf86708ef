# Bug 252: After the mint or the reserve lost history, money could not be found

## How it showed

Separate tests restarted a mint with `--accept-loss`. The words then restored 1,000 of 6,700 if a device's first request was lost, or 100 in a row. An old device missed its own restore notice. A deposit that the reserve had lost and now refused stayed pending, and no later one was claimed.

## The cause

The wallet trusted that a record stays, and that the list of notices never gets shorter. It dropped the reserve's refusal, and took one deposit's trouble for that of all.

## The fix

A position shows how many losses there were. On a new one the wallet reads the notices from the start, draws a new series, and reissues its balance there. A refused deposit fails unless the mint has accepted its claim, and `check` takes it up again if the reserve lists it. Each deposit gets its turn.

## The cost

The usual fee, unasked, once for each accepted loss. The reissue also covers notes from lost requests, whose inputs the restart has revived. So a restore can find both: the member above ended with 7,700. That is part of the loss that the operators accept. The database's version is 7.

## The test

[`losses.rs`](../../crates/wallet/tests/wallet/losses.rs), and [`migration.rs`](../../crates/wallet/tests/wallet/migration.rs) for version 6.
