# Bug 272: A damaged store went unnoticed, or killed the process

## How it showed

A separate test of the TypeScript wallet flipped a bit of the stored words. The wallet went on under another seed, and the paper restored 1,000 of 26,000. A file that was cut short ended the process with SIGBUS, and an empty one counted as no wallet. A second container with the same process id died of a `TypeError`.

## The cause

Neither the wallet nor LMDB kept a checksum, and LMDB maps its file without comparing its length.

## The fix

The words are checked at each opening, in any store. Each record of a `NodeStore` has a CRC of its key and value. A key that is not found makes the store check both neighbours, since a damaged key would be one of them, and their order, which shows a search that a branch page has led astray. All of that is error 704.

A short file is not always damaged: LMDB never writes pages that a transaction has freed again. Filling it up with zeros and reading it failed: in 33 of 93 cuts a cursor hit an assertion. So a child process reads it. A new file gets its name by a link, so an empty one is always damage.

Two containers could share a store if reads took the writers' lock. We refused that: the lock is a robust mutex, which the kernel may release when a waiter with the holder's thread id is killed. [Bug 282](bug-282-opening-undid-a-commit.md) has the lock that works.

## The cost

Five bytes a record, and two more lookups for a missing key. A flip in LMDB's own page headers can still end the process: 2 of 150 random flips did, and none gave a wrong answer. One in a page's count of records hides its last ones. That is open, and has a test that is expected to fail: LMDB's pages have no checksum, so each record would have to name the next.

## The test

`web/test/damage.test.ts`.
