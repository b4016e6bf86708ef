# Bug 1486: a gateway's second address was never tried

**Mended.** A separate test of the gateway found it. Release 0.5 does not have it.

**How it showed.** A gateway's name had two addresses, and the first host answered no packet. Each command of the wallet failed after 45 s.

**The cause.** The first address had all the time for connecting, and each retry began with it.

**The fix.** The addresses are raced, by the function that sessions with guardians use. A payment then took 0.75 s, where 0.5 takes 7.1. It costs a second connection when the first takes over 250 ms.

**The test.** client: `a_name_is_reached_although_its_first_address_is_silent`. It tests the new function, so only the separate test's script was seen to fail without it.
