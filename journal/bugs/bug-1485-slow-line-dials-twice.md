# Bug 1485: on a slow line without HTTP/2, the wallet took a sound mint for silent

**Mended.** A separate test of the gateway found it. Release 0.5 does not have it.

**How it showed.** Through SOCKS with a round trip of 0.55 s, and nginx without HTTP/2, the first questions missed their 5 s. A wallet whose words had been restored elsewhere then handed out spent notes, as in [bug 1323](bug-1323-slow-mint-counts-as-offline.md).

**The cause.** Two of the three questions waited for the first connection, then for their turn, and then for a connection of their own, although the first had come free.

**The fix.** A call takes whichever comes first, a free connection or its own. `balance` then took 4.2 s, where 0.5 takes 3.6.

**The test.** client: `a_call_takes_a_connection_that_comes_free_while_it_dials`.
