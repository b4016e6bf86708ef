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

In [`restores.rs`](../../crates/wallet/tests/wallet/restores.rs), `a_restored_backup_does_not_share_its_notes…` showed 1,000 for 400 before the fix, and `a_backup_pays_nobody_between…` failed too. The scripted case now passes.
Two older tests expected a repeated restore to have the amount 0. They now expect the balance.

## Cost

Every restore pays the fees for the whole balance, and nothing can be spent until it is done. At a mint that has closed its keyset, it redeems that balance.

## The web wallet

**Mended.**

The web wallet kept its held notes through a restore too. Now the write that begins a restore takes them out of the balance, and they are reissued with the notes that are found. So a backup cannot pay with them even while its search gets no answer. Its pending operations are marked as shared, as for bug 21. If such an operation finds its notes spent, the original may have completed it, so it is shown as "Not known" and not as failed.

`web/test/restores.test.ts` has the first case, a search that is stuck, and a payment that the original completed. All three failed before the fix. A fourth, with a request in flight in the backup, fails if operations are not marked.

Every restore now pays the fees for the whole balance, and nothing can be spent until it has reached the mint.

A separate review found that the mark comes too late in a browser, where a backup carries on as soon as it is opened, before anyone can press Restore. And an original never learns of its copy. Either showed "Failed" for a redemption or a lock that the other had made. Now every redemption, lock or locked token whose notes prove spent is "Not known", and says that only a copy could have completed it. An unlocked token that proves spent is still "Not received", since a cheating payer looks the same, and its page names the other possibility. Five more tests in `restores.test.ts` failed before that, and the random histories no longer excuse any "Failed". The price is that a phone which was merely overtaken also says "Not known".
