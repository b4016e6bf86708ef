# Bug 101: A redemption in parts began with a note that the wallet had just found spent

**Mended.** Like [bug 86](bug-86-refused-take-back.md) it takes an overdrawn mint. No money was lost by it.

**Who found it.** A developer, by reading, while mending the rest of bug 86.

**How it showed.** A member could not take a token back, with error 204, and its payee then spent it. A redemption of 261 notes, with that token's among them, ended as partly paid with error 723. It should have paid nothing.

**The cause.** Before the first part the command line checks the notes, and chooses again if the check has added a line to the history. Since the first fixes for bug 86, the notes of its own tokens were dropped without a line.

**The fix.** Every note that is dropped from the balance has a line again ([`check.rs`](../../crates/wallet/src/operations/check.rs)). The web wallet always chooses again.

**The test.** `no_part_of_a_redemption_is_paid_if_a_payee_has_spent…` in [`closed.rs`](../../crates/wallet/tests/wallet/closed.rs) got error 723 before, and now gets 712 with nothing paid.

**What it cost.** Nothing beyond the format of bug 86.
