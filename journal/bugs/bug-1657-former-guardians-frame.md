# Bug 1657: f+1 former guardians can frame an honest one

**Open.** It had been called a limit of the design. [A separate review](../review-of-the-tilt-and-the-limits.md) found that it is none.

**The cause.** A verifier that lacks the amendments takes f+1 signers for the truth.

**What could mend it.** Demanding t signers unless the amendments are fresh. That t former guardians can forge stays a limit.

**The test,** which is expected to fail. cheats: `t_former_guardians_deceive_only_a_program_that_has_not_heard_of_the_seating`.
