# Bug 3: tests that could fail or hang by chance

**Mended.**

## How it showed

Two tests of the benchmark failed if its generator was late. One once failed on a port that was taken. No step had a time limit, the outside
checker's test ignored the benchmark's verdict, and simulator seed 7002498 never ended.

## The cause

- **Lateness.** The benchmark fails any run that sends 1% of its requests 100 ms late. That is right for a measurement and says nothing of behaviour.
- **Ports.** We could not reproduce the clash, and found three ways to one by reading. The blocks of ports overlapped those of the scripts, which take no lock.
  A block was tried by listening on each port, and a child process that another thread is starting keeps such a listener open for a moment.
  And a cheat and the ceremony's test let go of a free port before they bound it again.
- **The seed** has two thieves. Each took the other's copy of a request for a member's, and sent a copy of that to everyone. On `4fccf01` we counted
  over 38,000 copies by each in a quarter of a simulated second, and one thief's were all the same. Simulated processors cost nothing, so time
  crawled. With no copy sent twice, the seed passed in 2.5 s. The guardians were not at fault.

## The fix

- `bench --excuse-lag` waives that one rule, and the tests of behaviour pass it. Every request is still sent and judged. `test_outside.py` now
  demands that the benchmark passes.
- Blocks lie below 24000. A port is tried, or kept for a server, by a socket that is bound and does not listen.
- A thief sends at most 256 copies of one request, so it still robs every retry of a member.
- A step of `cargo xtask test` is ended after an hour, and lists the processes that were running. A simulated seed ends the run after 15 minutes, and names itself.
- `a_trusted_session_that_forges…` went with the mechanism that it tested, which [fair shares](../fair-shares.md) replaced. Its successor runs in simulated time.
  It allows more: a session may now share batches until half of its earnings are gone, and not only until its first forgery.

## The test

`excusing_a_late_generator_excuses_nothing_else`, `a_port_that_is_held_is_free_for_its_server_and_then_seen_to_be_taken`,
`a_step_that_hangs_is_ended_and_names_what_it_had_started`, and `two_thieves_do_not_copy_each_other_for_ever`, which does not pass without the limit.
Seed 7002498 draws another story by now, so it shows nothing.

## What it cost

Nothing in the mint.

## What is left

A program that takes no lock can still take a port of a block while its guardian is down. The time limit of a seed has no test.

## Later cases

- The browser's test of a mint that winds down failed once in CI, and we did not see its error. It took the first eight hexadecimal digits in the output for the amendment's id, and a successor's invite has such a run in at least 3.5% of draws.
  It now reads the id from the command that is printed. After that the new browser tests passed 10 runs of 10 under load, and the new tests on real processes 8 of 8.
- `a_restore_finds_the_wages…` could fail by chance too, and was mended with `pay_many`'s tags.
