# Many deposits at once

**The problem.** A mint took 160 deposits a second, and about 50 with the reserve 80 ms away. Each guardian made two or three calls for each, and charged 2 ms for one out of a budget of 320 ms a second. Only 16 could be under way.

| option | outcome |
|---|---|
| Refund the price of a deposit that exists | Anybody can ask again and again about an old one. Not built. |
| One call for the amounts, and one excerpt for the last of them | A reserve that goes back between the two could have the others attested. Not built. |
| One queue for all sessions | Fewer calls, but a stranger's questions would hold up a gateway's. Not built. |
| **One excerpt for all that a session has gathered** | Chosen. It has each deposit and its place in the journal, and says that the journal extends the pin. |

A call costs 2 ms and each question in it 100 µs. A session has four calls under way at most, so its calls grow as the reserve or the budget makes them wait, with no timer.

## What was measured

`deposit_rush.toml` offers 1,700 deposits a second, each with two transfers at the reserve. We cut it to 12 s, and ran it on a machine that compilers kept at less than half its speed.

| | deposits a second | their p99 | reissues' p99 | what stopped it |
|---|--:|--:|--:|---|
| one generator | about 1,100 | 9.6 s, and 15 s in another run | 2.2 and 6.3 s | the generator's two threads, which sent late |
| four generators | about 1,100 | 11 s | 1.2 s | the generators' 2,500 sockets, each held for two transfers |

Every request was answered, and every promise kept. Both runs **failed,** since it allows 3 s and 1 s.
We first blamed the reserve's syncs, but a folder in memory changed nothing. The reserve took two cores. Its book's one thread was over half busy, and a third of that was signatures and the replanning of one query.

Those are now off that thread, the reserve has four threads for HTTP, and the generator more threads and sockets. With those, [it passes on separate machines](runs/twice-the-rate.md#the-peak-with-loss). It has not run again on one.
