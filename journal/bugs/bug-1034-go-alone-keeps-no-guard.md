# Bug 1034: `go-alone` did not stop exports unless the reserve had been restarted

**Mended.** Found by a separate test of the reserve.

**How it showed.** The mint closed while the reserve ran. After `go-alone` it exported at once, and an image then exported the same money again.

**The cause.** The generation that guardians had reported earlier in the run counted before the keeper's word.

**The fix.** While the reserve is alone, its lineage is the keeper's word, however it got there.

**What it costs.** Tellers' keys do not work while the reserve is alone, as was already so after a restart.

**The tests.** harbormint: `reserve_confirmed::the_keepers_word_guards_exports_at_once_and_ends_when_the_guardians_are_back`.
