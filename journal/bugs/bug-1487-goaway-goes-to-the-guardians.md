# Bug 1487: an orderly end of an HTTP/2 connection sent a payment to the guardians

**Mended.** A separate test of the gateway found it. Release 0.5 does not have it.

**How it showed.** nginx ends a connection after 1,000 calls. `pay-many` then went to the guardians, who saw the member's address.

**The cause.** Calls that the server had declared unhandled counted as a failure of the gateway.

**The fix.** Such a call is sent again at once, on a new connection that all share. That costs nothing otherwise.

With nginx's `keepalive_requests 2`, all waiting calls met again on each new connection, so `pay-many` ran out of repeats and ended with error 721. The last repeat now has a connection to itself. That costs a handshake for each such call.

**The tests.** client: `calls_that_a_server_has_left_unhandled_go_to_a_new_connection` and `many_calls_are_each_handled_once_by_a_server_that_takes_two_on_a_connection`.
