# Bug 647: The web library differed from the documents in two answers

**Found by** a separate test of the wallets.

**How it showed.** A proof with a forged note was error 111, where 734 is due. And a shop's refusal with HTTP status 202 was believed.

**Cause.** The notes' own error was passed on, and any status from 200 to 299 counted as an answer.

**Fix.** Such a proof is error 734, and only status 200 is an answer.

**Cost.** A caller's own `fetch` must give `status`, as the standard one does.

**Tests.** `web/test/requests.test.ts` and `web/test/http.test.ts`.
