# Bug 1400: the benchmark's strangers took all its open files

**Found by** a separate review of the benchmark, and first listed in [1321](bug-1321-laxer-tests.md). It is no fault of the product.

**How it showed.** With floods at several guardians and a limit of 20,000 open files, a run ended with "Too many open files", and with no report.

**Cause.** Strangers were counted by their sessions, at three descriptors each where a proxy delays their link. But when a stranger leaves, the proxy keeps its two until the guardian has
read all that was sent. The stranger's place was free at once, for its next session or the next flood. So nothing bounded the descriptors.

Six floods at once did not show it: they stayed at 18,060 of 20,000. One flood after another at a paused guardian did, at once.

**Fix.** A stranger, and the proxy on its behalf, looks at the number that the next descriptor would get, and opens no socket if that is among the last 2,048 (`bench/descriptors.rs`).
The system hands out the lowest free number, so the highest stay free whoever holds the others. Real wallets keep to the same rule. The count of sessions stays, since without it
strangers would use up the numbers that their proxies need.

**Test.** `strangers_leave_the_benchmark_its_open_files` in `lab/cli/tests/bench.rs`.

**Cost.** Two system calls for each connection. A flood that follows another may be weaker until the guardian has read what was left.
