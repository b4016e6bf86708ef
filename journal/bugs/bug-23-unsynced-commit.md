# Bug 23: After a kill, the wallet acts on a commit that is not on its disk

**Mended.**

## How it showed

A command was killed at its last sync. The next one sent the request or printed the token, and a power cut then took the operation out of the wallet.

## The cause

SQLite commits by removing its journal, and then syncs the folder. The next process saw the removal in the page cache, and synced nothing.

## The fix

`Store::open` syncs the folder before it reads anything. For a new wallet it also syncs the folders above.

## The tests

`a_token_that_was_printed_after_a_kill_outlasts_a_power_cut`, in [`mishaps.rs`](../../crates/harbormint/tests/wallet/mishaps.rs), kills a `send` at each of its syncs, and brings back a journal whose
removal was never synced. With the program from before the fix, the wallet forgot a token that it had printed. The probe's `power_cut_killed_wallet`, which
first showed the bug with real power cuts, now passes.

## Cost

One more sync in each command.

## The web wallet

**Mended.**

The library acted on whatever its store gave it, so with a store that can show a write which a kill left unsynced, it had this bug. Now a wallet writes the purse once more before it first sends a stored request or shows its history. `web/test/endings.test.ts` kills each kind of payment inside every write, and allows no call and no token until the next write. All four failed before the fix.

Chromium 156 seems not to need it. Under `strace`, after a `kill -9`, it wrote the recovered log to a table and synced that when the page opened the database, also with the earlier build. Other browsers and a real power cut were not tried.

It costs one write for each page that is opened.

At first the history and its tokens were shown even if that write failed, so a kill, a full disk and a power cut together could undo a token. A separate review closed that, and found that `accept` told a till of an earlier acceptance that was not yet on disk. Now both throw until a write succeeds, and the page shows only the backup. A test in `endings.test.ts` and one in Chromium (`mishaps.test.ts`) failed before. So a page that is opened with a full disk shows no balance and no history.
