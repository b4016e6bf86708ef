# Bug 22: A restored backup shares its notes with tokens that are still out

**Mended.**

## How it showed

Back up at 1,000, send 600, put the backup back, and restore. The payee claimed the 600, and the wallet went on showing 1,000 and paid with spent notes.

## The cause

A restore reissued only the notes that the files did not know. A token that is made offline leaves no trace at the mint, so the files' own notes looked sound.

## The fix

A restore takes *all* notes out of the balance, and reissues them with those that it finds. It does so in its first write, so that a restore which is cut short
leaves nothing to pay with. It first sees that the mint answers, so with no network it changes nothing. Notes that prove spent get a line in the history.

## The tests

In [`restores.rs`](../crates/wallet/tests/wallet/restores.rs), `a_restored_backup_does_not_share_its_notes…` showed 1,000 for 400 before the fix, and `a_backup_pays_nobody_between…` failed too. The scripted case now passes.
Two older tests expected a repeated restore to have the amount 0. They now expect the balance.

## Cost

Every restore pays the fees for the whole balance, and nothing can be spent until it is done. At a mint that has closed its keyset, it redeems that balance.
