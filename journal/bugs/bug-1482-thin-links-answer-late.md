# Bug 1482: a burst on thin links is answered too late

**Open.** The benchmark found it. [The runs](../runs/real-wallets.md) have the details.

**How it shows.** `thin_links.toml` allows 2 s for the slowest 1% of the answers in its burst. They took 2.8 s, and 3.2 s in release 0.5, on one machine.

**The cause** is unknown.

**The test** is that workload, which CI does not run.
