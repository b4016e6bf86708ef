# Bug 432: a backup without the record of its anchor passes for the original

**Open.** A separate review found it by reading, and a test shows it on real processes. It can be mended, and no fix has been tried.

**How it shows.** A receipt is given while the reserve is down. More than f guardians go back to backups that lack `state/`. They open on the rows, and call the note unspent.
A backup that `c2d3a44` wrote does the same, until the reserve has a row of any later change.

**The cause.** A folder with no record counts as the original, since first folders and upgraded ones have none.

**What it would take.** Keep the record in `anchor/` too. An anchor without a record cannot simply count as a copy: a crash in the first renewal leaves the same files.
For backups of `c2d3a44`, the reserve would have to note that a guardian has had an anchor.

**The test.** federation: `backups_without_the_record_of_their_anchor_stay_closed` is expected to fail.
