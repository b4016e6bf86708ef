# Bug 1100: a restored shop signs its webhooks with a secret that was replaced

**Partly mended.** A separate test of the wallets and the shop found it. After `webhook-secret --rotate` and a restore of an older backup, the receiver refused every event until it was given up.

**The cause.** Only the books had the secret.

**The fix.** A rotation is filed as a mark, under a key that follows from the old secret, and the new one follows from the mark's text. Each start follows those marks from the secret that its books have (`crates/shop/src/secrets.rs`). The command waits for the mark, or [files it itself](bug-1098-shop-answers-from-an-old-image.md).
An empty shop can file no mark, so the command also writes that text to a small file in `wallet/`. No existing file could hold it: the books are what is lost, and the running shop holds the wallet's database.

| Option | Why not |
|---|---|
| A new secret at each restore | It stops the webhooks of every shop, also one that has never rotated. |
| One list for all secrets | New books on old words would drop the secret that their owner has just been shown. |

**What it costs.** One change for each rotation, and one more read at a start. Until that is answered, restored books sign with and print the old secret.

**What is open.** A shop that its own payout has emptied files no mark, so the old secret is back if it loses its books and its wallet before its next sale. The one cure has [lost in bug 1098](bug-1098-shop-answers-from-an-old-image.md#what-is-open). `a_secret_that_was_replaced_after_a_whole_payout_stays_replaced_after_a_restore` is expected to fail.

**The limit.** A shop that has never held a note, or one whose mint is down, can file nothing, and the command says so. If the books and the wallet are both lost before the shop has caught up on that, the backup, the words and the ledger are as if there had been no rotation. So it is with rotations by release 0.5. The receiver then refuses the events, and `/v1/events` keeps them.

The tests are `a_replaced_webhook_secret_stays_replaced_after_a_restore` and the one for an empty shop after it.
