# Payouts

## The problem

One cheat that redeemed 4,000 units a second [blocked everyone's redemptions](floods.md). There were four causes.

- The limit of 10,000 unpaid payouts was checked at admission, which a cheat skips, and it was one for all lanes.
- Payouts went by id, so a member's could wait behind ever newer ones.
- A guardian delivered 512 each 200 ms, every one with its own Merkle path. Each acknowledgement had its own
  signature, made once for each guardian that asked and checked by that guardian twice and by two more.
  That is over 30 signature operations for a payout. About 1,300 a second got through.
- A guardian at the limit said "busy", which a gateway takes for overload.

## What was chosen

**The ledger keeps the room,** 28,000 / n for each lane, and *defers* what does not fit. Little's law gives the size: a
payout is settled about half a second after its acceptance, and one gateway, which gets half, must be able to bring 10,000 a
second. More would let f cheats put over a second's work ahead of a member. Full books add 2.3 MB to a checkpoint.

**A guardian shares its own room by a dynamic threshold:** an address may hold fewer places than are free. A fixed quota
would be too small for a gateway, or be filled by a few addresses.

**A delivery is bulletins, and its acknowledgement is one signature** over the ids. The ledger settles only the oldest payout. The
hash chain is as it was, and the history checker, which used to guess which payout a change settles, now knows.
The price: a payout that the reserve cannot cover, which takes more than f faults, holds up the acknowledgement of all later ones.

Not built:

| option | why not |
|---|---|
| the reserve signs "all up to position P" | It cannot see gaps, since most positions are reissues. |
| it signs the end of a hash chain over the redemptions | That saves 32 bytes a payout in each lane, where the request has 400 or more, and adds 32 to each in the books. |
| it holds only each guardian's latest delivery | Any client can get a guardian's bulletin, and could displace the true delivery with it. Keeping the lowest positions is safe. |
| one bulletin for a delivery | Its paths would have 12 hashes and not 7, and a receipt in the journal 2.5 KB and not 1.7. |

## Measured

All on one 32-core machine that other work kept at a load of 15 to 150, so these are lower bounds, and single runs unless two are given.

| `cargo run --release -p harbormint-reserve --example payouts`, 80 ms round trips | payouts a second |
|---|---|
| SQLite's default cache and log | 13,450; 13,232 |
| 128 MiB for each | 14,284; 16,292 |

The bottleneck is now the reserve's one thread, which keeps the book. It took 47% of that program's processor time.

| seven guardians, 80 ms round trips | what happened |
|---|---|
| `floods/redemptions.toml`, with two cheats | Passed. About 8,000 a second were paid, with about 3,000 unpaid, and the cheats' 8,000 once. Members' p99 was 512 ms for reissues and 1,434 for the slowest other kind. |
| 1,125 redemptions and 375 reissues a second from one address, the reserve frozen for 26 s | Twice: unpaid payouts stopped at 14,000, and all were paid once. While the room was full, reissues had a p99 of 293 to 373 ms in the quieter run, against 290 before. As 14,000 held-back redemptions then came in, it reached 1,188 for a second, and the generator fell behind. |
| `payouts.toml`, beside the whole test suite | All were paid, but it **failed** its limits, with p99s of 1,128 and 4,172 ms and a generator that fell behind. Payouts took so long that the one address met its share of the room. |
| the same build, at a load of 15 | Passed: 10,000 a second, p99 325 ms, 3,700 to 6,000 unpaid, and none turned away. |

## What we got wrong

We took "reissues are not affected" as shown by a freeze of 26 s. A [separate check](runs/promise-checks.md#what-failed) froze the reserve for 62 s, and the
slowest 1% of reissues took 12 to 18 s. Each redemption that came back was handed to five guardians in turn before it was told "no room" again, and those calls
filled the HTTP/2 connections that reissues shared with them. A gateway now lets only 256 try while others have just been refused room. The same seed then had a p99 of 632 ms.

That was half of it. The limit lapsed a second after the last "no room", and with another seed, on eight cores, the 20,000 that then came together had reissues
turned away for 4 s. So the limit now grows by a quarter each second. That took the run's p99 from 2,697 ms to 596.
