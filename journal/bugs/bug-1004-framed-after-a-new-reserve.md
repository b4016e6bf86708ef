# Bug 1004: once the reserve was replaced, honest guardians were convicted of an invalid batch

**Mended.** A separate test of the core found it on `8c260d9b`. Any batch with an excerpt of the new reserve was a proof against its author, for a judge that had not heard of that reserve.

A batch names its roster, but not its reserve. So a judge cannot tell a forged word of the reserve from that of a later one, and such an entry no longer convicts. Guardians still refuse the batch.
The cost is that a cheat which forges only the reserve's word is not named. A false proof that 0.5 has saved no longer holds, and is not shown.

`the_word_of_a_reserve_that_the_judge_has_not_heard_of_frames_nobody` shows it.
