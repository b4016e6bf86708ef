# Bug 1481: with two bad guardians, the slowest requests take longer than in release 0.5

**Open.** A comparison with release 0.5 found it. [The runs](../runs/real-wallets.md) have the details.

**How it shows.** `two_bad.toml` at 15,000 a second had a p99 of 6,697 ms, 1,078 ms and unanswered, where 0.5 had 2,073, 870 and 964. At 0.55 of that rate it had 652 ms against 594.

**The cause** is unknown. The hosts took 15 to 29% of the worst guardian's time in these runs, so chance is not ruled out.

**The test** is that workload, which CI does not run.

**The question for separate machines.** Is the new code slower than 0.5 at all, once the order of the runs and the hosts are allowed for? Seven guardians, four gateways and four generators of 8 cores are to run four pairs, in the order ABBA, at a rate that leaves the guardians a quarter of their time.
