# Bug 403: a block that no guardian could read closed the mint

**Mended where the bytes exist.** It is what [the repair of logs](bug-every-log-damaged.md) and [the signed restart](../signed-restart.md) left. No answer was wrong.

**How it showed.** The last copy of a record lay in a file whose header was ruined. The mint stayed closed until a backup brought the record.

**The cause.** The salvage opens the quarantine's copies through the runtime, which refuses a ruined header. The repair of segments did the same.

**The fix.** Such a copy is read through a transcript with a new header, as in [bug 402](bug-402-bad-sector-in-a-header.md). The copy stays as it is. Records and chunks are checked by their hashes as before. It costs room for the transcript while that is open.

**The test.** recovery: `the_mint_serves_when_the_last_copy_of_a_block_lies_behind_a_ruined_header`.

## What is left

If every log has lost the same record, the mint stays closed until a backup brings it, or operators [accept the loss](bug-1247-only-backups-cannot-restart.md) of all that follows. They cannot if it is the mint's first block, since no empty ledger is restarted.
`a_block_that_every_log_has_lost_is_named_and_one_backup_reopens_the_mint` shows the way out.
federation's `operators_can_seal_an_era_whose_block_every_log_has_lost` takes the first step without a backup, and is expected to fail.
