# A separate review of key rotation, the shop and payrolls

## Found

| finding | how | now |
|---|---|---|
| One dealer could make its own share of the sum zero. Nobody then voted, and the rotation never ended. | reading | All deal again. The cheat is not named, and can repeat it whenever it sees the other dealings first. |
| A helper did not check that a repair had t helpers. With one, its piece is its share. It would have taken t vouchers. | reading | mended |
| `pay-many --key ""` was taken, so the next payroll would count as paid. | run | mended, and run again |
| `1,250` was read as 1, unless the next column was called `memo` or `name`. | run | mended, and run again |
| Behind a gateway of `977a911`, `check` and `restore` fail with "makes no sense (status 404)". | run | Upgrade gateways first. |
| [The replacement of a guardian](replacing-a-guardian.md) has its own list. | reading | |

**A wrong guess.** For the first finding, the review advised barring the last dealer. But a cheat sees dealings before they are ordered, so it can stand first and have honest dealers barred.

## Held

With four guardians on real processes, on `b07072e6`:

- 60 tokens, each delivered twice to two orders, some also raced by a wallet, with repeated refunds and payouts. The shop was killed every second or so, the keys rotated twice, and the quorum lost twice. The books agreed to the unit.
- Payrolls that were killed, or overtaken by a retirement and a new fee, paid each row once. After four kills of one of 1,500 rows, the words found every unit.
- Fees were paid out once, with the reserve down, all guardians killed and one disk lost.
- Bad input to the shop and to three metrics listeners.

Reading found nothing in the links' AES-GCM, the batched BLAKE3, Ed25519 and the product on IFMA, the chain in place, the dashboard's door or the look-ups ahead of a block.

One changed fault test is narrower. `four_untouched_folders_and_two_that_ran_beside_the_restored_lead_back` now clears a run file, which the guide does not tell operators to do.
An operator who keeps it may be asked for `--accept-loss` with nothing lost.

## The probe

`f82255d2`, seed 31807, all 103 parts, ten at a time, in 943 s. The 32 cores were shared with builds, at a load of up to 320. **It failed:** 96 were kept, one was broken, and six gave no verdict.

| part | result | cause |
|---|---|---|
| `pruning_past_cheats` | **P36 broken** | Four epochs were not certified in 90 s, so nothing was pruned. Its two later rounds were kept. It failed so before at load 185, but load is not shown to be the cause. |
| `mixtures` | no verdict for `half_recovered_folders` and `kills_across_cuts` | The probe copied a folder that its guardian had not made yet. It now takes that as empty. |
| `stuffing_leader` | no verdict | The cheat laid too few lures in 480 s. So P39's 64 MB is not checked with the wider lanes. |
| `read_flood`, `page_flood`, `crowds_at_the_reserve`, `crowds_at_the_gateways` | no verdict | Their control runs, with no flood, were too slow. |

Four were run once more to look for the cause, with the same seed and limits, at a load of about 150. `pruning_past_cheats`, `half_recovered_folders` and `page_flood` were kept, and `crowds_at_the_gateways` was kept.
That does not undo the failure. A whole run on a quiet machine is still owed.

Before that, 21 parts ran on `96fbef16` (seed 31001) and `17de6856` (31005). One broke P42, since it looked for a certificate's expiry at a guardian that has no certificate.
`doors_and_limits` now checks that metric's value, at a gateway that has one.

The probe has no scene with a rotation or a shop, so neither was checked under its load. No real process cheated in a rotation.
