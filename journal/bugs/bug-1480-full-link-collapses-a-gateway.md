# Bug 1480: a crowd that fills a gateway's link collapses it

**Open.** [The benchmark with real wallets](../runs/real-wallets.md#real-wallets-at-the-peak) found it, on `bbf7c6b2`. No answer was wrong in the runs that could be checked.

**How it shows.** 15,000 real wallets a second came to four gateways, and the busiest got about 4,800 of them. From the first 10 s on, all four together served 1,000 to 2,900 a second, while their machines were 31 to 54% idle.

**The cause** is shown only in part. Those machines send all packets through one thread, which passes about 5,000 new connections a second. It was 84 to 99% busy, and each gateway sent 4,000 to 11,000 packets again each second.
Packets are then lost before [the door](../one-door.md) can turn anybody away. A wallet whose connection is silent asks `/ready`, and later opens another, so the busiest gateway accepted 8,600 connections a second.
Three of the doors also turned thousands away in the first seconds, on hosts that took up to 35% of their time. We do not know which came first.

**What was tried.** Gathering HTTP/2's frames raised the limit by about a third. Six gateways did not collapse.

**What could mend it.** The door could count lost packets as waiting, and so let fewer in. Wallets could pause before they dial again after silence, as they do after a refusal.

**The test** is [`wallets/two_bad.toml`](../../workloads/wallets/two_bad.toml) on such machines. CI does not run it.
