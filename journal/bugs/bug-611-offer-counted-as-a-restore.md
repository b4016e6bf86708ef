# Bug 611: An offer counted as a restore, and a request was paid twice

**Found by** a separate test of the wallets.

**How it showed.** An overtaken web wallet began a restore, and left its offer alone. The other device paid a request. The first got new money, and paid it too.

**Cause.** The search cleared `hasMetOther`, though an offer leaves the other device its money.

**Fix.** An offer keeps the flag, and sets it if the search has found another device's notes or spends. As in the command-line wallet, so does a payment whose notes prove spent.

**Cost.** A wallet with such an offer pays no request in person until the member takes it up.

**Test.** `web/test/paid-once.test.ts`.
