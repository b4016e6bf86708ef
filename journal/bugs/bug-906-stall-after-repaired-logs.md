# Bug 906: no block is ordered after every log was repaired

**Open, and its cause is not known.** The probe's `flips_at_all_seven` found it on `644b9cc1`, with seed 508413, at a load average of about 400. The scene was kept on `d84de7a4` and `4211c6ef`, with other seeds. No answer was wrong.

All seven guardians were killed under load, and a bit was flipped at the same relative place in each ordering log.
They set the files aside, and within a second had fetched the blocks from each other. Six reached block 476, and the seventh block 475.

That seventh led term 20. All ended the term after 1.7 s, since it left batches waiting, and no further term began. All stayed in `starting` for 40 s.
They were then killed, one was given its sound file, and all started again. They did not go live in a further 90 s.

Minutes later we started the same folders without their run files, beside a restarted reserve and with no members. All seven were live within two seconds, at one position.
We do not know which of those differences mattered.
