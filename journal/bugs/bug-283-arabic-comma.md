# Bug 283: The Arabic comma sent a thousand times the amount

**Found by** a separate test of the web wallet.

**How it showed.** At a mint with three decimals, `12،500` made a token of 12,500.000.

**Cause.** The fix of bug 270 read that comma as an apostrophe, and trusted every apostrophe to group thousands.

**Fix.** It is a comma. At a mint with decimals, one apostrophe before three digits is as doubtful as any other mark.

**Cost.** `1'250` is refused there in Swiss German too.

**Test.** `web/test/unit.test.ts`.
