# Bug 242: A backup that was copied over the folder passed for the original

## How it showed

A separate test of the command-line wallet backed a stall up, ran `check`, and put the backup back with `cp -a`. The wallet showed 871 of 19,505, and printed a spent token.

## The cause

Only a new operation replaced the anchor. Finishing a pending one spent notes under the old anchor, whose inode `cp` keeps.

## The fix

Each write that drafts a request replaces the anchor.

## The cost

One more file is made and synced for each such write.

## The test

[`backups.rs`](../../crates/harbormint/tests/wallet/backups.rs).
