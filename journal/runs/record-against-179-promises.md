# A record against 179 promises

[A table](promises-at-5a532f41.md) has each one as it stood. These are the runs behind that table.

## At `2f2188b`

A separate test recorded three runs of `2f2188b`, with about 9,600 receipts, amid kills, reboots, backups, lost disks, signed restarts and an upgrade from `c2d3a44`. They show no wrong answer and no loss.
It also ran about 40 scenes of the probe, and a script for each of seven open bugs. Its rates were low, and it left out the web wallet.

97 promises were kept, 17 broken and 65 not reached. "Kept" means only that those runs show no breach, and many were tried only in part: an open bug that was not run may still break one.
Three were broken by our own first fixes of bugs 206 and 432: see [620](../bugs/bug-620-vouching-closed-the-mint.md) and [621](../bugs/bug-621-upgrade-tried-twice.md).

## At `5a532f41`

Three separate tests ran side by side, on unchanged programs. The machine's load reached 580, so their times say little.

| test | what it did | what it found |
|---|---|---|
| Clients' records | It recorded 4, 5, 6, 7 and 10 guardians amid kills, reboots, cuts, old and empty disks, signed restarts, cheats, lossy QUIC and a rolling upgrade, at tens of requests a second. Its checker caught 20 of 20 doctored records. | No loss within f. Bugs [682](../bugs/bug-682-look-up-keeps-a-new-mint-closed.md), [703](../bugs/bug-703-order-of-checks.md) and [704](../bugs/bug-704-empty-list-in-the-config.md). |
| The wallets and shops | It killed writers of a `NodeStore` 648 times, took 261 orders at two shops through faults, held 263 random steps against their quotes, and opened browser profiles of both earlier releases. | Bugs [641](../bugs/bug-641-paid-for-a-rest-that-came-twice.md), [740](../bugs/bug-740-example-shop-hands-over-twice.md), [741](../bugs/bug-741-waiting-deposit-counted-twice.md), [742](../bugs/bug-742-small-differences-of-the-wallets.md), [743](../bugs/bug-743-rush-silences-a-shop.md) and [744](../bugs/bug-744-three-prices-with-a-fee.md). |
| The operators' tools | It followed the procedures of the operating guide, the amendments' page and the changelog as written, mostly at a mint whose reserve and one guardian had moved. | Bugs [683](../bugs/bug-683-repair-ignores-amendments.md), [684](../bugs/bug-684-upgrade-stops-deposits.md), [685](../bugs/bug-685-reserve-ignores-moved-file.md), [701](../bugs/bug-701-bad-sectors-in-one-chunk.md), [702](../bugs/bug-702-shared-flip-beside-own.md) and 704. Its leads gave [760](../bugs/bug-760-link-with-a-percent-sign.md), [761](../bugs/bug-761-false-alarms-of-a-full-disk.md), [762](../bugs/bug-762-draft-of-a-key-file.md), [763](../bugs/bug-763-flipped-bits-in-all-checkpoints.md) and [765](../bugs/bug-765-panic-when-votes-vanish.md). |

Three procedures failed as written: a repair after a move (683), a repair of damage at every guardian (701 and 702), and the first step of the upgrade from `977a911` (684).
The systemd unit, and the guide's steps for links, a flood and serving the web wallet, were not tried. Nor were 31 guardians, or any peak rate.

All but 744 have been mended since, each with a test. The table counts their promises as kept on the strength of those tests.
It also counts a promise as broken if an open bug breaks it, though no run tried that bug. The first count did not, so the two cannot be compared.
