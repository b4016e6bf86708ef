# Bug 1491: the teller's page asked about an earlier member

**Mended.** A separate test of the screens found it.

**How it showed.** While the reserve restarted, a teller pressed **Take cash in** for one member, and then typed in the next. The page later asked "Have you got 50.00 EUR in cash?" for the first, and credited her. After a call that hung, it asked again about an entry that had been made.

**The cause.** The question was repeated until the reserve answered, whatever the teller had done since.

**The fix.** Typing, another press or another screen ends the question. It costs nothing.

**The test.** browser: `is not asked about a member whom they have typed over while the reserve was silent`.
