# Bug 08: after all are restored from backups, a note is spent twice

**Mended by [the gate](../the-gate.md).** The rest of this file is about the receipt check, which came first and still covers the gate's window. The overdraft no longer stops anybody, and a guardian that is shown a receipt from the lost time halts.
[An overdrawn keyset](../lost-history.md) has the cause, the fix, its tests and its cost. The probe's `all_from_backups` and `all_from_backups_unseen` pass.

## Gateways that restart too

That scene leaves the gateways running, and they showed a receipt from memory. A separate review restarted them too, and the note was spent twice with no warning.
With the reserve down at the start, so was a note that had been redeemed, until the reserve came back.

A gateway now saves its newest receipt and shows it after a restart. That covers both cases.
federation: `a_gateway_that_is_restarted_too_shows_the_receipt_that_it_saved` has the reserve down, and fails when the file is not read.

It costs a gateway up to ten small files a second, each fsynced with its folder, which no call waits for. The file holds one request's summary, which every guardian has seen.
A gateway still works without it. A separate review found that one whose file hung never started, so a start now waits 10 s at most for it.
federation: `a_receipt_file_that_hangs_stops_no_gateway` never ends without that.
A file that could not be read is then left alone for that run, since it may be the only proof: `a_receipt_file_that_cannot_be_read_is_not_written_over`.

At first that took `--receipt-file`, which `harbormint dev` and the bench did not give, and which an operator could forget. Now the flag only moves the file from its place beside the federation file.
federation: `a_gateway_saves_its_receipt_without_being_told_to` fails without that.
A separate review ran `dev` twice, founded a federation anew beside the old file, and ran two gateways on port 0, which share a file. No guardian halted and no gateway stopped.

Beside a federation file in `/etc` the default is seldom writable. Such a gateway served for good with no file, and only warned. Now it tries the place at its start. If the folder is missing or read-only,
or it may not write there or read the file, it stops with one message that names the file and the flag. `--receipt-file none` does without.
A disk that is full, failing or hung may pass, and a gateway must be able to restart at any time, so those still stop none.
federation: `a_gateway_does_not_start_without_a_place_for_its_receipt_unless_told_to_keep_none` fails without that. It costs a gateway whose disk has turned read-only its next start, until its operator moves the file or says `none`.

A tester, in a separate review of that fix, found places where it still started and could never save: a name that is too long, a loop of links, and a sticky folder with the file of another user. And a draft that another user had left stopped it for no reason.
It now writes the file again with its own contents, and knows those errors. The test has the first two places, and failed before. The others need a second user, and were tried by hand.
Another tester showed that our first try, which listed the errors that may pass, stopped a gateway on a corrupt or distant disk, and refused one of two that shared a file. Both are mended.
A third showed that a link in the draft's place, or such a neighbour, could then empty the file. Each draft now has a name of its own, and a start removes old ones.
gateway: `neither_a_link_in_a_drafts_place_nor_a_neighbour_empties_the_file` failed before.
A fourth held up the sync of that first write for over 10 s, and it then put the old receipt over a newer one. Writes now take turns: `a_slow_check_does_not_undo_a_later_save`.

## Payouts that were buried

Guardians saw only the reserve's latest 32 payouts. Members bring receipts to the reserve themselves, so 32 of them could bury a lost payout before the guardians had looked. And a lost receipt
that was brought late was buried by a busy mint within the 30 s between two looks. Either way the reserve held the proof, and nobody halted.

To read every payout would cost each guardian thousands of receipts a second. But guardians deliver all the payouts of their ledger, in order, and only after they have looked. So if their ledger lacks any,
it lacks the furthest that was ever delivered, or one that a member brought and that they never deliver. The reserve now keeps track of both, and adds the furthest and the oldest seven undelivered to its list.
The undelivered ones that the ledger does hold leave the list as they are delivered, so a lost one comes up and stays.

reserve: `members_do_not_bury_the_furthest_payout_that_guardians_have_delivered` and `a_busy_mint_does_not_bury_a_payout_that_no_guardian_delivers` fail without it.
It costs two small tables, in version 3 of the reserve's database, a read and a write for each delivery, and a write for each payout that a member brings. The list has up to 40 receipts.

One guardian's word counts as delivery, since the others stop once they have an acknowledgement. So a cheat can take a payout out of the undelivered, or fill their seven places by
ordering acknowledgements that members were given. That leaves the latest 32, as before, and it takes a cheat on top of more than f restored disks.

## Wallets

Wallets hold receipts, and show none to guardians. To show the last one with the next request would tie the two together, for every member and every day. A retry has no receipt yet.
A collect could show its own at no such cost, but it is rare, and the gateway that made the receipt has saved a later one. A redemption's receipt reaches the guardians through the reserve, and `harbormint proof show` takes any other.

## Why we thought that no fix was possible

The loss goes unnoticed until a witness that was not restored has reached the guardians. There may be none: the gateways may be down, restored too, without a file or on a full disk, or all that is lost may be from their last 100 ms.

Take two runs. In one, all guardians stop, and start again from those disks. In the other they run on in between, and go back to copies of the same disks. The reserve and the gateways are away in both.
Each guardian has the same disk and hears the same messages, so it acts alike. In the first run it must serve: service returns unaided after a power cut, and only payouts wait for the reserve. So it serves in the second.

Waiting for the reserve would break both of those promises, and would let its operator keep the mint closed. It would also miss every lost reissue, which the reserve never sees.

That argument assumed that the data folder is all that a guardian has, and that it must serve with the reserve away. The promises allow delay and forbid a fork, so we gave up the second assumption.
And the reserve can see reissues, if guardians send it their certificates. cheats: `guardians_that_all_go_back_to_copies_wait_though_nobody_shows_a_receipt` was expected to fail, and passes.
