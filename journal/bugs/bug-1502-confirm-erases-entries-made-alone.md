# Bug 1502: `reserve confirm` gave up entries made alone, and did not say so

**Mended.** Found by a separate test of the operators' tools.

**How it showed.** Only one guardian had a credit that was made alone, and it was off during a restore. Once it was back, the reserve logged that it lacked entries. The manual's next step is `confirm`, which gave them up, and the guardian's copy was then replaced.

**The cause.** One command was both the last step of every restore, and the word for giving entries up.

**The fix.** `confirm` reads the spare log, and refuses if the folder is known to lack entries. It says to restore again. `confirm --accept-loss` gives them up.

**What it costs.** One option, with the name that `restore` has for the same thing. The audit still says only that the reserve runs from a copy.

**What is left.** The operators' adoption of a journal stands for `confirm`, and still gives such entries up without naming them. This was found by reading, and has no test.

**The test.** `test_an_image_does_not_export_again_what_was_exported_alone` in `lab/blackbox/test_alone.py` first has the plain command refused.
