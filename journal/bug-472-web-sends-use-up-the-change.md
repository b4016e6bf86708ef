# Bug 472: at a mint with a fee, the web wallet's sends use up its change

**Open.** It was found by trying on the library what a separate test had found in the command-line wallet. `c2d3a44` does the same. No money is lost, and payments online work.

**How it shows.** With a fee of 1, deposit 100,000 and make 15 sends of 100 to 2,000, online. In three runs `offlineReach` was 0 or 1 from the fifth send on.

**Cause.** A send uses the notes at hand, and makes change only if they cannot pay it. The wallet tidies its notes unasked only at a mint with no fee.

**What it would take.** An online send buys small notes when it would leave too few, and quotes their fee. That makes sends dearer, and was not tried.

**Test.** "Online sends at a fee leave no change for paying offline", in `web/test/known-bugs.test.ts`, is expected to fail.
