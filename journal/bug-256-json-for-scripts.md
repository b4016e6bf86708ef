# Bug 256: JavaScript rounds a large balance, and `send` cannot be repeated

**Open.** A separate review found both.

`--json` prints exact integers. A payment is at most 2^45, but a sum may pass 2^53, which `JSON.parse` rounds. Strings would break every program that reads today's numbers, so we changed nothing.
The test in [`report.rs`](../crates/harbormint/src/wallet/report.rs) shows it.

A `send` or `lock` that is run twice pays twice. A key for repeats would be a new feature. After a kill, `history` says whether it was made, and `pay` of a request is safe to repeat.
