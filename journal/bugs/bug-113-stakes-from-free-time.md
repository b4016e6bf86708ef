# Bug 113: requests at a guardian with little free time wait up to a third longer

**Mended.** It cost time alone.

**Who found it.** We did, when the last fix for [bug 99](bug-99-old-folder-with-a-rotten-log.md) shifted the schedule of a seeded test, and that failed.

**How it showed.** `a_guardian_that_goes_live_slows_no_request`, the test of [bug 63](bug-63-slow-return.md), allows the slowest request of each second a fifth more than before the return. That is 356 ms, and it saw 363.
It fails on 3 of 12 other seeds, and on 4 of 12 without that fix. So it had passed by the luck of its seed. It is unchanged, and passes again since the last fix for [bug 69](bug-69-idle-connections.md) shifted the schedule once more.

**The cause** is not the return. All the slow requests are at the one guardian that has a fiftieth of the usual free time. By our reading, its gateway's earnings do not cover the [stakes](../fair-shares.md) that are under way, and the rest waits for free time.

| slowest request, in 14 s | with little free time | with the usual |
|---|---:|---:|
| it returns after 2 s | 400 ms | 300 ms |
| it is live before the load begins | 387 ms | 294 ms |

**The test.** cheats: `a_guardian_with_little_free_time_slows_no_request_later_on_either` is the same, 5 s longer, and was expected to fail.

**What we expected.** Larger rewards, or a larger burst of free time, should cure it. Both also give floods more, and we have tried neither. Whether it shows at peak, where that guardian's part of the load is about half as much for its free time, has not been measured.

**Later.** Both tests were changed to hold on other seeds: see [bug 118](bug-118-lucky-seeds.md).

**The fix.** Our reading was wrong. A session joined the shared batches only while 100 ms of earnings were left over. Below that it paid 1.1 ms for each batch of its own, which never came back,
and at 75 requests a second that was more than it earned. Now it shares whenever its earnings cover the request and the search for a forgery. The test passes on all its six seeds.
