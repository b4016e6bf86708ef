# Runs before and after bugs 500 to 699

## The probe, seed 61873, at `33179d7`

It ran four parts at a time, on 32 cores at loads of 30 to 70. Of 106 parts, 103 were kept.

- Both market days broke P52: three requests were paid twice. That is [bug 547](../bugs/bug-547-image-pays-a-request-again.md).
- `power_cut_of_reserve` did not run to its end, in four runs of four. In its last three rounds the mount stayed busy for up to 30 ms after the reserve had ended.
  None of the scene's processes had a file open there, and we did not find what held it. Three runs of `c2d3a44` did not show it.
  The probe now tries the unmount again, and a separate review found that as strict. The scene was then kept, and still breaks with `NO_SYNC=/`.

## The probe, seed 72904, at `2f2188b`

All 112 parts were kept, in 1,770 s, four at a time and at loads of 30 to 220. The fixes of bugs 610 and later came after it.

## New scenes

`c2d3a44` breaks each scene of `operator_scenes.py`, and the rule on `/ready` that `full_disks` has gained. `33179d7` keeps them all. Each ran once, with seed 5.

## What the fixes cost

`c2d3a44` and `9a4b061` ran in turn, by [the method of bug 201](../bugs/bug-201-paid-twice-in-the-window.md#what-it-costs), with the AVX2 back end and 3 million spent notes. The reserve was 0 ms away. No answer was wrong.

| | `c2d3a44` | `9a4b061` |
|---|---|---|
| p50 at 2,000 a second, ms | 445; 451; 444 | 456; 461; 457 |
| p99 there, ms | 533; 537; 527 | 543; 544; 544 |
| served in the ramp's last second with a p99 under 1 s | 5,900; 5,000; 5,500 | 5,600; 5,400; 5,100 |

The median is 11 to 14 ms longer, where it was 6 to 8 before. [Bug 475](../bugs/bug-475-backup-that-lacks-only-rows.md)'s three syncs for each row are the likely cause, and were not timed alone. The rates differ by less than their spread.

## New tests under load

Those in Rust on real processes, up to bug 614, ran 20 times, four runs at once, at loads of about 150. All passed but one.
The expected failure of [bug 432](../bugs/bug-432-backup-without-state.md) failed twice for another reason. One backup's log ended before its guardian's row, so it counted as a copy.
It led, so the mint opened late, and the second spend missed its short wait. The backups now reach every row, and the test waits for the mint to open or for all to call themselves copies.
A separate review found its assertions as strict, but its story narrower: no original is upgraded in it. A fix of 432 must test that too.

`a_guardian_starts_although_a_files_header_cannot_be_read` passed those 20 runs, and then failed in CI, and in 22 of 120 runs with 30 at once. The guardian came back, but as a lost disk.
The kill had left its newest file of votes empty. The test's bad disk then failed the header that the guardian had just written there, and so it distrusted its votes. The test now spares empty files, and asserts what it did.

The browser test of a closed keyset failed once in CI, with "port 17536 is taken". It let go of its block of ports while it restarted its mint, and another test could take that. It now holds the lock throughout.
