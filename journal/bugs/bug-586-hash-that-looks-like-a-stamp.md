# Bug 586: a head of era 0 could look like a stamp

**Mended** before any release. A separate review found it by reading the fix of [bug 239](bug-239-false-era-escapes-proof.md).

**How it showed, and why.** Era 0 has no stamp, so a head that began with `hmnt-era` read as a later era. With 2^64 hashes a member could have got a proof against every guardian.

**The fix.** In era 0, one bit of such a head is flipped. Every other head stays as it was.

**The test.** protocol: `a_hash_of_the_first_era_that_looks_like_a_stamp_convicts_nobody`.
