# A mint is founded once

**The problem.** A guardian with no ledger opened on the reserve's word alone that the mint had never been open. An image of the reserve from before the first opening says just that.
So t emptied folders began a second ledger while the true disks were off. The same went for backups of `c2d3a44`, since [the rule had been widened](review-of-the-six-rules.md#after-the-review) to folders without anchors, only so that benchmarks could start from a made-up past.

**The decision.** The ceremony gives its folder an anchor, and it never runs twice with one key file. Only that very folder, with an empty ledger, opens on the reserve's word.
Any other empty folder also needs a roll call, in which one true disk shows its ledger. A folder with a ledger gets no exception, and the lab gives its made-up ones the operators' word.

| option | verdict |
|---|---|
| The key file notes the first opening | It is written once and backed up, and a guardian whose disk is lost starts from that backup. |
| Ordering's mark tells the ceremony's folder from an empty one | A plain backup of the first folder has the mark too. |
| The ceremony anchors its folder | Taken. It needs no new format, and no program that copies files copies the anchor. |
| The ceremony leaves its word in the run file | No image has that word. But a guardian under systemd or in a container has another run folder than its ceremony had, so this is the next option in practice. |
| Every first start takes a roll call of all n | It leaves nothing but images of all. But one cheat or one slow operator would keep a new mint closed, and the guide promises that it opens once five run. |

**The price.** A new mint on empty or copied folders waits for all n, where t were enough. Operators can end that wait with their word.

## What cannot be done

Take two histories, with n−t guardians off at the end.

1. The ceremony ends, and the reserve opens the mint's account. t guardians start for the first time.
2. The same up to that start, and images are made of those t machines and the reserve. The mint then runs, and gives receipts. All stop, and the images are started.

Every running machine has the same bits in both, anchors and run files included, and hears the same from the others. A mint that opens with f guardians down opens in the first history, and so in the second.

**The default** is that of [images of all](no-folder-vouches-for-itself.md#what-cannot-be-done): it opens, and halts once a receipt is shown.
Only images that were made between the ceremony and a guardian's first start can do this.

A separate review found the argument sound, and that it rests on the promise that a new mint opens with f down. It would have taken the last option. That promise is released, so it stays, and the fault model names the exception.

**The tests.** federation: `empty_folders_beside_such_a_reserve_begin_no_new_ledger_while_a_true_disk_is_off` and `images_of_the_ceremonys_folders_beside_such_a_reserve_open_and_halt_once_a_receipt_is_shown`.
recovery: the last three of `freshness/tests.rs`.
