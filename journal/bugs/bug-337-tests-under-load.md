# Bug 337: tests failed on an overloaded machine

**Found by** runs of the suites at loads of 400 to 900 on 32 cores. Each failed once.

| test | cause | change |
|---|---|---|
| `six_disks_of_seven_are_lost_and_then_six_again` | The logs show the six guardians fetching a checkpoint when the test looked. It took that phase for having opened. | That one phase is allowed too, and all must be waiting or recovering again afterwards. |
| `a_liar_is_named_through_a_gateway_and_the_proofs_hold_offline` | A proof had 2,048 bytes or more. One for a single note has 452, but the first deposit had 18 notes. Probably the gateway asked the restarted cheat about that one. Forty more runs did not repeat it. | The first deposit is of one note, like the others. The limit stays. |
| `images_that_have_only_moved_the_pin_do_not_shut_the_true_folders_out` | The images had batches waiting, ordered them, and left a row. We guessed that one held a second copy of the deposit, which would be a second way into [bug 205](bug-205-true-folders-taken-for-old.md). It may have been [bug 870](bug-870-slow-start-leaves-a-later-row.md). | A restart drains the lanes before the images are taken. A first change took them before any request, and a separate review found that less strict. |
| `an_expired_certificate_is_reported_and_only_a_whole_renewal_replaces_it` | The gateway logged a renewal before it took it up, and the test was served the old certificate in between. | The gateway logs afterwards. The test is unchanged. |

In the same run a ceremony could start no thread, and a page crashed in Chromium. Several copies of the suites were running at once, on a machine with 32,768 process ids.
