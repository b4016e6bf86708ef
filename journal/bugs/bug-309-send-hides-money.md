# Losing the signal in Send hid the money that waited

**Found by** a separate test of the screens, in Chromium with touch.

**How it showed.** Of 1,000 the screen showed a balance of 296, and nothing of the 704 whose change was on its way.

**Cause.** Only the first screen showed what the balance leaves out.

**Fix.** One part shows it, wherever the balance is shown.

**Cost.** None.

**Test.** `web/browser-test/outages.test.ts`.
