# Bug 08: after all are restored from backups, a note is spent twice

**Partly mended.** The overdraft no longer stops anybody, and a guardian that is shown a receipt from the lost time halts.
[An overdrawn keyset](lost-history.md) has the cause, the fix, its tests and its cost. The probe's `all_from_backups` passes.

## Gateways that restart too

That scene leaves the gateways running, and they showed a receipt from memory. A separate review restarted them too, and the note was spent twice with no warning.
With the reserve down at the start, so was a note that had been redeemed, until the reserve came back.

A gateway with `--receipt-file`, as in the guide, now saves its newest receipt and shows it after a restart. That covers both cases.
federation: `a_gateway_that_is_restarted_too_shows_the_receipt_that_it_saved` has the reserve down, and fails when the file is not read.

It costs a gateway up to ten small files a second, each fsynced with its folder, which no call waits for. The file holds one request's summary, which every guardian has seen.
A gateway still works without it. A separate review found that one whose file hung never started, so a start now waits 10 s at most for it.
federation: `a_receipt_file_that_hangs_stops_no_gateway` never ends without that.
A file that could not be read is then left alone for that run, since it may be the only proof: `a_receipt_file_that_cannot_be_read_is_not_written_over`.

## What is left, and why no fix is possible

The loss goes unnoticed until a witness that was not restored has reached the guardians. There may be none: the gateways may be down, restored too or without the file, or all that is lost may be from their last 100 ms.

Take two runs. In one, all guardians stop, and start again from those disks. In the other they run on in between, and go back to copies of the same disks. The reserve and the gateways are away in both.
Each guardian has the same disk and hears the same messages, so it acts alike. In the first run it must serve: service returns unaided after a power cut, and only payouts wait for the reserve. So it serves in the second.

Waiting for the reserve would break both of those promises, and would let its operator keep the mint closed. It would also miss every lost reissue, which the reserve never sees.

cheats: `guardians_that_all_go_back_to_copies_halt_though_nobody_shows_a_receipt` is expected to fail.
