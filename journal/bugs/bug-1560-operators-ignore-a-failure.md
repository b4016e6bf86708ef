# Bug 1560: the benchmark's operators ignored a command that failed

**Mended.** The campaign `together` met it once, and a separate review found the cause. It is no fault of the product.

**How it showed.** A guardian was to be replaced while the mint was closed. Its seat stayed empty, the next power cut closed the mint for good, and the run counted 12,115 wrong answers.

**Cause.** t operators each ran `amend propose` once, and nobody read the status.

**Fix.** One operator proposes, and the others approve that id. Each repeats its command until it succeeds, and so does a newcomer whose `setup join` prints no code. A command that still fails at the end fails the run, with its message.
Repeating t proposals would not do: one that times out may still have its effect, and the repeats would then order a second rotation.

**Tests.** `operators_repeat_a_command_that_has_failed`, in `lab/cli/tests/bench.rs`. The campaign `empty_seat` keeps the whole story: the proposal fails, and the power is cut with the seat empty.
All six must then [wait](bug-1240-power-cut-with-one-guardian-dead.md) until three operators give their word, and the replacement must go through with no promise broken.

**Cost.** An order takes one more round of ordering.
