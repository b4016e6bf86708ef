# Bug 47: one member, one cheat or a slow link stops the payouts

**Mended,** for the most part by [the new payouts](../payouts.md).

**How it showed.** A member filled the reserve's piles with his own old attestations, which guardians never delivered. A cheat filled the one limit on unpaid payouts, and at that limit reissues were
turned away too. Through a slow link, a backlog of 600 was never paid.

**The cause.** Guardians delivered the lowest ids, and the reserve kept the lowest positions. The limit was one for all. Four calls shared one timeout.

**The fix.** The new payouts go oldest first, in one call, and each lane and address has its own room. Two things remained.

- That one call could hold 8,192 payouts, or 1.3 MB, and had 15 s. A narrow link never carried it, and the same went out again. Now a delivery that fails is followed by one of 128, and if that passes, the next is a quarter as long as the first. A prompt answer doubles it.
- One gateway could bring 14,000 unpaid payouts, where [the promise](../runs/first-list-of-promises.md) says about 10,000. A first fix made the room 21,000, of which one address got half, so several could still leave twice what was promised.
  Now anybody may bring redemptions until 10,000 wait. A seventh as much again is kept for addresses that hold fewer places than are free, so 11,428 is the most.

**The tests.** cheats: `a_backlog_is_paid_through_a_slow_and_narrow_link_to_the_reserve`, which fails if deliveries do not shrink, and the rest of `payouts::`.
reserve: `a_backlog_longer_than_the_piles_is_paid_while_cheats_flood`. The probe's `many_unpaid_payouts` accepted 10,500, turned away no reissue at the limit, and saw each paid once.

**A separate review** found that at first only a timeout shortened a delivery. A stranger who held 250 unfinished bodies of 1.1 MB at a real reserve had it hang up on 4 of 4 calls as long as a full delivery, each in 0.2 s.
Such a backlog would never have cleared, nor behind a proxy that limits bodies. cheats: `a_backlog_is_paid_although_long_deliveries_are_hung_up_on` paid none of 600 before this was mended.
The probe's `wedged_payouts`, `far_reserve` and `many_unpaid_payouts` were then run again, and kept their promises.

A later review found that the short delivery went out even if the guardian had halted for lost history during the long one. Now it asks again whether it may deliver.
cheats: `a_guardian_that_halts_during_a_delivery_makes_no_other` fails without that. The member's attack is now in CI too:
`a_member_cannot_wedge_the_payouts_with_the_guardians_word_on_his_oldest_ones` fails if a long backlog goes out by its 512 lowest ids.
guardian: `redemptions_are_turned_away_at_ten_thousand_and_no_crowd_leaves_many_more` holds the figures for every size of federation. `many_unpaid_payouts` now accepts 9,996.

**What it cost.** The ledger's rule has changed: a lane of seven holds 1,632 and not 4,000. So an outage of the reserve turns redemptions away sooner. Beside a flooder at one address, the others are sure of an eighth of the room, where they had half. At 10,000 a second through one
gateway, up to 6,000 had been unpaid at a time. We could not run that again on a quiet machine. A separate review ran it at 2,000 a second on a crowded one, beside the program from before: neither turned a redemption away, and both missed the limit on latency.

**What is left.** The link must carry 128 payouts, or 21 KB, and their answer in 15 s. While the reserve is down, members behind one gateway share that gateway's room.
