# Bug 1307: a guardian that joined later could not move while the mint was closed

**Mended.** [A separate review](../review-by-a-newcomer.md) found it.

**How it showed.** While the mint is open, an amendment moves any guardian. While it is closed, operators use `setup move`, which said of a later guardian "no guardian is called …". Guardians could be given its address with `--peers`, but a gateway that was given `--guardian` with its number did not start.

**The cause.** Both looked only in the federation file, which lists the founders.

**The fix.** A gateway checks such a number against the amendments, which it asks for if its saved ones lack that guardian. So `--peers` and `--guardian` reopen the mint, which can then be amended. `setup move` says so.

**What lost.** The file could list later guardians too. But wallets and servers of every release refuse a file with a new field, and invites pin its hash.

**The test.** harbormint: `a_guardian_that_was_added_can_be_given_another_address`, in which every quorum needs that guardian.
