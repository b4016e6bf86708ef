# A CI that is quick, and does not depend on luck

CI took 16 to 34 minutes, and had refused two sets of changes by chance. Its failures had three causes: random input
([330](bugs/bug-330-id-in-an-invite.md), [331](bugs/bug-331-acknowledged-out-of-turn.md)), overload ([337](bugs/bug-337-tests-under-load.md), [last runs](runs/last-runs.md)),
and real races. The races are why no test is retried.

`cargo test` ran its programs one after another, and within each started a federation for every core. The browser and Python ran on top of that.

Unless it says otherwise, a figure here is from a machine of 32 cores at a load of 100 or more.

## One pool

cargo-nextest runs each test as a process. `lab/suites` lists the tests in TypeScript and Python, and the simulator's seeds, so that they share its budget.
A test on real processes uses 0.6 cores on average, so most take one place. Benchmarks and Python's take four, and a browser two.

Each has a network namespace and a tmpfs. What we got wrong at first:

- **With only loopback in its namespace, Chromium takes itself for offline,** and every browser test hung. The namespace now has a second link, which leads nowhere.
- **The two largest suites missed the tmpfs.** They made their folders under `target/tmp`, whatever `TMPDIR` said.
- **A failed test's logs ended with its tmpfs.** They are now copied out.
- **A step was ended after an hour.** On two cores the pool needs more, so the limit now grows as the cores get fewer.

## Seeds

| option | verdict |
|---|---|
| A variable that seeds the product's generator | No. Whoever set it would get predictable keys in a real mint. |
| A build of the product with that variable, for tests only | No. The tests would not run the program that people install. |
| One seed for every test | No. Tests would share their keys, and with them their federation's id. |
| A stream for each thread's name, which is the test's | Chosen. A test draws the same alone, in the pool and under `cargo test`. |

The test federation's keys came from the real ceremony, in which each process draws for itself. They are now dealt from the seed, as the recovery suite's were.
The ceremony still runs in the tests of `setup`, `dev` and `demo`, for 5, 6 and 10 guardians, and in the browser's tests.

Also seeded: ports, members' keys and nonces, the benchmarks' workloads, jitter and races, the packets that are lost, and the blows of the crash test.
Those blows were new in each run, so CI now tries one series, and others take `HARBORMINT_SEED`. A lint keeps `rand::rng` out of `tests/`.

Still drawn afresh are the nonces, wallets and ceremonies of real processes, the weights of batch verification, the names of temporary folders,
and the ports of the browser's and Python's tests. We searched the tests for patterns that pick from output, and for short words that must be absent from it, and found none that such a draw could fool.

## Sleeps

A sleep that ends too early on a slow machine seldom fails its test. It makes it check less.

| test | slept | now waits for |
|---|---|---|
| two thefts during an audit | 1 and 2 s | the audit's second and fourth round, which a proxy counts by their nonces |
| a burst of HTTP/2 calls | 1 s | the guardian's greeting on each connection |
| a hung reserve | 2 s | the gateway's gauge of waiting calls |
| a flood of collects | 7 s | that gauge, and then 4 s of the flood's budget |
| a false shortfall | 5 s | the last reading of the balance that begins in those 5 s |
| a command that waits for its token | 1 s | its taking a byte from the pipe |

That something does not happen has no state to wait for. Those sleeps stay, and `lab/testkit/tests/cheats/closed.rs` repeats them for a simulated minute: a mint without a quorum,
and old disks after a restart, a reboot, and a reboot with the reserve down. The full window already had such a twin.
Sleeps that outwait one of the product's own timers stay too, as do those that pace a flood.

## Limits in real time

| test | its limit |
|---|---|
| `strangers_of_every_manner…` | a guardian is back within 15 s |
| two `parts_…` | all servers are live within 20 s |
| `a_flood_of_dear_calls…` | a transfer arrives within 0.5 s |
| two audits of a payout that is held for 3 s | it is made within the 4 s that an audit spends on the size of a shortfall |

We first had those two audits count rounds too. At loads of 300 to 400 one failed in 3 runs of 20: its 4 s were over before the fourth round. So they are unchanged.

They run last, with these limits. One after another they would take over two minutes. So only the first takes the whole budget, which also empties the pool,
and the others, which mostly wait, follow side by side. That took 29 s and 47 s. The crowds and the other benchmarks have only timeouts that end a hang, and passed at loads of up to 540.
Such a timeout is not out of reach: at a load of 400, `the_mint_pauses_before_a_disk_fills…` had not filled its window after 180 s.

## What the first whole runs found

The first whole run of the merged redesigns failed 7 of 2,172 tests. Four were outdated by changes made beside them. The other three depended on chance:

| test | cause | now |
|---|---|---|
| `one_seed_gives_one_trace` | The new row task waited on the same `watch` as the signers, and tokio wakes those in random order. Seed 2 gave one trace 6 times and another 10 times. | Both wait on a `Notify`. 12 replays of 12 agreed. |
| `a_slow_reserve_is_waited_for_again…` | It delayed rows by 480 ms on a stranger's clock, and simulated clocks differ by up to a fifth. On 10 seeds of 24 that was over the guardian's timeout of 500. We first searched the row logic for a race. | The delay is by the guardian's own clock. |
| `every_server_is_killed…` | Guardians may stop between their votes and the block, and a restart then rightly asks for `--accept-risk`. | The test's operators give it on that objection alone, as the guide says. |

Then CI refused the whole merge, after two clean runs had passed. In the browser's "with the mint closed…", an alert came that was not the expected one.
The log did not have its text, and twelve quiet repeats passed. With the store slowed down, four of four showed "Another tab is using the wallet".
The test moves the page's clock by 10 s at a time, and the store's new deadline of 10 s was one plain timer. So a jump during any transaction fired it.
A phone that falls asleep does the same, so the product was mended: the store's deadlines count ticks while the tab runs. "a phone that sleeps…" fails without that.

## Building

Our own crates and their tests take 2,780 s of processor time, and the dependencies about 1,400. The longest chain is `syn`, the derive macros, commonware, `guardian` (277 s of processor time),
`testkit` (389) and the federation suite (175).

| what the pool waited for | now |
|---|---|
| `apt-get`, before anything was built | beside the build, unless `sudo` may ask for a password |
| `syn` and the derive macros, optimised like all dependencies: 33 s for `syn` alone, against 6 s | not optimised. In one run each, `protocol` with its dependencies took 119 s of processor time in place of 231, and 59 s in place of 65 by the clock. |
| ten examples that no test runs: 280 s of processor time | only clippy compiles them |
| clippy, rustdoc, two `cargo check` and the build of cargo-deny, one after another | beside the build and the pool, at the lowest priority, with cargo-deny beside the rest |
| rustdoc's search of every crate for the one example in a comment | beside the pool |

The lints' profile still compiles the dependencies a second time, in about 300 s of processor time. Sharing the tests' profile would put both behind one lock.

Not tried: `lto = "off"` for tests, which would build sooner and slow the simulated tests down.

## How long it takes

In a clean clone of `135c04b3`, on 32 otherwise idle EPYC cores, `.ci/run` took 660 s: 219 to build, and 437 for the pool's 2,197 tests. The lints ended 240 s after the start. The registry's crates and Debian's packages were already on the machine.
It has not been tried on a small machine.
