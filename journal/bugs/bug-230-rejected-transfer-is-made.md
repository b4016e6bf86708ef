# Bug 230: a rejected transfer could be made later

**Since then** [the reserve waits for its guardians](../reserve-waits.md), which ends what remained here. The rest of this entry describes the earlier fix.

**Found by** a separate review.

**How it showed.** A key that had never had money signed a transfer, and got `no_funds`. Once the money was there, anybody who had seen the transfer could have it made.
And the faucet's signed refusal, 605, was not recorded, so a faucet that opened later gave a second verdict.

**The cause.** A final refusal takes a record, and keys are free: see [bug 82](bug-82-free-transfers.md).

**The fix.** Refusals that no payer has room for share a room of 512, and are then signed and final. So are the faucet's. When that room is full a payer gets no verdict, and the rejection says that the transfer may yet be made.
The faucet's refusal is then signed with no record, as before, or wallets would wait for ever.
We tried 4,096 first, which `a_strangers_transfers_do_not_fill_the_disk` does not allow. Our wallets read the balance first, so they use none of it.

**The cost.** About 100 kB.

**What remains, and why no fix is possible.** Anybody can fill the shared room, and then it is as before for keys that never had money.
A stranger can sign more transfers than any disk can tell apart. So for some transfer, "rejected, credited, sent again" and "credited, sent" leave the same state and the same call, and the second must be made.
To have every transfer expire would do, but refuses all that wallets have stored and that documented clients make. A client that needs a bound can set [an expiry](../../docs/reserve-api.md#rules).

**The tests.** reserve-server: `a_transfer_that_was_rejected_is_never_made`.
`a_transfer_that_was_rejected_after_a_flood_is_never_made` is expected to fail.
