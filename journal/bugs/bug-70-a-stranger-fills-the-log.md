# Bug 70: a stranger fills a server's log

**Mended.**

**How it showed.** A separate review of [bug 64](bug-64-dense-reads.md) sent a real reserve HTTP/2 answers to pings that it had never sent, on one connection. In 5 s its log grew by 186,000 lines, or 27 MB.
Gateways and guardians did the same. A log that shares a disk with the data would have filled it.

**The cause.** The h2 library warns of each such frame, and of each connection that takes back too many calls. The default filter let all libraries' warnings through.

**The fix.** The filter leaves out h2's warnings. All four are about what a client has sent. hyper and rustls are built without their logging.

**The test.** federation: `a_stranger_cannot_fill_a_servers_log` tries all three servers. It fails with the old filter. The first case now adds no line.

**Another review** read every warning and error in our code and the libraries that serve, and sent 1,060 kinds of odd calls and junk to each of five ports. That added one line in all. But it found two ways that were left:

- `HARBORMINT_LOG` replaces the filter, so even `info` or `warn` brought the bug back.
- A reserve logs each payout that a mint cannot cover, and anybody can present such a receipt again. One that had lost its book logged 10,779 lines in 6 s, also on its guardians' own retries.

So each place in the code may now log 1,000 warnings or errors at once, and then one a second (`repeats.rs`). That reserve then logged 1,007 lines.
federation: `nor_when_its_operator_asks_for_all_warnings` fails without the limit, with 10,001 lines.

**What it cost.** Lines beyond that limit are lost, and nothing counts them.

**What is left.** The levels `debug` and `trace` have no limit, on purpose.
