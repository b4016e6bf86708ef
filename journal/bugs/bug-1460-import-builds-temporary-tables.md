# Bug 1460: an import took three times the CPU of release 0.5

**Mended in part.** A comparison with release 0.5 found it.

For 25,000 credits the reserve used 8.4, 8.3 s of CPU, where release 0.5 used 2.5, 2.8 s. Both were release builds, on a loaded machine.

**The cause.** A profile had 21% in page faults, 7% in giving memory back, and 13% in writes.

- The searches for look-alikes and for open reversals used `IN`. SQLite builds a temporary table for that in each call, with a page cache of its own. There were several for each credit.
- The triggers that keep the tables' checksums write, so each statement needs a journal of its own, which went to a file.

**The fix.** The days are joined, a plain query first asks whether any reversal is open, and temporary data stays in memory. The reserve then used 4.9 s, in the tests' build. The three changes were not measured apart.

**What is left** is spread over the checksums and 24 probes of an index for each credit. Adding the checksums up in memory would have to follow each rollback of a restore, and was not tried.

`the_search_for_a_look_alike_passes_no_old_transfer_and_none_of_its_own_file` still holds. No test measures the time.

`lab/blackbox/books_speed.py` gave these, in one run of each side by side. The 32 cores were at a load of about 150, so only the CPU time says much.

| | release 0.5 | with the fix, in the tests' build |
|---|---|---|
| the import, and the reserve's CPU for it | 6.7 s, 2.6 s | 13.1 s, 5.2 s |
| a deposit | 393 ms | 423 ms |
| a payout | 288 ms | 345 ms |
| a shop's sales, in the first 15 s behind a default gateway | 10.1 a second | 11.8 a second |
| a shop's payout | 239 ms | 274 ms |

Those 15 s do not use the gateway's burst up, so they do not show the lasting rate of sales.

## A later attempt

Two probes of an index now ask whether any equal transfer lies in those days, before the 24 are made. In one run of each side by side, at a load of about 300, the reserve's CPU for the import was 2.4 s in release 0.5, 4.3 s in a release build without that, and 4.3 s in the tests' build with it. The last is optimised less, so its gain is not known, and the bug stays open.
