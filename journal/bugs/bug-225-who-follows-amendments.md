# Bug 225: some programs followed no amendment

**Found by** a separate test of the operator's tools, and a separate review.

**How it showed.**

- Six guardians with empty folders never found the seventh, which had moved. `recover` called the history gone.
- `proof show` said that moved guardians do not answer.
- New invites and wallets' backups named guardians where they had been.
- A worker dialled its guardian's old address for ever.
- A gateway that reached guardians only by `--guardian` learnt no amendment, and logged nothing.
- A guardian that was starting, or empty, answered 404 for amendments in force.

**The cause.** Each program had its own way to the roster, or none. And the 404s of empty guardians made a quorum.

**The fix.** `follow_mint` is the one way: all guardians, and the reserve if fewer than t answer. The reserve now serves its links.
Every command and server that needs addresses uses it, and so does a guardian until its ledger has caught up. Until then it says 503 for what it lacks.
Wallets ask only gateways or guardians, as before, so that the reserve learns nothing more of them.

**The cost.** A guardian that is behind asks the others every 2 s, and a worker every 5 s. Neither had a loop that could do so: one waits for its ledger, and the other for its link.

**What remains.** If the reserve has moved too, and its old URL is closed, empty guardians and `recover` need `--reserve-url`: [bug 443](bug-443-survivor-and-reserve-moved.md).

**The tests.** federation: `empty_guardians_deny_no_amendment_`, `a_new_invite_names_` and `a_worker_a_proof_and_a_gateway_`.
