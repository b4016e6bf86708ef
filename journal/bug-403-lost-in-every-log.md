# Bug 403: a block that no guardian can read closes the mint

**Open.** It is what [the repair of logs](bug-every-log-damaged.md) and [the signed restart](signed-restart.md) left. No answer is wrong.

## How it shows

Every log has lost the same record, or its last copy lies in a file whose header is ruined. The mint stays closed until a backup brings the record. So it does if no surviving ledger reaches the reserve's rows.

## The cause

The salvage opens files through the runtime, which refuses a ruined header. And nothing up to the rows is ever given up, so `recover` cannot sign such a loss away.

Bytes that exist nowhere cannot be mended. A salvage that reads past the header, and a loss that t operators sign for, are both possible. Neither was tried.

## The tests

recovery: `the_mint_serves_when_the_last_copy_of_a_block_lies_behind_a_ruined_header` is expected to fail. `a_block_that_every_log_has_lost_is_named_and_one_backup_reopens_the_mint` shows the way out.
