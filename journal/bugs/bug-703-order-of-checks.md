# Bug 703: a request with a bad output and a forged note got the wrong error

**Found by** a separate check of the promises.

**How it showed.** It got 111. The protocol checks outputs before notes, which gives 110, as `977a911` did.

**The cause.** Outputs are now checked last, together with signing them.

**The fix.** The outputs of a request with a forged note are checked too. A sound request takes the same path as before.

**The cost.** A forgery takes that check more. It already forfeits 50 µs for each output, where signing one is priced at 20. We did not run the floods again.
Guardians of `c2d3a44` still say 111. Both numbers reject the request.

**The test.** The case "an invalid point to sign, and forged notes", in the protocol's `requests.rs`.
