# Bug 820: The example shop signed `paid` for an order that it never recorded

**Found by** a separate test of the wallets.

**How it showed.** The shop died before it heard that its reissue was accepted, and its folder's backup was put back. The payer then got `paid` and a proof, but `orders/` never got a file, and nothing was logged.

**Cause.** The example handed over only a delivery that has an operation. A `paid` that comes from a [mark](bug-303-restored-shop.md) has none.

**Fix.** Before it answers, it writes such an order to `to-check/`, and logs it. `orders/` would not do: it went back with the folder, so the goods may have been packed.

**Cost.** A person must look. The shop learns of the order only if its payer delivers again.

**Test.** `web/browser-test/shop.test.ts`.
