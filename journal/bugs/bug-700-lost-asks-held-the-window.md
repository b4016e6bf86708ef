# Bug 700: lost asks held a fetch's window for a minute each

**Found by** a lead of [bug 589](bug-589-copy-on-an-async-thread.md): one more task made the store's `lost_messages_are_asked_for_again` fail.

**How it showed.** That test loses 40% of all messages, and allows 300 simulated seconds. It had one seed. Of twelve, two ran out of time, and the others took 97 to 267 s.

**The cause.** A chunk's patience doubled with each lost ask, up to 60 s, even while other answers came promptly. An ask holds its place until it is overdue, and after losses there are only three places.

**The fix.** Patience doubles only if no donor gave a right answer while the ask waited. Otherwise it is 3 s again. A slow donor still gets twice its last time, and late answers are still taken.
Only leaving out the doubling failed on 2 seeds of 60.

**The cost.** None that we measured: fetches on simulated links of 0.5, 1 and 3 Mbit/s take as long as before.

**The test.** The same, with the same limit and default seed. It now heeds `HARBORMINT_SEED`. All of 200 seeds passed, with a median of 67 s and at most 219.
No design passes on every seed, since any number of messages may be lost in a row. `losses_do_not_slow_a_fetch_further_while_answers_come` bounds the median of seven.
