# Bug 1239: `setup open` printed a link that its own gateway could not serve

**Mended.** A separate test of the operator's tools found it.

**How it showed.** Operators ran `setup move`, and the keeper repeated `setup open` with the new fingerprint. It ended well, but the gateway kept the old file, and `doctor` said of the new link that it "serves another mint".

**The cause.** Both the copy and the check compared the mint's id, while a link pins the fingerprint.

**The fix.** `setup open` replaces a file of the same mint with the one whose fingerprint the keeper has typed. The check before any link compares fingerprints. `setup join` still keeps a file that it finds, since its invite may be the older of the two.

**The tests.** federation: both in `moved.rs`.
