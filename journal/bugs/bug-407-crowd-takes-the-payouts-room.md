# Bug 407: while the reserve is down, a stranger can take all room for payouts

**Open.** It is what [bug 47](bug-47-payouts.md) left. Nothing is lost: others' redemptions wait in their wallets until the reserve is back, and nobody could be paid before that.

## The cause

The ledger holds 11,428 unpaid payouts, and shares that room by address. Each new address may take half of what is left, so about ten take it all.
Members are anonymous, so nothing tells those addresses from ten members' gateways: both send the same valid redemptions, each backed by money that its sender gives up.

| option | why not |
|---|---|
| one place for each address in the last eighth | It then takes 204 addresses in place of ten. And a gateway is one address, so in a flood with the reserve up, all its members would share one place. |
| no bound | The unpaid payouts are in every checkpoint, so a stranger could grow that without end. |
| put an accepted redemption out for a newcomer | It has a receipt. |

These were reasoned, and not built. Any bounded room can be filled while nothing leaves it, so a rule can only change the number of addresses.

## The test

guardian: `a_stranger_with_ten_addresses_leaves_room_while_nothing_is_paid` is expected to fail.

We first wrote it for a simulated mint of four, where 16 addresses shut a member out in 15 runs of 20 on one seed. So that run does not repeat by its seed. We did not trace why, and suspect the order in which a `HashMap` of watches expires.
