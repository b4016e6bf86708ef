# Bug 1320: a restore of a long past takes minutes

**Open.** It is what [bug 1124](bug-1124-restore-never-ends.md#what-it-costs-and-what-is-left) leaves. The restore ends, with the right balance.

**How it shows.** A browser takes half a minute or more for thousands of notes, and either wallet takes minutes after tens of thousands of payments. With 30,000 unclaimed locks it takes about 50 minutes.

**The cause.** Each unclaimed lock and each payout account takes a call, and a gateway allows an address ten a second by default. The browser's time has not been traced.

**No test** shows it, and no workload has a browser.
