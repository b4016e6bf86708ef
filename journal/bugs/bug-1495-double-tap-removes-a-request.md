# Bug 1495: a double tap removed a half-paid sale from the open requests

**Mended.** A separate test of the screens found it.

**The cause.** **Remove this request** could appear under the finger that had just opened the sale.

**The fix.** It takes a tap only once the screen has been left alone for a moment, as a question's buttons do.

**The test.** browser: `removes no request`.
