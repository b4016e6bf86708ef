# Bug 616: After a restore that found nothing, both devices paid a request

**Found by** the work on [bug 610](bug-610-upgrade-forgot-the-other-device.md).

**How it showed.** An empty wallet's words were restored on a second device. Both got money, and each paid the same request.

**Cause.** With no note to reissue, a restore filed no notice. The two count in different series, so neither met the other.

**Fix.** The restored wallet's first change files the notice. A lock has room only for its memo, so it makes a change first, even if it has the exact notes. The wallet then looks for the other's locks, as in [bug 630](bug-630-paid-during-a-restore.md).
An empty command-line wallet skipped to the end of the list, and so past that notice. It now does so only at its first reading, as the web wallet does.

**Cost.** At most one more change, whose fee is in the lock's quote. If the balance does not cover that too, the lock is error 712. Whoever sees the second search can tie that change, and a lock right after it, to the member's past.
The old device is overtaken by the notice, and asks about its notes, though it loses none. [Bug 640](bug-640-lock-ordered-after-a-takeover.md) has what is left.

**Tests.** `takeovers.rs` and `web/test/takeovers.test.ts`.
