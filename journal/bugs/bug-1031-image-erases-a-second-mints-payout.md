# Bug 1031: with two mints, an image erased a settled payout of the second

**Mended.** Found by a separate test of the reserve.

**How it showed.** The second mint's guardians had settled a payout, and the reserve started from an image of a second earlier. The witness confirmed it. Its next entry replaced the payout in the mirror, and the second mint was left short.

**The cause.** Every mint could pin all that the mirror had, but only the witness's pin is asked at a start.

**The fix.** Another mint may pin only what t of the witness's guardians have pinned.

**What it costs.** A second mint settles a payout one round of the witness's ordering later, and not at all while the witness is closed. Its deposits waited for the witness already.

**The tests.** reserve-server: `witnesses::another_mint_pins_no_more_than_the_witness_has`. The model `mirror`, variant `SecondMintPinsTheMirror`.
