# Bug 1484: behind a named proxy, one caller had the other members turned away

**Mended.** A separate test of the gateway found it. Release 0.5 does not have it.

**How it showed.** Behind nginx, one caller kept 4,000 calls under way. 33 and 47 of 120 members got error 301.

**The cause.** The door ranked connections by their peer, and turned them away before it had read `X-Forwarded-For`.

**The fix.** A named proxy's connection comes in at once, and each of its calls waits at the door under its caller's address. The proxy pays only for the calls that are let in.
In a first try it also paid for reading the others. A crowd of five times the budget then took it all, and 8 of 1,000 were served.

**What it costs.** To refuse a call behind a proxy now takes a task and reading its headers.

**The tests.** transport: `behind_a_named_proxy_a_flood_is_turned_away_and_other_callers_are_not` and `a_crowd_behind_a_named_proxy_is_served_at_the_budgets_pace`.
