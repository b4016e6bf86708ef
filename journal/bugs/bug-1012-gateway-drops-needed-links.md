# Bug 1012: a gateway dropped the links that its receipt needed, and served disk images

**Mended.** A separate test of the fixes for changed rosters found it. Release 0.5 did not have it.
Two of four guardians were replaced, and the founders' images were put back. Only one founder had signed the gateway's receipt, so nobody halted. The gateway dropped its links, and paid a token again.

## The cause

A gateway that finds its receipt's roster lost puts the lost seatings into the receipt, to show it. In the next round it asked whether that receipt verifies without the links. By those seatings it did.

## The fix

`spares_receipt` judges the receipt without its seatings. It costs nothing.
`a_gateway_keeps_the_links_of_a_receipt_that_halts_nobody` shows it.
