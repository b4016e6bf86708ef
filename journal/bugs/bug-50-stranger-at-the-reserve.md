# Bug 50: a stranger stops the reserve, and can fill its memory

**Mended,** by [the attack on the prices](../siege.md) and [the new payouts](../payouts.md).

**How it showed.** 0.6 Mbit/s of calls for the last page of a long history stopped deposits and payouts. So did false receipts. 400 large bodies took the reserve to 2 GB.

**The cause.** A page was found by counting past all before it. The book's one thread checked signatures. Any 4,096 calls could wait for it, uncounted.

**The fix.** Each payer's transfers are numbered. Signatures are checked before the line, and a call pays before it joins it. A call's memory is counted until it is answered, and
[its connection's too](bug-46-http2-burst.md).

**The tests.** reserve: `the_last_of_many_transfers_is_found_without_passing_the_others`, `a_flood_of_dear_calls_waits_outside_the_line_for_the_book`, `a_delivery_is_bounded_and_holds_only_redemptions`;
transport: `a_call_that_waits_for_its_answer_still_counts_as_memory`. The three first cases were run again. The page takes 0.4 ms and not 9 to 15, a deposit and a redemption took 0.1 s each under either flood,
and the bodies took the reserve to 376 MiB. The false receipts and the bodies had the old form, which the reserve now rejects as malformed.
A separate review sent them in the new form, from 200 addresses, and saw each rejected for its signature. Under either flood a deposit and a redemption took 0.3 s at most, and bodies of 6.5 MB took the reserve to 326 MiB.

A later review took each part of the fix out, and saw its test fail: a page found with `OFFSET`, a page of the journal that pays nothing, and a call whose place is dropped with its body.
With no bound on a delivery's payouts the third test still passed, since its delivery also has too many bulletins. `neither_few_long_bulletins_nor_many_short_ones_pass_those_bounds` tells the two apart.

**What it cost.** The reserve's database has another table.

**What is left.** Transfers are free in this simulated reserve, so they can fill its disk. What a flood from hundreds of addresses leaves to guardians is [bug 64](bug-64-dense-reads.md).
