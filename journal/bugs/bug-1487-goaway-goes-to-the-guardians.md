# Bug 1487: an orderly end of an HTTP/2 connection sent a payment to the guardians

**Mended for usual settings.** A separate test of the gateway found it. Release 0.5 does not have it.

**How it showed.** nginx ends a connection after 1,000 calls. `pay-many` then went to the guardians, who saw the member's address.

**The cause.** Calls that the server had declared unhandled counted as a failure of the gateway.

**The fix.** Such a call is sent again at once, on a new connection that all share. That costs nothing otherwise.

**The test.** client: `calls_that_a_server_has_left_unhandled_go_to_a_new_connection`.

**What is left.** With nginx's `keepalive_requests 2`, `pay-many` runs out of repeats and ends with error 721. With 10 it is 3 to 6 times as slow as in release 0.5, and with 100 it is fine. No test of ours shows that.
