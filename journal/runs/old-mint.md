# The probe on an old mint

These are the first runs with `OLD_MINT=1`. The machine was shared, at loads of 60 to 650. Ageing a mint took 62 to 258 s.
**No whole run has passed yet.** Every part that can be played there was started at least once.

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
| `juggling_leader`, `censoring_leader`, `stuffing_leader`, `false_certificates` | the lab's cheats: [bug 1601](../bugs/bug-1601-cheats-stay-in-the-first-era.md). They have not been played with its fix |
| `reserve_rules`, `rotations_amid_kills`, both market days | The scenes had fallen behind the product. A reserve shows no balance without its guardians, paying fees needs the reserve, and a cashed cheque is not printed again |
| the bank's three, six of power cuts, `two_cheats`, `restart_with_a_loss`, `doors_and_limits` | They assumed an empty journal, an empty bank, no amendments or a ceremony |
| `absences_in_a_quiet_mint`, `wind_down_without_reserve` | With the reserve down, no first address answered. The guides ask for one, so the guardians' pages now do then |
| `rotations_past_cheats` | `amend` found no guardian. We blame the members' busy loop, which also served the first addresses. They now have a thread |
| three with small disks, `status_without_quorum`, `index_on_disk` | the order of two namespaces, a copy of the probe that lacked `deploy/`, and a bit to flip in an empty file |
| `two_tills`, twice | It ran out of its 700 s. **Not explained,** and not compared with a new mint |
| `crowds_at_the_gateways`, once | It served 3 of 20 members amid pipelined calls. **Not explained,** and not repeated |
| `full_disks`, once of two | One guardian of seven did not begin to wait under a quarter of the margin. **Not explained** |

## A test for CI

It is [a patch](../patches/old-mint-in-ci.patch), since it has not been shown never to fail by chance.

It ran twice, on a debug build with the fix of bug 1600. At a load of about 100 it passed in 151 s, of which ageing took about 105.
At a load of 340 it took 471 s, and `shop_doors` failed: it read the shop's balance while the shop made change. It now waits for that, and then kept its rules in eight runs.

## Seen, and left

- `setup invite` prints the founders' addresses without a warning if it cannot reach the mint.
- Without the file `amendments`, `proof verify` says that a true proof of a later roster "proves nothing", and does not say that amendments may be missing.
