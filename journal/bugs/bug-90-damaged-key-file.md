# Bug 90: a damaged key file was taken for another federation's

**Mended.**

**Who found it.** A tester, in a separate review of the operator's tools.

**How it showed.** With one bit flipped in the mint's name in a key file, a guardian on an empty folder said "recovering" for ever. It also marked the folder, which the sound key file was then refused.

**The cause.** Without a passphrase, only the shares in the file were checked, and not its copy of the charter.

**The fix.** The file ends with a hash of its contents.

**The test.** federation: the end of `a_founder_that_died_after_all_had_signed_finishes_alone_and_tells_the_fingerprint` flips that bit.

**What it cost.** Version 2 of the key file. Older ones are refused as being of another version.

**A separate review** damaged 180 key files, and all were refused.
