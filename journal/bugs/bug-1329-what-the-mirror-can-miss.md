# Bug 1329: in rare cases, the reserve's mirror can miss a change

**Mended in part.** Four cases were found by reading, when [the meaning of "confirmed"](../one-meaning-of-confirmed.md) was mended.

## New disks came faster than their mirrors were refilled

`/ready` did not wait for [the refill](bug-1039-new-disks-lose-the-mirror.md), so while the reserve was away the last copies could be destroyed.

**The fix.** A new copy has the empty file `mirror/unfilled` until it has caught up with the reserve, or until t guardians, counting itself, have no more. `/ready` fails meanwhile. It is a file since a restart must not forget it, and a copy of release 0.5 counts as filled.
A guardian that cannot store the reserve's records is ready as before, and logs why.

**What it costs.** A guardian with a new disk is not ready while the reserve is away and more than f peers' pages cannot be reached. It serves all the same. The reserve answers the polls of a mint that keeps no mirror with an empty offer, after 2 s.

**The test.** `test_a_guardian_is_not_ready_before_it_has_refilled_its_mirror` in `lab/blackbox/test_mirror.py`.

## An image of release 0.5 lacked changes that moved no money

That release confirmed them with no line, so no pin shows that they are missing.

**The fix.** A guardian already shows its last record, for [entries made alone](bug-1041-entries-made-alone.md). Each change names the version of its tables, so a record of 0.5 now counts as such an entry. A folder that lacks one is outdated until it is restored or confirmed.

**What it costs.** A guardian that has kept an abandoned record of 0.5 stops the reserve once, until `reserve confirm --accept-loss`. Guardians that still run 0.5 show no record.

**The test.** harbormint: `an_image_that_lacks_a_record_of_release_0_5_is_outdated_until_it_is_confirmed`.

## Strangers' enrolments kept a member's out of the mirror

One address could take all the room. It now [takes some 400](bug-1047-free-lines-in-the-journal.md), and a member who has had money needs none of it.

**Still open** for a member with no ration, after such a crowd or 300 payees from their own address. If the reserve then loses its disk before the payout, the cash-out waits until that wallet's next `check`. To refuse the enrolment would let the crowd stop all first cash-outs.
`test_a_newcomers_cash_out_outlasts_a_restore_although_a_crowd_has_enrolled` in `lab/blackbox/test_open_reserve.py` is expected to fail.

## An image starts while at most f guardians have applied a newer pin

**Open.** If it makes an entry then, lines that nobody was told of are replaced, and the mint pauses. It has no test, which needs a way to hold a pin back from single guardians.
