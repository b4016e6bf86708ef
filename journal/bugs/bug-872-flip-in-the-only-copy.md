# Bug 872: a flipped bit in the only copy of a segment was not undone

**Found by** a separate test of the servers.

**How it showed.** Six guardians lacked a segment, and the seventh's copy had one flipped bit. The mint stayed closed, though two such copies were mended.

**The cause.** The search waited for a donor's rotten copy. An empty list of those meant both that too few donors had answered and that none had a copy.

**The fix.** The two are told apart. The search begins once half the donors have no sound copy, even if they have none at all.

**The cost.** Then each rotten chunk takes one search in a fetch, which is seconds of the core that all searches share. A sound copy ends it.

**The test.** store: `a_flipped_bit_in_the_only_copy_is_undone`.
