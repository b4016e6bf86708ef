# A real payment was called "no new payment"

**Found by** a separate test of the screens, in Chromium with touch.

**How it showed.** The second of two who paid one request was refused with error 718, and so was any payer after the stall's page had reloaded. The tokens were locked, so the payers could not take them back. Once recovered they were filed as "Restore".

**Cause.** The wallet forgot a request at its first token, so that data that is put back could not take that token again. A reload lost all requests.

**Fix.** It goes on waiting, and remembers in memory which notes it has taken. The page hands that memory over a reload in `sessionStorage`: written as it unloads, deleted as it loads, and believed only after a reload. The request is in the page's address, so it is shown again. A recovered token is filed as "Received", and error 718 no longer denies that it is a payment.

Storing the requests in the purse was the other way. A copy would then call a token paid that its original had taken offline.

**Cost.** A wallet that was closed, or a tab that the phone has discarded, still needs the network and a tap on "Recover it".

**Test.** `web/browser-test/stall.test.ts` and `web/test/asking.test.ts`.
