# Bug 1307: a guardian that joined later cannot move while the mint is closed

**Open.** [A separate review](../review-by-a-newcomer.md) found it.

**How it shows.** While the mint is open, an amendment moves any guardian. While it is closed, operators use `setup move`, which says of a later guardian "no guardian is called …". A gateway that is given `--guardian` with the number of an added one does not start. If a quorum needs that guardian, the mint stays closed.

**The cause.** Both look only in the federation file, which lists the founders.

**The way round.** Give guardians host names, and move them in DNS.

**The test.** harbormint: `a_guardian_that_was_added_can_be_given_another_address` is expected to fail for both commands. Its mint stays open, which changes neither answer.
