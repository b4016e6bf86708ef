# Bug 1761: each wallet command checked every share key that the mint had ever had

**Mended.** The probe found it on an old mint, where `two_tills` ran out of time.

**How it showed.** That scene runs 703 wallet commands in turn. On a new mint they took 445 s of its 700. On a mint with five keysets, even `wallet words` took 0.34 s of a core, and each rotation added about 60 ms.

**The cause.** A program follows its saved amendments at each start, and decoded every point of every keyset in them. With seven guardians, seven points in eight are share keys. A wallet needs one only to name a guardian whose share is false.

**The fix.** The share keys of an amendment are decoded at their first use. Mint keys are still checked at once, and so is all of a federation file.

**What it waives.** A program used to refuse a link with a share key that is no point. It now follows the link, and has no key for that share, so it convicts nobody by it.
Such a link takes t signatures, and an honest guardian checks every point before it votes for a keyset. Nothing stored or sent changes.

**The test.** protocol: `share_keys_are_checked_before_they_are_announced_and_then_only_when_they_are_used`.
