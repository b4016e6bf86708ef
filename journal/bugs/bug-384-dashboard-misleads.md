# Bug 384: the dashboard shows 50.00 EUR as 5,000, and hides a wind-down

**Found by.** A separate test of the operators' tools.

**How it showed.** So did `status`. "Payouts under way" was a count among amounts. With three guardians down every row was red. `status localhost:7402` gave "builder error".

**Cause.** The overview had neither the unit nor the amendments. `unready` had the colour of `down`. An address needed a scheme.

**Fix.** Amounts are in the unit, payouts under way are an amount, and the headline has the notice. `unready` is amber. An address with no scheme is HTTP. JSON keeps whole numbers.

**Test.** `dashboard::status_shows_amounts_in_the_mints_unit_and_a_wind_down`, and `dashboard.test.ts` in Chromium. No test checks the colour.
