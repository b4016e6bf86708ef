# Bug 1492: a refund's link opened nothing

**Mended.** A separate test of the screens found it.

**How it showed.** The web wallet showed its first screen at a link with a token, and the customer got nothing.

**The cause.** It had no route for a token.

**The fix.** Such a link opens **Receive** with the token filled in. It costs nothing.

**The test.** browser: `a link with a token, as a shop's refund has, offers that token`.
