# Bug 640: A device that has not read a restore's notice can still pay the same request

**Open. Found by** the work on [bug 630](bug-630-paid-during-a-restore.md), whose fix leaves it. A separate test of the wallets found the last two cases, which are older than that fix.

**How it shows.** The old device pays with money that came after the restore's search, and the new one pays the same request. It takes one of these:

- The old device wrote its lock down before the notice, and the mint orders it after the new one has looked.
- The old device has never read a notice, and is empty when it first does. It then skips the pages between the first and the last.
- The old device is a command line whose gateways are down. It cannot read the notices, and locks through the guardians, with only a general warning. To refuse would stop every wallet from paying a request past its gateways.
- Both devices were restored empty, and pay at once. Each files its notice and looks for locks, but does not read the notices again.

**Cause.** The ledger cannot tell that two locks answer one request. Bug 630 has what that would cost. To skip no page would have every new wallet read the whole list.

**Tests.** [`known_bugs.rs`](../crates/wallet/tests/wallet/known_bugs.rs) and `web/test/known-bugs.test.ts`, which are expected to fail.
