# Bug 832: The command line called a token damaged that was pasted twice

**Found by** a separate test of the wallets.

**How it showed.** A token twice with no space, or right before `bye`, was error 152. The web wallet took it.

**Cause.** In Rust no letter or digit could follow a code. The web wallet also ends one at the next prefix, and at a letter outside its alphabet.

**Fix.** Rust does the same. It costs nothing.

**Test.** Three cases in [`pasted-text.json`](../../docs/pasted-text.json), which both wallets pass.
