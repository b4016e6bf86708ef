# Bug 1127: the command line's history does not add up

**Mended.** Separate tests of the wallets and of the operator's tools found three forms.

- A `send --key` that had failed counted as money that went out.
- A restored wallet counted its earlier wages as going out on the day of the restore.
- A payment that a restore found in its slot was in no row's `in`.

## The cause

`Operation::flows` went by an operation's kind, and nothing recorded what a restore had added, or that a payment was only found in the ledger.

## The fix

An operation now records that, in a last field which takes no bytes while it is empty. `flows` follows from it and from the status. Notes that a failed payment found spent count as going out, as they do in a line of their own.
The web wallet has had such a field, `known`.

Rows that 0.5 wrote have no such record, so its restores still count as nothing, and the payments that they found as going out.

`crates/wallet/tests/wallet/histories.rs` shows the first two. Besides, every test that proves a balance, and the random days after each check, now assert that the history adds up.
