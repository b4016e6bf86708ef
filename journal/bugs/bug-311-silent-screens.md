# Screens were silent in an outage, and kept what no longer held

**Found by** a separate test of the screens, in Chromium with touch.

**How it showed.** For 30 to 42 s there was only a spinner, or nothing. An error stayed on Deposit after the account was credited. A closing mint still offered deposits.

**Cause.** A screen heard only of a call's end, an error was cleared only by the next try, and a wind-down only added a notice.

**Fix.** Any wait says so after 4 s. That needs a timer, since the library's own ends the call. An error goes when its form is edited or the reserve's sum changes. A closing mint shows the accounts and no form.

**Cost.** None.

**Test.** `web/browser-test/outages.test.ts`, `reserve.test.ts` and `requests.test.ts`.
