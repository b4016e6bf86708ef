# Bug 1488: a SOCKS proxy with no port was called at port 80

**Mended.** A separate test of the gateway found it. Release 0.5 does not have it.

**How it showed.** With `ALL_PROXY=socks5h://127.0.0.1`, calls to the reserve went to port 1080 and those to a gateway to port 80. So a deposit stayed pending.

**The cause.** Only one of the two HTTP clients added the usual port.

**The fix.** The port is added where the setting is read. It costs nothing.

**The test.** transport: `a_proxy_with_no_port_has_the_usual_one_of_its_kind`.
