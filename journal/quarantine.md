# Deleting nothing that may be the last copy

Repair assumed that the others have a good copy. A separate review pointed out that the likeliest causes of
an unreadable file strike all guardians at once: a new release, or the same bug. A version mismatch counted
as damage, and damage was deleted. With another version in one checkpoint's header, a guardian deleted the
checkpoint and carried on.

## Every place that removes or cuts

| file | it was | it is |
|---|---|---|
| ordering log | deleted whole, also for another version | moved aside whole |
| its torn tail | cut, also when the watermark could not be read | cut only above a legible watermark, or else copied first |
| watermark | deleted for a bad header; a failed read meant 0 | moved aside; a failed read stops the guardian |
| standing mark | commonware emptied a bad copy and **used the older one**, which may say "intact" of a disk that the newer took for lost | a bad copy is kept, and the other is used, since [both say "recovering"](bugs/bug-73-two-marks.md) of a lost disk |
| vote journal | deleted for a bad header; commonware cut bad pages in silence | moved aside; copied before a cut, unless the page looks torn |
| checkpoint | deleted if one read failed, or it did not verify | moved aside if its checksum fails; deleted only if marked unfinished; if it is sound and does not verify, the guardian stops |
| segment or tail | replaced after one failed read, or for another version | a failed read stops the guardian; a file that was once whole is copied before repair |
| segments that no checkpoint names | swept, also when `checkpoints/` was lost | moved aside if they were there at the start and fewer than two checkpoints were |
| proof | skipped if unreadable, and written over by the next of its name | moved aside, and never written over |
| the peers' last signatures | deleted for a bad header | moved aside. Bad contents are written over, as the watermark's are: both are torn in normal use |
| owner mark | never opened | its version is checked like any other |

Pruning behind two certified checkpoints is as it was: t guardians have signed that they hold a later state.

The key file, the federation file and both wallets' databases had versions. The first called another
version "damaged", and the second complained of unknown fields first. The reserve's database and key, and the
identity file of the ceremony, had none.

## Another version, or a flipped bit?

commonware's header has a version under a CRC, so the two differ. A test flips every bit of it. The
exception is a header of a later *layout*, which the runtime calls corrupt. A header names its layout by a letter
and by a number, so we take it for a later one if both have changed.

Checking each file when it is opened was not enough. By the time the log is opened, the standing mark may have been
rewritten, and proofs are read last of all. So a start first opens every file once, and only then repairs.

## Moving aside

| way | for | against |
|---|---|---|
| rename | atomic, and free | the runtime's `Storage` has none, so the simulator would run other code; no use before a cut in place |
| leave it, and write the new file under another name | no copy | every reader must know of generations, the library's too |
| copy, fsync, remove | works through `Storage`, also before a cut | takes the file's size in time and space |

We copy. The copy is named by the file's length and hash, so a move that a power cut interrupts is simply done again, and a
guardian that crashes in a loop adds nothing. The runtime will not open a file whose header is damaged, so those alone are copied by their
path. The simulator's files have no header, and tests on a real disk cover that case.

## The bound

Deleting the oldest would lose exactly the file that mattered, in the run of failures that follows a disaster. So a full
quarantine stops the guardian. That alone would let a few flipped bits in large files stop a healthy guardian, so it may delete
what is provably replaced: votes, and segments of which it has a sound copy, after it has been live through a newly certified checkpoint.
Logs were among those, until [bug 74](bugs/bug-74-rot-at-the-last-true-guardian.md) showed that this proves nothing of them. They now stay, under a bound of their own.
The bound is checked before each move and not during it, because half of a log is of little use.

A peer can make us drop a fetch as often as it likes, and each leaves a file that fails its hash. So only a file that was once whole
counts as damaged: one that matched its hash in this run, or that a checkpoint on our own disk names.

## Torn or rotten?

The log has its watermark. Checkpoints and proofs now begin with a byte that says "unfinished" until the rest is fsynced, which costs two
more fsyncs each. The vote journal has neither. Taking every cut there for damage, with recovery, would halt the mint after a joint power cut. So it goes on
as before, and we only keep a copy, unless the page is short or blank at one end. A page that is torn in the middle is copied needlessly.

## Figures

`harbormint bench workloads/rot.toml`, in a debug build on a busy machine, flipped 40 bits: 18 in the vote journal, 5 in the standing mark, 4 each
in the watermark and the owner mark, 3 each in the log and in checkpoints, 2 in the peers' signatures and 1 in a segment. Both guardians' logs show
them live again after each, within 5 s, and all 12,644 requests were answered.

## What we got wrong

Once a failed read was no longer damage, a repair that had been interrupted stopped the guardian. It read its own half-written file up to the
length that the file was meant to have, and had always relied on that error. New files now get their full length at once.

The check of versions was itself a write. The runtime gives a header to a file that a crash left without one, and
put our version on it, in a folder that we then refused. The test of a joint upgrade caught that on a busy machine. Such files are now skipped.

The runtime will not list a folder that holds a name which is not hex. So a `notes.txt` in a `damaged-*` folder, where we send operators to work, stopped
the guardian within 2 s and at every start. Such a folder is now listed by its path.

## What remains

- Three things that stood here have files of their own: bugs [9](bugs/bug-09-false-checkpoint.md), [16](bugs/bug-16-rot-in-the-last-write.md) and [57](bugs/bug-57-unreadable-and-stray-files.md).
- A damaged segment that no checkpoint of ours names is taken for an unfinished one, if a fetch or a snapshot replaces it. Its good chunks are reused.
- A guardian that is killed before it has two checkpoints may move a sound tail aside for nothing.
