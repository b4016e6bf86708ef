# Bug 382: a gateway never mentions a name that does not resolve

**Found by.** A separate test of the operators' tools.

**How it showed.** It reached too few guardians, and its log said nothing.

**Cause.** Only a version mismatch was logged above `debug`.

**Fix.** A failed look-up or a malformed address is logged too, once until it changes or a dial succeeds.

**Test.** `servers::a_gateway_names_the_guardian_that_it_cannot_look_up`. It uses a malformed name, so that it needs no resolver.
