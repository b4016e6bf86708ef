# Bug 1309: run files can open a fork from before the block keys

**Open.** [A model of the start](../no-folder-vouches-for-itself.md) found it. It has not been seen on real processes, and lies beyond the fault model, since the mint must have forked already.

**How it shows.** A mint forked under a release whose blocks left no keys in the ledger. The reserve has rows of one branch. A quorum of guardians has folders of the other, has jumped past the fork by a checkpoint, and restarts with its run files. They open, and that branch gets receipts too.

**The cause.** A guardian tells whether a row is of its own history by the block's key. It cannot judge a row from before the first key, and its run file then opens it. Without run files it waits.

**The test.** models: `run_files_open_no_fork_that_began_before_the_keys` is expected to fail.
