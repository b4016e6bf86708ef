# Clocks

## The problem

A separate review set three guardians' clocks back by 20 s, and the mint stopped for 20 s. commonware's
runtime answers `current()` with the wall clock, and its rate limiters, its dialler and Simplex all
read that. So did we, with six special cases for "the clock was set back" that could not reach
into the libraries. The simulator stepped clocks by at most 3 s, and allows 120 s for healing.

## The options

| | why not |
|---|---|
| More special cases | They cannot mend a library, and the next timer forgets them. |
| `Instant` in our own code | The same, and the simulator cannot drive it. |
| A clock that starts at zero | A lane's name and the times of a gateway's proofs need wall time, and would need a second clock. |
| **Read the wall clock once, and count on by the monotonic one** | chosen |

The libraries insist on the type `SystemTime`, so types cannot tell the two clocks apart. Clippy does:
it forbids `SystemTime::now`, `SystemTime::elapsed` and commonware's own runner. The exceptions are
the wallet's history, the benchmark's common start, and the metric `harbormint_wall_clock_ms`. Log
lines have wall time too. The price is that a gateway which starts with a wrong clock dates its
proofs wrongly until it restarts.

A lane's name comes from the clock at the start, and may now be a day behind the last one. That needed
no change: the name is at least the ordered one, and a lane that is overtaken is opened anew.

Replacing a clock means forwarding eight other traits. Ordering had three copies of that, and all
now use one `Overlay`. The simulator's own context is still written out, since it wraps every task.

## What shows it

A simulated machine offers a wall clock and an uptime, as a real one does, and the production code
makes its clock of them. Half of all seeds now have leaps of up to a day, drawn from a stream of their own.

| | before | after |
|---|---|---|
| `cargo xtask simulate --ordeal leaps`, which restarts guardians in odd seeds | 5 of 6 seeds fail | none of 40 |
| mixed seeds | 7 of 40 fail | none of 200 |
| Seven real guardians, 50 requests a second, three clocks set back an hour for 20 s | nothing is served from the step to the end of the run: a stall of 28 s | longest stall 281 ms |

"Before" in the last row is commit `4fccf01`. We had expected it to recover when the clocks were put
right, and it had not 10 s later. We did not look into why. The fault is
`{ at_s = 10, for_s = 20, guardians = [2, 3, 4], kind = "clock_step", step_s = -3600 }`.

## libfaketime

It reads the offset from a file. With its cache a step shows up to 2 s late, so we turn that off, and a
read of the wall clock then takes 3.3 µs, not 0.03. A guardian reads it about 9 times a second, under a load
of 500 requests a second. The monotonic clock goes from 30 to 43 ns. We feared a deadlock with the allocator at the
start, and mimalloc has none. A killed process leaves two files in `/dev/shm`, which the benchmark removes.

A run must fail if the step did nothing. The `Date` header of HTTP is cached and has whole seconds, so a
guardian shows its wall clock in a metric, and the benchmark compares that with its own.
