# Bug 1497: `setup join` took its seat and then ended

**Mended.** A separate test of the operators' tools found it.

**How it showed.** The mint was a guardian short until its operator started the newcomer. That happened if the program was installed anew while the command waited, or if the passphrase came from a pipe.

**The cause.** To go on as the guardian, the command starts its own program again. It looked that path up too late, and a pipe can be read only once.

**The fix.** It notes the path at its start, and refuses a pipe at once unless it is not to serve.

**The tests.** federation: `a_newcomer_serves_on_although_its_program_was_installed_anew_meanwhile` and `a_newcomer_that_could_not_read_its_passphrase_again_is_told_so_at_once`.
