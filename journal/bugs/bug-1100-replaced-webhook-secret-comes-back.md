# Bug 1100: a restored shop signs its webhooks with a secret that was replaced

**Open.** A separate test of the wallets and the shop found it. After `webhook-secret --rotate` and a restore of an older backup, the receiver refuses every event until it is given up. `/v1/events` keeps them.

Only the books have the secret. The guide now has a step for it, which is no fix.

A new secret at each restore would stop the webhooks of every shop, also one that has never rotated. The running shop could file each new secret as a mark, and read those at its start. That misses a shop with no note, and was not built.

`a_replaced_webhook_secret_stays_replaced_after_a_restore` is expected to fail.
