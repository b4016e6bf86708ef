# Bug 1494: the web wallet's history file let a formula through after a semicolon

**Mended.** A separate test of the screens found it.

**How it showed.** The memo `Eggs;=1+1` was saved as it is. A spreadsheet that expects semicolons begins a cell there.

**The cause.** Only the beginning of a text was guarded.

**The fix.** So is the text after each delimiter, as on the command line. It costs nothing.

**The test.** web: `a stall's books have its takings, find its memos, and keep a formula as text`.
