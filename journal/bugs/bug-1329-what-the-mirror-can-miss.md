# Bug 1329: in four rare cases, the reserve's mirror can miss a change

**Open.** These were found by reading, when [the meaning of "confirmed"](../one-meaning-of-confirmed.md) was mended. None has been shown on real processes.

| when | what happens |
|---|---|
| Over 20,000 payees are enrolled between two backups, and the reserve then loses its disk. | Further enrolments [are not mirrored](bug-1038-restore-strands-a-cash-out.md), so such a cash-out can be stranded until its wallet enrols the payee again. |
| While the reserve is away, guardians get new disks faster than they refill their mirrors. | `/ready` does not wait for [the refill](bug-1039-new-disks-lose-the-mirror.md), so the last copies can be destroyed. |
| The reserve starts from a disk image of release 0.5, and its journal has not grown since. | Changes that moved no money are lost unnoticed. Discard such images. |
| An image starts and makes an entry while at most f guardians have applied a newer pin. | Lines that nobody was told of are replaced, and the mint pauses. |

**No test** is expected to fail for these.
