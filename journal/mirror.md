# A mirror of the reserve at the guardians

**The problem.** A reserve that was restored from a backup lacked all later entries. A member who had deposited 30.00 since then had the notes and the 30.00, and a lost cash-out stopped every transfer ([901, 902](bugs/bug-901-restore-loses-later-entries.md)).
The guardians' pin showed that lines were lost, but not what they said. The cure had to hold with no setting, cost no reissue anything, and bear f guardians that are dead or lie.

## The options

None but the last was built, so these verdicts are arguments and not measurements.

| option | verdict |
|---|---|
| A standby reserve, or a log on a second disk | It needs a machine that somebody sets up, so it is off by default. If the reserve waits for it, one more machine stops all deposits. If not, the tail is lost. |
| The journal's lines in the mint's ledger | An import of 100,000 entries would share lanes with reissues, and stay in every ledger for ever. |
| Guardians copy the public journal | No cryptography is needed. But imports, exports, tellers and IBANs are in other tables, and a journal that is newer than those is a new kind of damage. |
| SQLite's write-ahead log, as Litestream ships it | A transfer changes about ten pages of 4 KiB, and guardians' rows change pages all day. |
| SQLite's session extension | It is the right tool, but its Rust binding needs libclang to build. |
| **Changed rows, sealed, at the guardians** | Chosen. Temporary triggers collect them, for every table but four, so a new table needs no code. |

## The design

1. Each commit adds its changed rows to a hash chain of sealed records, in the same transaction. The first commit has all rows, so a backup of an earlier release will do, or one of the key alone.
2. The witness's guardians long-poll for records, sync them, and say so in the next poll. That task is in the process around the guardian, with its own connection. The guardian's core, its rows and the simulator are unchanged.
3. **An excerpt ends where t guardians' mirrors do.** No ledger can pin more. Verdicts, attestations of deposits and acknowledgements of payouts all waited for the pin already, so this one rule covers them.
   Holding back only the verdict would not do: a payer knows their transfer's id, and can claim the notes without it.
4. `reserve restore` asks all guardians for their newest record, replays from the one with the newest, and falls to the next if that fails. It needs t that do not fail, of which one is honest and has all that was confirmed.
   A guardian also fails if the result does not reach its pin. A restore that has been cheated of a line all the same is found outdated at its start, and can be repeated.

The mirror's round trip runs beside the one that a guardian needs to ask for an excerpt, and the reserve holds that question until the mirror has caught up.

## What needed care

- **An old image must not overwrite the last copy.** A reserve offers records only once t guardians have confirmed its folder, and never as a copy.
- **A cheat may keep an abandoned branch** that is longer than the true one. Counting holders does not tell them apart, since f cheats and f that lag outnumber the honest holders. So records carry the reserve's time, and the newest wins. With a clock that is wrong by more than the outage, the pin refuses the result.
- **Strangers enrol for free,** and could have filled the guardians' disks. An enrolment is mirrored only once its account has had money.
- **The last backup may be lost with the disk.** So nothing is dropped at a backup, but only beyond 1 GiB, oldest first, and only what a backup has.

## What it costs

Release builds of `d84de7a4` without and with the mirror, run in turn on 22 of 32 shared cores, beside builds at a load of 40 to 100. Seven guardians.

| | before | after |
|---|---:|---:|
| a keeper's credit on loopback, median of 30, two runs | 43, 50 ms | 47, 58 ms |
| a deposit in a quiet mint, 80 ms from the reserve, slowest of about 30 | 1,238 ms | 1,375 ms |
| `deposit_rush` cut to 15 s, deposits' p99, three runs | 1,945 to 2,202 ms | 2,341 to 2,771 ms |
| the same, reissues' p99 | 577 to 607 ms | 596 to 662 ms |
| 5,000 redemptions a second, their p99, two runs. All four miss the limit of 3 s | 6.2, 10.3 s | 8.9, 9.9 s |
| the same, reissues' p99 | 517, 560 ms | 692, 714 ms |
| an import of 100,000 entries, two runs | 18.7, 20.2 s | 26.8, 28.0 s |
| the reserve's CPU for it, and its memory | 13 s, 170 MB | 17.5 s, 214 MB |
| a restore that replays that import | | 10 s |
| at each guardian, for an imported entry and for a payout | | 280 and about 330 bytes |

No row waits for a guardian's mirror. But rows share the book's one thread, which now has a third more to do for each entry, and that shows in reissues when the reserve is saturated.
I suspect the statement journal that SQLite keeps once a trigger calls a function, but have no profile.

**A wrong guess.** At first an excerpt waited until the mirror had all commits so far. A guardian asks for one at a time, so that slowed every move of the pin, and the one run of `deposit_rush` had a p99 of 4.6 s on a busier machine. It now waits only for the line that the guardian needs.

## What two reviews found

| | mended by |
|---|---|
| A restore asked the backup's roster, and so never a newcomer. | following the amendments from the federation file |
| Guardians that had been given empty disks while the reserve was down counted as heard, and the restore claimed to be whole. | holding the result against their pins |
| Rot in an old record at a guardian was never noticed. | reading the copy at each start, and daily |
| A full copy would have refused a new reserve's log for good. | measuring it after the old branch is dropped |

In seven runs of these tests on a real disk, at a load of 450, two tests of one run got `unpinned` after 10 s. The log that I read shows ordering itself stalled.

A restore still takes one guardian's copy whole, so it fails if each has rotted somewhere else within a day.

## What got worse

- The reserve stores each change twice, up to 1 GiB, and so do its backups.
- A keeper who never backs up is stopped at 2 GiB. With no transfer fee, anybody who has money can get there sooner.
- Transfers wait if more than f guardians have under half of their disk's margin. My first rule stopped at the margin itself, and `readiness` showed that a mint which still served could then take no deposit.
- The upgrade sends the whole database to each guardian before the first transfer.

## What stays

Entries made before there is a mint, or on the word of `go-alone`, are on one disk until guardians are there. So are repairs `--from-records`. A folder cannot tell whether any were lost, so `resume-exports` and `--from-records` stay, but as the exception.
A debit that waits is now named by `unmatched`. If its cash-out address's member holds that much, only that member is held. Otherwise all still are, since the money may be in any account.
