# Many payments at once in Node

**The problem.** One call took 60 to 200 ms of CPU, and the README concluded that a process takes 15 payments a second. Nobody had tried many at once. With 64 under way it took 3.4.
All figures are from `npm run time:till`, on a 32-core machine that others kept at a load of 20 to 55. Each cell is payments a second, and ms of CPU for each. The steps are single runs, good to about a quarter.

| Each with those above | payments | `send` | `takeDelivery` | `lock` |
|---|---:|---|---|---|
| Before, profiled | 100 | 5.7, 145 | 3.4, 306 | 4.4, 201 |
| The four changes below, profiled | 200 | 12, 183 | not run | 14.5, 205 |
| One change for all who wait, profiled | 200 | 42, 86 | 24, 264 | 29, 179 |
| The same, not profiled | 400 | 47, 68 | 31, 148 | 32, 124 |
| The same, with no threads | 200 | 34, 31 | 13, 87 | 15.5, 73 |
| With threads, and public keys made in JavaScript | 400 | 39, 38 | 36, 111 | 31, 95 |

The four were not timed apart. These are their shares of the first profile's 75 s.

- 16 s: a payee's key was tested for torsion whenever it was encoded, and each look-up encoded every open request. Sound keys are now remembered.
- 17 s: BLS12-381 on the one thread. `NodeCrew` has up to eight, and tokens are now verified there too.
- 10 s: Ed25519 verification in big integers. OpenSSL's yes is now taken.
- 8 s: a flush for each write. Writes of one turn of the event loop now share one.

Payers also took turns: each waited for the change of the one before, and made nine calls in all. They now make two.

**A wrong guess.** The platform's Ed25519 was thought to be four times faster everywhere. In Node 20 importing a key takes 0.51 ms against JavaScript's 0.39, and on eight threads it was half of their time.

**What got worse.** Threads cost a quarter to a third more CPU for each payment, and more in a short run, since each prepares the mint's keys. Shared change shows the binary digits of its payments, mixed.

**Many tokens in one request is not built.** It would share the receipt and the new notes, and spare a gateway's limit. But a draft, its receipt and its refusals belong to one operation, and every rule about copies rests on that.
The next cost is the head, which holds all open operations and is decoded at each look: a third of the main thread's work.
