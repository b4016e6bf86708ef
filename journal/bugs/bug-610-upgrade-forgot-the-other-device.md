# Bug 610: An upgrade misjudged whether a wallet had met another device

**Found by** a separate test of the wallets, in the fixes of [bug 547](bug-547-image-pays-a-request-again.md) and [bug 562](bug-562-paid-on-the-other-device.md).

**How it showed.** A wallet that was overtaken under `c2d3a44` paid a request again after its upgrade. And a command-line wallet that had been restored got error 727.

**Cause.** The web wallet had no migration for the flag. The command-line wallet's looked for an `overtaken` line after the last restore. But a search writes such a line itself, and a wallet whose money was all in a token has none.

**Fix.** Both look for any sign of another device after the last finished search. In the web wallet, the line that looks for deposits marks that moment.
The command-line wallet's history can be the same whether the line after a restore is its own or a later one's. So it reads the list of notices once more, and sees whether the last of its words is its own. That is a new value of `suspicion`, and names no note.

**Cost.** One reading of the whole list. Until then such a wallet can pay offline, as can any that has not yet heard of a restore.
A web wallet that `c2d3a44` migrated with a request in flight looks overtaken, and needs a restore to pay in person.

**The rest.** A restore by `c2d3a44` listed no lock that was claimed, so that wallet could pay its request again. Any wallet that was restored before its upgrade now looks for locks once, as in [bug 630](bug-630-paid-during-a-restore.md). That shows the tags of its other series again, and ties one payment to them.
At first it looked as soon as it was online. A separate review found that this showed the past of members who never pay a request, so it now waits until one is paid.

**Tests.** [`migration.rs`](../../crates/wallet/tests/wallet/migration.rs), `takeovers.rs`, `web/test/paid-once.test.ts` and `web/test/takeovers.test.ts`.
