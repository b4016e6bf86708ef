# Bug 562: An overtaken web wallet paid a request that the other device had paid

**Found by** the probe, in the command-line wallet.

**How it showed.** A restore or a copy paid a request. The first device then got new money, and paid it again.

**Cause.** Only a restore lists the locks of another series. A copy's were listed only if the wallet met its tag before a payment, and not in a deposit.

**Fix.** After another device's notice, or a refusal for a tag that it has not used, the wallet pays no request in person until it is restored (error 727). That is a new flag, since a doubt ends as soon as the notes are checked.

**Cost.** A member who goes back to an old phone must restore it to pay requests.

**Test.** `web/test/paid-once.test.ts`.
