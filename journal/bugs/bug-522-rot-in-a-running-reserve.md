# Bug 522: rot in a running reserve gave wrong answers

**Found by** a separate review of the documents' caveats.

**How it showed.** We changed a balance in the database of a running reserve, and it signed the new one. A movement or refusal whose id has rotted is not found, so it would be made again.

**The cause.** Only a start, and a page of the journal, checked what SQLite returned.

| option | verdict |
|---|---|
| a checksum in each row | It does not show a row that is not found. |
| on a miss, check both neighbours in the index | It needs no memory, but misses rot in a page's header, and needs a migration. |
| checksums of pages | SQLite's extension for that is not in the build that we use. |
| a fingerprint of each row in memory | Chosen. |

**The fix.** After the start has checked the database, the reserve keeps 32 bits for each balance, movement's number, hash, refusal, payer's count and mint's eras, and for the supply. Each read is held against them,
and a movement against its checksum. A difference stops the reserve before it answers.
Waiting debits, refusals' expiries and the copy's flag were left out at first. The debits share one fingerprint, so each look reads all that wait, which is mostly none.
The expiries and the flag had no checksum on disk either, so a start took them as it found them, and a refused transfer could be made. Version 8 of the database gives each one, and a start checks it.

**The cost.** By reckoning, about 25 bytes of memory for each movement and up to 40 for each account, where the disk takes 270 or more. One more pass over those tables at a start. Neither was measured.

**What remains.** Nothing mends rot: there is one copy, so the keeper goes back to a backup.
The tables `excused` and `restarted_here` have no fingerprints.

**The tests.** reserve-server: `rot_stops_a_running_reserve_before_it_changes_an_answer`, `rot_in_a_waiting_debit_an_expiry_or_the_flag_of_a_copy_stops_a_running_reserve`,
`rot_in_an_expiry_or_the_flag_of_a_copy_stops_the_next_start`.
