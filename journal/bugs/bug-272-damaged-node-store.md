# Bug 272: A damaged store went unnoticed, or killed the process

## How it showed

A separate test of the TypeScript wallet flipped a bit of the stored words. The wallet went on under another seed, and the paper restored 1,000 of 26,000. A file that was cut short ended the process with SIGBUS, and an empty one counted as no wallet. A second container with the same process id died of a `TypeError`.

Later, a flip in one of LMDB's own page headers hid a record, or ended the process. By LMDB's source, one in a commit's number or a pointer can also bring back an old balance.

## The cause

Neither the wallet nor LMDB kept a checksum. LMDB maps its file without comparing its length, and trusts every count and pointer in it.

## The fix

The words are checked at each opening, in any store. Each record of a `NodeStore` has a CRC of its key and value. A key that is not found makes the store check both neighbours, since a damaged key would be one of them.

The store reads the pages itself, and LMDB only writes. A page must have its own number, the right depth, keys in order and within its parent's bounds, and no gap between its records. It must not be free, or newer than its parent. A write first reads every page that it will change. All damage is error 704.

A short file is not always damaged: LMDB never writes pages that a transaction has freed again. So a short one is read whole. A new file gets its name by a link, so an empty one is always damage.

| Other ways | Why not |
|---|---|
| Fill a short file with zeros. | In 33 of 93 cuts a cursor hit an assertion. |
| Have a child process read the file. | It served for short files, but sees neither an old page nor later damage. |
| Let each record name the next. | Not built. It shows a hidden record, but no old page, and stops no crash. |
| Let reads take LMDB's lock, for containers. | The kernel may release that when a waiter with the holder's thread id is killed. [Bug 282](bug-282-opening-undid-a-commit.md) has the lock that works. |

## The cost

Five bytes a record. With 10,000 records a call takes about 2 ms of processor time, on a loaded machine. `node-pages.ts` knows LMDB's layout, so an upgrade of that package must pass these tests. Its 32-bit layout follows LMDB's source, and has not been run.
A flip in the list of free pages can still let a write destroy an old record. Whoever asks for that gets error 704.

## The test

`web/test/damage.test.ts`. Once, it flipped every third bit of its file, and made 15,000 random commits. No answer was wrong, and no sound store was refused.
A backup that LMDB had compacted was refused at first, since it has only one commit.
