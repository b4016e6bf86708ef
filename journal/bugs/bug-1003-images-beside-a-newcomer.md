# Bug 1003: founders' images opened although an added guardian had later receipts

**Mended while the newcomer or a gateway that knows of it runs. Open for a wallet that knows, and after a further reboot.** It is a limit of the design only while nobody who knows of the change is heard. A separate test of changing a running mint found it on `8c260d9b`.
Four founders and the reserve started from disk images of before a fifth guardian was added. They opened, and a token paid twice. If the fifth was running, that was a race.

## The cause

A roll call counts the roster of the folder's own era. The newcomer is not on it, and is heard only when it reminds the reserve of its era, for which nobody waited.

## What is mended

**A newcomer that runs.** Each guardian reads the reserve's board every second, and reminds the reserve of later eras. A roll call among closed guardians now opens only on the reserve's second answer in a row, which comes 2 s after the first.
By then the reserve names the later era, the founders move to it, and they wait for the newcomer's ledger. It needs no new timer. It costs up to 2 s when a mint reopens after a joint power cut.

**A gateway with a later receipt.** The founders could not check a receipt of a roster that they had never heard of, so it did not halt them. With [bug 1002](bug-1002-lost-seating-strands-clients.md) mended, the gateway would even have dropped its links and served them.
Now a gateway keeps its links while its receipt needs them and is not written off. It [shows](bug-1016-gateway-overwrites-its-proof.md) the receipt with the links that seated its signers.
A guardian follows those from a roster that it knows. As for any receipt, more than f of the signers must have seats in its own roster.

`proof show` does the same for a member's receipt, with the links in the file `amendments` beside it. A separate test of the core found that gap too, also after a removal, which leaves no guardian with a later disk.

The seatings follow a flag in a byte that was 0 or 1. Every stored receipt keeps its bytes.

**A gateway with only the handover.** Each time that it asks a guardian for amendments, it also reads that guardian's eras. If they lack its handover, and the guardian answers members, it posts the handover to `/handovers`.
The guardian notes in its run file that it is outdated, and starts again. It then waits, even for a fresh block, and its inventory calls its folder a copy. So a restart takes `--accept-loss`.
It does not enter the later era, and tells neither its peers nor the reserve, so no ledger is touched. A guardian that merely lagged hears of the era from those, and goes on as after any handover.

This needs no new file or timer. A reboot clears the note, and the guardians are then as they were until the gateway reaches them again. It costs a gateway of a changed mint one more call every 2 s.
A signed restart of outdated images needs a roll call, so with one guardian off it waits for f+1 operators' `--confirm-copy`. A separate test found that cost.
The images of seven guardians stop serving within 6 s, when the third has been asked.
Wallets do not post their handovers. One that calls the images only refuses them, so while every gateway that knows is off, others can still be paid twice. That and the reboot are bugs. A test shows the reboot, but none shows the wallet's case.
A separate review found that our first version took any later step at that page. A stranger could have posted a fresh seal there, and so have forced `--accept-loss` on a restart. Only a later roster counts now.

Until that gateway has dialled the founders, a member who has not heard of the change can be paid with a spent note, if it calls them directly or through another gateway that has not.

## What cannot be told

Take two histories that are the same up to the moment T at which the images are taken, before any ballot for the newcomer.

- In the first, all five machines lose their power at T, and start again a week later. No guardian is ever added.
- In the second, a guardian is added, payments are made, and a week later the five machines start from the images. The newcomer and all gateways with later receipts are off or cut off.

Each disk holds the same bits in both, anchors and key files included. Memory is empty, the clocks agree, and the machines hear only from each other. So any program does the same in both.
The first must open, since every guardian is up on its true disk, and the mint promises to return unaided. So the second opens too. Nothing that the addition writes can help, as it is written after T.
A newcomer whose messages are late by more than any fixed wait is the same case.

Only giving up the unaided return would close it, or a store outside all five disks that cannot go back. The founders stop as soon as the newcomer or such a gateway is heard.

A separate review showed that this stands only while nobody who knows of the change is heard. Any program that has followed the seating can tell, since the eras show no restart that could have lost it: also a wallet, or a gateway with no later receipt.
Those now keep their links and [take no answer](bug-1450-answers-of-those-who-stayed.md) from the founders. Bugs [1012](bug-1012-gateway-drops-needed-links.md), [1013](bug-1013-seating-dropped-without-restart.md), [1015](bug-1015-newcomer-not-heard.md), 1016 and [1017](bug-1017-earlier-restart.md) were all outside the limit.

So the limit needs a payee that has not heard of the change either. Its files are the same in both histories too, and it must be paid in the first.

[A second review](../review-of-the-door-and-six-limits.md) upheld it for that case. It ends once a gateway that has the seating reaches the founders, with or without a later receipt, since its handover tells the histories apart.

Each of these would make the histories differ, or treat the first otherwise:

| way | why not |
|---|---|
| The addition marks the key files, the anchors or the reserve. | An image of the whole disk has none of the marks. It would help only where key files are kept on another disk. |
| An addition is announced long before. | The images can be older than the announcement. |
| A seating takes at least a time D, and a mint that has been off for longer waits for its operators. | This is sound, given true clocks. But a seating takes seconds now. With a small D each power cut needs operators, and with a large one no guardian can be added in a hurry. Either way a long outage breaks promise 5. |
| The founders wait for a gateway's word. | Gateways are not trusted, and are off in the first history too. |
| No roll call opens closed guardians. | It is [safe, and was refused](../no-folder-vouches-for-itself.md): every joint reboot would need operators. |

## What lost

[A patch](../patches/bug-1003-gateway-posts-its-handovers.patch) has the gateway post its handovers to `/eras`, so that the founders entered the later era. A separate test found that it cost more than it saved, so it was taken out.

- After an addition or a removal, each founder entered the later era and [discarded its log](bug-1650-entering-an-era-drops-the-log.md), which was the only ledger left. The mint could then not be restarted at all.
- After a replacement, each cut its ledger at the handover's height, although its block there was another. A restart then opened that ledger under the wrong roster, and a spent token paid again.

With bug 1650 mended it would lose no block, but operators would have to revert, and put every log back by hand. A halt like a receipt's would have needed a roll call, and a handover in the saved halt and in the inventory.

## The tests

- `founders_images_wait_for_a_newcomer_that_runs_and_a_restart_takes_its_ledger`
- `founders_images_halt_for_a_gateways_receipt_of_a_roster_that_they_have_never_heard_of`
- `founders_images_stop_for_a_gateway_that_has_the_handover_and_no_later_receipt`
- `a_step_that_seats_nobody_outdates_no_folder_when_it_is_posted_as_a_handover`
- `a_members_receipt_with_its_links_halts_founders_images`
- `founders_images_that_have_opened_stop_once_the_newcomer_starts`, for the case that cannot be told
- `test_images_that_a_gateway_has_stopped_pay_no_token_twice_after_a_reboot`, in `lab/blackbox/test_open_roster.py`, which is expected to fail
