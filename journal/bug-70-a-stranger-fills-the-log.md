# Bug 70: a stranger fills a server's log

**Mended.**

**How it showed.** A separate review of [bug 64](bug-64-dense-reads.md) sent a real reserve HTTP/2 answers to pings that it had never sent, on one connection. In 5 s its log grew by 186,000 lines, or 27 MB.
Gateways and guardians did the same. A log that shares a disk with the data would have filled it.

**The cause.** The h2 library warns of each such frame, and of each connection that takes back too many calls. The default filter let all libraries' warnings through.

**The fix.** The filter leaves out h2's warnings. All four are about what a client has sent. hyper and rustls are built without their logging.

**The test.** federation: `a_stranger_cannot_fill_a_servers_log` tries all three servers. It fails with the old filter. The first case now adds no line.

**What it cost.** Nothing.

**What is left.** An operator who sets `HARBORMINT_LOG` replaces the filter, and should keep `h2=error` in it.
