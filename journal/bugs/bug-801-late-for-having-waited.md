# Bug 801: A token that came in time was `late`

**Found by** a separate review. The fix of [bug 743](bug-743-rush-silences-a-shop.md) caused it, and no release has it.

**How it showed.** A shop got more than eight deliveries while the mint was silent. Those whose requests expired in the queue were refused.

**Cause.** The expiry is checked in the write that takes the token, and that write now waited for a turn.

**Fix.** A delivery stops waiting 30 s before its request expires. That takes a timer, since no turn need end by then.

To judge by the time of arrival would need none, but is unsound. A repeat that reaches another process after the expiry would be told `late`, and the first copy would then take the token.

**Cost.** Deliveries in their request's last 30 s are not limited to eight, so a rush of those is as slow as before bug 743. If the process stalls through all of that time, a waiting one is still `late`, and its payer takes the token back.

**Test.** "a token that came in time is not late" in `web/test/requests.test.ts`.
