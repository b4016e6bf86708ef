# Bug 478: `status` through a tunnel needs a password, and no document said so

**Found by** a separate test of the servers.

**How it showed.** Through a tunnel, `status` ended with "give its password" at a guardian with no password file. With `c2d3a44` it worked.

**The cause.** `status` derives [the default password](bug-370-proxy-exposes-the-dashboard.md) from its own machine's secret and the URL's port. Through a tunnel these are not the guardian's.

**What changed.** Only the changelog and the operators' guide. A guardian cannot tell a tunnel from a public proxy on its machine, so it must ask both.
Run `status --link` on the guardian's machine, and give that link to `status`, with the tunnel's port. A password file works too.

**The test.** `dashboard::with_no_password_set_a_proxy_is_refused_and_the_operators_link_gets_in` shows the refusal and the link, though with no tunnel.
