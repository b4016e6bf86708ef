# Bug 856: an empty list in a flag or variable stopped a guardian's start

**Found by** a separate test of the operators' tools.

**How it showed.** `HARBORMINT_GATEWAY_KEYS=` gave "invalid value".

**The cause.** Empty text is one empty item. The fix of bug 704 covered only the file.

**The fix.** That item is dropped, from `--peers` too. It costs nothing.

**The test.** federation: `a_guardian_starts_with_empty_lists_in_its_flags`.
