# Can the tests fail?

A separate review planted bugs by hand, and four passed all 620 tests and 200 simulator seeds. Each needs
a coincidence or an attack that no whole federation in the tests ever met.

| the bug | what now fails, in the bug's own crate |
|---|---|
| after a bad request, the next batch gets the rest of its verdicts, and a forgery passes | `guardian`: `a_batch_gets_the_same_verdict_after_any_other` |
| a `Paid` is believed without the reserve's signature | `guardian`: `a_payout_counts_as_made_only_on_the_word_of_the_reserve` |
| a refusal is signed for a watch, which frames the signer | `guardian`: `a_watch_under_a_used_tag_draws_no_refusal_of_an_open_request` |
| a false hint of the index makes a spent note unspent | `store`: `a_false_hint_hides_no_key_and_invents_none` |

Intake's rule could not be reached without a running guardian, so it became a plain function, `decide`.
The store's bug needs two keys with one fingerprint, and chance takes hundreds of thousands of keys to give
such a pair. But a failed `advance` leaves false hints at will, so the test takes 500 keys and a few milliseconds.

## Planting them by machine

`cargo xtask mutants` runs [cargo-mutants](https://mutants.rs) over the files that
[`.cargo/mutants.toml`](../.cargo/mutants.toml) lists. Only a test of the mutant's own crate counts, so each
crate can be changed and trusted alone. Options are passed on: `--jobs 4`, `--package harbormint-ledger`,
`--in-diff FILE`, or `--iterate` to try only what survived last time.

| | mutants | do not build | caught at `4fccf01` | hung | survived | survive now |
|---|---|---|---|---|---|---|
| `protocol` | 415 | 111 | 264 | 0 | 40 | 3 |
| `ledger` | 49 | 16 | 27 | 0 | 6 | 0 |
| `store`, without transfer and scrub | 295 | 64 | 189 | 11 | 31 | 8 |

The last column is excluded in the configuration, each with its reason: the prefetch, two changes that
change nothing, a `Debug`, and a check that only a collision of 128-bit hashes can reach. It comes from
running again all that had survived or hung, and all of the ledger. Three mutants still hang: each makes
the loop that clears a table endless.

The store then learnt to move damaged files aside. Of the 46 mutants in the lines that changed, one survived: a
file that was cut short could lose its good chunks. It has a test too.

After keysets could close and payouts went oldest first, the ledger had 118 mutants, of which 22 do not build.
One survived: `Unpaid::oldest` could return nothing, so that no payout is ever delivered. It is asserted now.

We expected holes in the checks of requests, certificates and proofs, and there were none. No survivor
showed a bug in the code. What the tests had missed was this:

- **Plain accessors.** `Verified::input_keys` could return nothing, so that no note is ever marked spent.
  Other crates' tests would notice that, but `protocol`'s did not.
- **The last line of defence.** `Books::check` could always say yes, since no test had books that were wrong.
- **Which files stay.** The store could remove a snapshot on its way to the caller, or name a tail whose file
  was gone.
- **Sizes.** The index could take a table for each segment, or several times the memory. Its answers stay right, so
  its sizes are now asserted. A hash that crowds one slot had only made the tests hang.
- **The last value** that a limit lets through.

## After amendments, the pin and the index on disk

A first pass left about 45 survivors of 391 in `ledger`, and about 61 of 901 in `protocol`. None showed a bug, and each got a test or an exclusion with its reason.

- `ledger` ran again at `4167c848`. Of 356, 298 were caught, 57 do not build, and one makes a loop endless. None survived.
- `protocol` was not run again, so its new tests are not shown to catch their mutants.
- `store` has 734, and only 31 were tried, with no survivor. `there_may_be_thousands_of_segments` took 148 s on a busy machine, so we gave up.

## What it costs

With `cargo test`, a mutant of `protocol` that builds takes about 12 s, caught or not, because one test that
changes every byte of a request takes 9 s and always runs to its end. Nextest stops at the first failure. The
304 that build then took under 9 s each, survivors included, on a machine with two or three times as much
work as cores. That is worth a second tool. The whole took about 25 minutes there with four jobs, so it is
not part of `cargo xtask test`.

A mutant that hangs counts as caught, so the time limit is generous. One that allocates without end is
stopped at 4 GiB.

## Not yet covered

- `guardian` and `client`. Intake, validation, signing and the tally would take a line each in `examine_globs`.
- What the tool cannot plant. It replaces bodies and operators, but drops no statement, so it would have made
  none of the four bugs above as they were. A mutant that does not build, a quarter of all, says nothing.
