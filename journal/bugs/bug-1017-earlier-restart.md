# Bug 1017: a client took a restart from before a seating for the one that had lost it

**Mended for a client that has the handover. Open for one that lacks it.** It was the rest of [bug 1013](bug-1013-seating-dropped-without-restart.md), and was seen while that was mended. For additions and removals, release 0.5 does not have it.

A roster signed a restart. Later, images were taken, a guardian was seated, and all the images were put back. Their eras showed a restart by that roster, so a client with no recent receipt dropped the seating, and could take a token that had been paid since.

## The cause

A link names no era, so the client could not tell whether the restart came before it.

## The fix

Both wallets and the gateway [keep the eras up to their last handover](bug-1450-answers-of-those-who-stayed.md). They drop a seating only for eras that lack its handover, and have a restart which did not lead to it.
A gateway that shows the true eras beside the images' reports gains nothing. `Handovers::loss` has the rule, and `signerOfLoss` in the web wallet.

A mint update that has a seating now ends with its writer's handovers, in both wallets. The web wallet keeps the signed steps for that. A wallet of 0.5 cannot read such an update, and has to be upgraded or go online.

## What is left

A wallet may have a seating and never get its handover: it had the link while it, its gateway or the writer of its mint update ran 0.5, or in the moment before the handover, and has not been online since.

- In one history the roster restarts, images are taken, the guardian is seated, and the images are put back.
- In the other, backups are taken, the guardian is seated, and the roster restarts from the backups.

The links and the restart can have the same bytes in both, and the second must not strand the wallet. So it drops the seating, unless a recent receipt needs it. It is then no worse off than a wallet that has never heard of the change.

A link that named its era would close this. Wallets of 0.5 could not read a new kind of change. An existing kind that does nothing, such as the removal of a gateway that nobody has, could carry the number.
That was not built: it would not cover the seatings that exist, nor a restart between an order and its seating, and operators with different releases would propose different amendments.

[A separate review](../review-of-the-door-and-six-limits.md) upheld this as a limit only for links that exist already, in a wallet whose program never had or kept the handover, which has no receipt that needs them and hears only the images. Mint updates are mended since. The rest is a bug.
Those who endorse a future seating know the era that it ends, and could sign that beside the link. That also covers the moment before the handover, and a restart between an order and its seating. That wallets of 0.5 could not read it is only a cost.

## The tests

`a_client_takes_no_restart_from_before_a_seating_for_its_loss`, `a_client_with_the_handover_knows_which_restart_has_lost_its_seating`, and "a wallet takes no restart from before a seating for its loss" in `web/test/replacements.test.ts`.
`a_mint_update_carries_the_handovers_so_that_its_reader_keeps_the_seating`, and its twin in that file, have the update.
The first also has a client with the links alone, for which it is expected to fail.
