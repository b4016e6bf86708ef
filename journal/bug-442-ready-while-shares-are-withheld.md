# Bug 442: guardians are ready while withheld shares halt the mint

**Open.** Known since [bug 10](bug-10-status-says-open.md).

**How it shows.** One of seven guardians is down, and two vote but withhold their shares, which makes more than f faults. No note is issued, and each honest guardian says that the mint is open.

**The cause.** Shares go to clients, so no guardian sees another's. Ordering, which it does see, goes on.

**What could mend it.** Each guardian could collect its peers' shares of a recent request, as a client does, though a cheat could answer only those calls. Gateways could report missing shares, but anybody can run one and raise a false alarm. Neither was built.

**The test.** testkit's cheats: `guardians_notice_that_withheld_shares_halt_the_mint`, which is expected to fail.
