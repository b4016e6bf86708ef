# Bug 227: a transfer with a fee could land past its expiry

**Found by** a separate reading of the reserve's rules.

**How it showed.** With a fee, a transfer that expires at N movements was made as movement N + 1.

**The cause.** The fee is a movement of its own, and was added after the check.

**The fix.** Such a transfer is refused as expired. The keeper may drop the fee before the journal grows, so the refusal is recorded until it has. It counts among its payer's 64.

**The test.** reserve-server: `a_fee_does_not_push_its_transfer_past_the_expiry`.
