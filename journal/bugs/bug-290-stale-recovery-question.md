# Bug 290: The question about one token stayed beside the next

**Found by** a separate test of the web wallet, from reading.

**How it showed.** At a mint with a fee, "Receive 740?" came back after a token of 30 was entered.

**Cause.** The question outlived the text that it was about.

**Fix.** It goes when the text changes.

**Cost.** None.

**Test.** `web/browser-test/rivals.test.ts`.
