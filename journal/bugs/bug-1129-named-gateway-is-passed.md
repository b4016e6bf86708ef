# Bug 1129: a payment goes past a gateway that is named

**Mended.** A separate test of the wallets found it.

The manual says that `--gateway URL` uses only that gateway. If it was down, a payment went to the guardians, which saw the member's address. Such a command now has no other route, and leaves the payment pending.
Gateways that `join` has kept are still passed when none answers.

`a_payment_does_not_go_past_a_gateway_that_is_named` shows it.
