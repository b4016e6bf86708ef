# The probe on an old mint

These are the first runs with `OLD_MINT=1`. The machine was shared, at loads of 60 to 650. Ageing a mint took 62 to 258 s.
**No whole run has passed yet.** [The last run](#every-part-with-one-seed) played every part.

| seed | program | parts | result |
|---|---|---|---|
| 1 | `45cb23ce` | 2 | neither aged: we had closed every address in the first invite before we audited with it |
| 2 | `45cb23ce` | 4 | kept |
| 160001 | `45cb23ce` | stopped after 5 | 2 kept. Two failed since a gateway took no `--guardian 7` ([bug 1307](../bugs/bug-1307-later-guardian-cannot-move.md)), and one since we kept no old URL alive |
| 3 | a debug build with that fix | `none` and `liar` | kept, and every doctored record was caught |
| 160002 | `45cb23ce` | 132 scenes | 104 kept, 6 broken, 22 did not end |
| 160005 | `45cb23ce` | 20 that had failed, stopped early | of the 16 that ended, 11 kept. Three of the bank, `rotations_amid_kills` and `free_market_day` failed further on |
| 160006 | that debug build | 6, stopped early | `absences` and `old_disks` kept. `damage` met [bug 1602](../bugs/bug-1602-damaged-era-file-stops-a-guardian.md) |
| 160011 | `d1e1bb31` | all 143, **stopped after 71** for lack of time | 63 kept, among them all five groups and `wallets`. Eight failed |

`d1e1bb31` lacks the fixes of bugs 1600 to 1602, so in that run operators had 150 s in place of 60 s to name a new reserve.
After it, `rotations_past_cheats`, `reserve_restored`, `bank_amid_kills` and `wind_down_without_reserve` were played again with the mended harness, and kept every rule.
On a new mint, `reserve_rules` failed with seed 160002 and kept with 160003, once mended. `rotations_amid_kills` kept there with 160007.

## What failed, and why

| parts | cause |
|---|---|
| `reserve_loses_its_key`, and one ageing | **the product:** [bug 1600](../bugs/bug-1600-links-dropped-for-a-minute.md) |
| `damage` | **the product:** bug 1602 |
| `juggling_leader`, `censoring_leader`, `stuffing_leader`, `false_certificates` | the lab's cheats: [bug 1601](../bugs/bug-1601-cheats-stay-in-the-first-era.md). That fix was not enough: [bug 1764](../bugs/bug-1764-cheats-cannot-read-tagged-votes.md) |
| `reserve_rules`, `rotations_amid_kills`, both market days | The scenes had fallen behind the product. A reserve shows no balance without its guardians, paying fees needs the reserve, and a cashed cheque is not printed again |
| the bank's three, six of power cuts, `two_cheats`, `restart_with_a_loss`, `doors_and_limits` | They assumed an empty journal, an empty bank, no amendments or a ceremony |
| `absences_in_a_quiet_mint`, `wind_down_without_reserve` | With the reserve down, no first address answered. The guides ask for one, so the guardians' pages now do then |
| `rotations_past_cheats` | `amend` found no guardian. We blame the members' busy loop, which also served the first addresses. They now have a thread |
| three with small disks, `status_without_quorum`, `index_on_disk` | the order of two namespaces, a copy of the probe that lacked `deploy/`, and a bit to flip in an empty file |
| `two_tills`, twice | It ran out of its 700 s. **The product:** [bug 1761](../bugs/bug-1761-every-start-checks-every-share-key.md) |
| `crowds_at_the_gateways`, once | It served 3 of 20 members amid pipelined calls. **The product:** [bug 1762](../bugs/bug-1762-refusals-on-credit.md) |
| `full_disks`, once of two | One guardian of seven did not begin to wait under a quarter of the margin. The others had freed room as they stopped |

## Every part, with one seed

Seed 176010 played 141 parts on a release build of `f8b3dff4`, in two runs side by side, at loads of 100 to 800. **131 kept every rule, and ten failed.**
`two_tills` and `crowds_at_the_gateways` were played apart. A repeat used a new seed, and a debug build with the fixes of bugs 1761, 1762 and, for the cheats, 1764.

| parts | cause | repeat |
|---|---|---|
| `juggling_leader`, `censoring_leader`, `false_certificates` | bug 1764 | kept |
| `stuffing_leader` | bug 1764 | it ran to its end, and one guardian grew by 72 MB |
| `absences_in_a_quiet_mint` | **the product:** [bug 1763](../bugs/bug-1763-newcomer-needs-the-reserve.md) | none |
| `reserve_moves_and_mint_ends` | bug 1763. The scene now gives `--reserve-url`, as the guide asks once all have moved | kept |
| `workers_fail` | The scene read the workers' keys before they had logged them. It now waits | kept |
| `flips_at_all_seven` | The search for a flipped bit is slow in a checkpoint of 730 KB, on a busy machine | none |
| `shop_through_disasters` | Two emptied guardians got no checkpoint for minutes. **Not explained** | kept |
| `crowds_at_the_reserve` | Two floods in HTTP/2. The control runs already took 0.8 s | none |
| `two_tills` | | kept, in 586 s at a load of 400 |
| `crowds_at_the_gateways` | | too busy once, broken by floods in HTTP/2 at a load of 300 to 450, and kept at about 100 |

## A test for CI

It is `lab/blackbox/test_old_mint.py`. On a quieter machine `reserve_loses_its_key` twice audited before a new reserve had made all the old mint's payouts again.
The audit then says that the mint is not backed, and 2 s later that it is. The scene now waits for those payouts.

Before that it ran twice, on a debug build with the fix of bug 1600. At a load of about 100 it passed in 151 s, of which ageing took about 105.
At a load of 340 it took 471 s, and `shop_doors` failed: it read the shop's balance while the shop made change. It now waits for that, and then kept its rules in eight runs.

## Seen, and left

- `setup invite` prints the founders' addresses without a warning if it cannot reach the mint.
