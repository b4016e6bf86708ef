# Bug 602: the operators' commands waited out each paused guardian

**Found by** a separate test of the operators' tools.

**How it showed.** With two guardians paused, `status` of one was silent for 60 s, and `proof show` took 121 s. With one paused, a signed restart took 80 to 100 s, and an audit over 90 s.

**Cause.** A paused guardian takes connections. The commands waited for all answers, also for those that could change nothing, and `proof show` asked one guardian after another.

**Fix.** `hear_enough` waits in full only while the verdict hangs on an answer.

| command | waits in full |
|---|---|
| `proof show` | until t are past the receipt, or cannot be |
| `recover seal` | until the answers allow a seal, and then until t have saved it |
| `recover restart` | for all but those of `--without`. For those too, while the others' answers raise an objection |
| `recover` | for all, since it is there to show them |
| `status`, `proof fetch` | for 10 s of silence, like the others. They say why after 3 s: no existing timer was under the 5 s that are promised |

`amend` and `audit` already went on with t answers. But every command first follows the amendments, and asked a guardian that had moved only after the paused one had timed out: 10 s, or 30 s in an audit. It is now asked as soon as its address is known.

**Cost.** `status` gives up on a guardian that is silent for 10 s, where it waited for 60. An audit still gives a silent guardian 5 s in each round, and its whole `--timeout` while fewer than t have answered, since that answer can change the verdict.

**Tests.** `silent::no_command_waits_out_a_paused_guardian_that_it_can_do_without`, `amended::a_guardian_that_has_moved_is_found_without_waiting_for_one_that_is_paused`, and `a_slow_call_is_waited_for_just_as_long_as_it_is_needed`.
