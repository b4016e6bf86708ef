# Bug 543: A redemption that was half paid exited with 1

## How it showed

A separate review of the documents saw that error 723 had no status. It was 1, which promises that nothing was paid. A script that repeats such a command pays the first parts twice.

## The cause

Every operation that had failed gave status 1.

## The fix

Such a redemption exits with 3. The error's `paid` says how much has gone.

## The cost

A script that looked for 723 under status 1 must look under 3.

## The test

In [`report.rs`](../../crates/harbormint/src/wallet/report.rs).
