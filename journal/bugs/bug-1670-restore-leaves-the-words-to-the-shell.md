# Bug 1670: at a terminal, `restore` left the pasted words to the shell

**Mended.** A separate test of the clients found it.

**How it showed.** On a new machine, `harbormint wallet restore` ended at once with error 701. The 12 words that the member then pasted, as the guide says, went into the shell's history.

**The cause.** With no invite among its arguments, it read a backup only from a file or a pipe.

**The fix.** It asks at a terminal too, until it has the words and the invite code.

**The test.** wallet: `a_restore_on_a_new_machine_reads_the_words_and_the_invite`.
