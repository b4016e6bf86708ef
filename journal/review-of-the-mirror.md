# A review of the reserve's mirror

A separate review of [the mirror](mirror.md), by reading its code and by following the keeper's page on real processes: seven guardians on one machine, a debug build, and no load.

The reserve had imports, an unmatched transfer, an export, cash-outs that waited, a teller, credits and deposits. After each restore, its statement, unmatched items and tellers were compared with those from before the loss.

## What held

| the reserve's disk is lost, and | result |
|---|---|
| the only backup is from before the first entry; two guardians are dead, one has lost its mirror, and one has an old one | the same books |
| it is lost again, and three restores are killed before one ends | the same books |
| an old image is started and confirmed, and a backup is made of that | The image took no entry and no `go-alone`, and did not overwrite the mirror. Its backup gave the same books. |
| three guardians are down | refused, and the same books once they were back |
| all guardians reboot too | the same books. The mint opened on the operators' words, as the page says. |
| its last entry was made after `go-alone`, and then backed up | the same books |
| the mint was upgraded from 0.4, two guardians late, with a backup from before the guardians' restart | the same books, and the audit passed |

## What it found

| | found by | what happened |
|---|---|---|
| 1 | trial | After a guardian was replaced, a restore from an older backup called the founders, and not the newcomer. The author had met that too, and a later build found the newcomer. |
| 2 | trial | Only the reserve refills a guardian's mirror. While it was down, six guardians were given empty disks one at a time, and the seventh was off. The restore counted the empty mirrors as heard, and said that movement 0 was "all that the guardians have confirmed". |
| 3 | trial and reading | A flipped bit in an old record at a guardian is not noticed or fetched again. A restore reads one guardian's copy whole, so different damage at most of them would fail it. With three damaged, it succeeded. |
| 4 | reading | A guardian whose log is full refuses records before it drops another branch, so it cannot follow a reserve with a new key. |
| 5 | trial | A restore that is killed leaves its draft, a whole database, in the folder. |
| 6 | trial | After a refused restore, the folder says that it is damaged, and not that the restore must be repeated. |

[The mirror's entry](mirror.md) has what became of them. Because of the second, [the page on recovering](../docs/recovering.md#a-lost-disk) says to restore the reserve before guardians' disks are replaced.

Reading found no way for a stranger or f cheats to lose a confirmed entry, stop transfers or fill a guardian's disk, beyond the known issue of a reserve with no fee.

## Not tried

A cheating guardian, a mirror beyond 1 GiB and its pruning, a second mint as the witness, a wrong clock, and any load.
