# Bug 370: a plain proxy exposes the dashboard

**Found by.** A separate test of the operators' tools.

**How it showed.** With no password set, a call with just the headers of a plain `proxy_pass` over HTTP/1.1 got the dashboard.

**Cause.** The guardian told a local user from a local proxy by headers, and such a proxy sends none.

**Fix.** The dashboard always takes a password. The default is derived from a secret in `/dev/shm` that only the guardian's user can read, and works only from loopback. `status` finds it, and `status --link` hands it to a browser.
The run file could not hold the secret, since `--run` moves it to where `status` would not look. The link has its own flag, since the output of `status` gets pasted to others.
We turned down a port of its own, which an operator would proxy too, and the user id of the caller's socket, which lets in a proxy that runs as root.

**Cost.** A browser needs the link. Another local user's `status` needs `sudo` or a password file.

**Test.** `dashboard::with_no_password_set_a_proxy_is_refused_and_the_operators_link_gets_in`.
