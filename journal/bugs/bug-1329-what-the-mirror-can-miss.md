# Bug 1329: in four rare cases, the reserve's mirror can miss a change

**Open.** These were found by reading, when [the meaning of "confirmed"](../one-meaning-of-confirmed.md) was mended.

| when | what happens |
|---|---|
| Over 20,000 payees are enrolled between two backups, and the reserve then loses its disk. | Further enrolments [are not mirrored](bug-1038-restore-strands-a-cash-out.md), so such a cash-out can be stranded until its wallet enrols the payee again. |
| While the reserve is away, guardians get new disks faster than they refill their mirrors. | `/ready` does not wait for [the refill](bug-1039-new-disks-lose-the-mirror.md), so the last copies can be destroyed. |
| The reserve starts from a disk image of release 0.5, and its journal has not grown since. | Changes that moved no money are lost unnoticed. Discard such images. |
| An image starts and makes an entry while at most f guardians have applied a newer pin. | Lines that nobody was told of are replaced, and the mint pauses. |

**The tests.** The first two cases have tests in `lab/blackbox/test_open_reserve.py` that are expected to fail:

- `test_a_cash_out_address_outlasts_a_restore_although_strangers_have_enrolled`
- `test_a_guardian_is_not_ready_before_it_has_refilled_its_mirror`, which shows the early `/ready`, and destroys no further copy

The other two have not been shown on real processes. The third needs the program of 0.5, and the fourth a way to hold a pin back from single guardians.
