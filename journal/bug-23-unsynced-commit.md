# Bug 23: After a kill, the wallet acts on a commit that is not on its disk

**Mended.**

## How it showed

A command was killed at its last sync. The next one sent the request or printed the token, and a power cut then took the operation out of the wallet.

## The cause

SQLite commits by removing its journal, and then syncs the folder. The next process saw the removal in the page cache, and synced nothing.

## The fix

`Store::open` syncs the folder before it reads anything. For a new wallet it also syncs the folders above.

## The tests

`a_token_that_was_printed_after_a_kill_outlasts_a_power_cut`, in [`mishaps.rs`](../crates/harbormint/tests/wallet/mishaps.rs), kills a `send` at each of its syncs, and brings back a journal whose
removal was never synced. With the program from before the fix, the wallet forgot a token that it had printed. The probe's `power_cut_killed_wallet`, which
first showed the bug with real power cuts, now passes.

## Cost

One more sync in each command.
