# Bug 210: a signed restart from backups needs no `--accept-loss`

**Open.** A separate test showed it on real processes. It can be mended, and no fix has been tried yet.

**How it shows.** A receipt is given while the reserve is down, and all guardians go back to backups. They wait, as copies. t operators sign a restart, and the note can be spent again.
`recover` says that a receipt beyond the rows is kept only if the longest ledger holds it, but not that every ledger is a copy.

**The cause.** An inventory does not say whether its folder is a copy, and a sealed era makes any copy an original.

**What it would take.** Inventories say so, and `recover restart` asks for `--accept-loss` unless f+1 ledgers are originals or confirmed. That changes a signed format, so both releases' commands must be catered for.
It has a price too: an accepted loss also stops the lost receipt from [halting the mint](bug-202-late-receipt.md), which today it still does.

**The test.** federation: `a_signed_restart_of_backups_loses_no_receipt_unless_the_loss_is_accepted` is expected to fail.
