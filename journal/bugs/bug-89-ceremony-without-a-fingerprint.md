# Bug 89: a ceremony could end with nobody able to finish it

**Mended.**

**Who found it.** A tester, in a separate review of the operator's tools.

**How it showed.** All founders were killed just as the first had made its data folder. Run again, that one said "data is not empty", and the others waited for it for ever. Nobody had printed a fingerprint for `--finished`.

**The cause.** A founder did not take its own files as evidence that all had signed.

**The fix.** It writes the federation file only once all have signed. So if that file matches its saved keys, it finishes alone and prints the fingerprint. "Its ceremony is over" now gives the fingerprint too, for a founder that died one step later.

**The test.** federation: `a_founder_that_died_after_all_had_signed_finishes_alone_and_tells_the_fingerprint`, which failed before the fix. An older test imitated a crash just after signing, but left the federation file in place. It now removes that too.

**What it cost.** Nothing.

**A separate review** killed six ceremonies at three points, and all finished.
