# Bug 646: A second deposit was refused though the account covered it

**Found by** a separate test of the wallets.

**How it showed.** While a deposit of 5,000 waited for the mint, one of 2,000 got error 602 beside "At the reserve 5,000".

**Cause.** The web wallet took every deposit that was `transferring` off the account's balance. But that step lasts until the mint has attested the transfer.

**Fix.** It first asks the reserve which of them it has made, and takes off only the others.

**Cost.** Two more questions, and only while such a deposit waits. A transfer that is made between that list and the balance still counts twice, for that one call.

**Test.** `web/test/accounts.test.ts`.
