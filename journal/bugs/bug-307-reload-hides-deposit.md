# A reload hid a deposit that went through

**Found by** a separate test of the screens, in Chromium with touch.

**How it showed.** The page came back with an empty form, which invited the same deposit again. So did Send, Redeem and Receive.

**Cause.** Only the running call knew where to go next.

**Fix.** The screen notes the next operation's number in the browser's history entry before it begins. After a reload it shows the operation, if one was written. Deposit also lists the deposits that wait.

**Cost.** None.

**Test.** `web/browser-test/outages.test.ts`.
