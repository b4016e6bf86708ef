# Bug 616: After a restore that found nothing, both devices pay a request

**It is open.** No fix has been built.

**Found by** the work on [bug 610](bug-610-upgrade-forgot-the-other-device.md).

**How it shows.** An empty wallet's words are restored on a second device. Both get money, and each pays the same request.

**Cause.** With no note to reissue, a restore files no notice. The two count in different series, so neither meets the other.

**What might work.** The restored device's first request that hands in notes could file the notice. But a lock's inputs have room only for a memo or a notice.

**Test.** `web/test/known-bugs.test.ts`.
