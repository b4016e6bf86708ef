# Bug 88: `proof show` gave an all-clear for a receipt that no guardian had seen

**Mended.**

**Who found it.** A tester, in a separate review of the operator's tools.

**How it showed.** All seven had gone back to backups, and had passed the position of a lost redemption. They were frozen for 8 s while the operator showed its receipt. The command said
"A quorum has seen the receipt, and serves", with status 0, and nobody halted. So it did whenever the clients' ports could not be reached and the status pages could.

**The cause.** It sent a read after the receipt, and threw the result away. The verdict rested on the status pages alone.

**The fix.** It reads until t guardians have signed an answer, on the sessions that showed the receipt, at that position or later. Without that it fails after 5 s.

**The test.** federation: `a_receipt_that_reached_no_guardian_gets_no_all_clear`, which failed before the fix.

**What it cost.** Nothing.

**A separate review** got no false all-clear from freezes, pauses or slow disks. By its reading, a guardian that needs over a second to verify the receipt drops it and still answers. It could not bring that about.
