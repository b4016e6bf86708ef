# Bug 541: An attempt to tell claimed tokens by the restore's sum

**It lost, and [bug 255](bug-255-what-the-ledger-cannot-tell.md) stays open.** [The patch](../patches/bug-541-claimed-tokens-doubted.patch) has the code and its tests, and goes on top of [that of 540](bug-540-paid-offline-and-again.md).

## The idea

An overtaken device finds the restore's tags at home, by the ids of its notices. Their records say how much it took, and what exceeds the old balance came from tokens. Only the tokens that can make up that sum were doubted.

## Why it lost

The sum misleads if the restore found notes that the device does not know. We guarded against images and earlier restores, and a separate review found another way.
A device has an unclaimed token of 16 and a claimed one of 24, and a copy of it receives 8. The excess of 24 then has it call the 16 `spent`, which its payee never got. A true doubt is better than that.

## What might still work

A ledger that keeps who spent each note, or a restore that files which serials it took.
