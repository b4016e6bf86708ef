# Bug 386: the guide never serves the web wallet

**Found by.** A separate test of the operators' tools.

**How it showed.** The guide allowed an `http://` reserve, which a browser will not call from a page with HTTPS.

**Cause.** Only the web wallet's own page said so.

**Fix.** The guide asks for `https://`, and has a section on serving the wallet.

**Test.** None: only the guide changed.
