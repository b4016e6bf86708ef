# A shop refused a token in doubt, and never answered for one under the fee

**Found by** a separate review, from reading.

**How it showed.** A backup that was restored in the middle of a delivery answered `spent` to a token for which its original had signed `paid`. A request for no more than the fee, which only other software can make, threw at each delivery.

**Cause.** Every ending but `done` was taken for a refusal, and error 711 was not turned into an answer.

**Fix.** A token that ended as `unknown` stays `pending`, since the shop can neither sign for it nor deny it. One that the fee would eat is `too_little`.

Two more leads were no bugs. A partly spent token is never `paid`: a delivery fits one request, which is all or nothing. `accept` did drop its salt before it wrote, but put it back on failure. It now drops nothing.

**Cost.** The payer of a token in doubt waits until the member takes it back or asks the shop.

**Test.** `web/test/asking.test.ts`.
