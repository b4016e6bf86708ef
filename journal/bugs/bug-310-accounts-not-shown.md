# The screens hid the accounts that held a member's money

**Found by** a separate test of the screens, in Chromium with touch.

**How it showed.** Redeem said "Your account at the reserve" and paid a fresh one, so a debit at the address shown was refused. A restored phone showed those accounts nowhere, and told a member whose money was there to check each word. The sum lacked what another phone had redeemed.

**Cause.** The screens showed one address beside the sum of all accounts, and judged the words by the notes alone. A device learned of accounts only by its own payouts and by a restore.

**Fix.** A redemption says that its account is new, and shows the address. Deposit lists each account that holds money. A restore that finds no cash asks the reserve before it doubts the words. A member can have the wallet look for another device's accounts.

Paying the standing account was the other way, and would link all of a member's payouts in the public journal.

**Cost.** Looking for accounts shows the mint what a restore does, so it is done only when asked. Until then the sum is of the accounts that this device knows.

**Test.** `web/browser-test/reserve.test.ts`.
