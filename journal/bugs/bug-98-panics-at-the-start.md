# Bug 98: a guardian panicked at a port that was taken, or a folder that it could not write

**Mended.**

**Who found it.** A tester, in a separate review of the operator's tools.

**How it showed.** In both cases the start ended in a library's panic, and not in a message that says what to change. Nothing was lost.

**The cause.** The network and the runtime unwrap those errors.

**The fix.** The guardian tries the peers' port and the folder's lock itself first, and names what fails.

**The test.** federation: two lines of `a_founder_that_died_after_all_had_signed_finishes_alone_and_tells_the_fingerprint` demand status 1 and the name.

**What it cost.** Nothing. `--threads 4294967296` still panics.
