# A second checker

**Problem.** [Our history checker](history-checker.md) decodes and verifies with the mint's own code, so a mistake
there would pass both. We wanted the promises judged by something that knows only the documents.

**Choices.** It is Python, with arkworks for BLS and libsodium for Ed25519: the mint uses blst, and the web wallet
noble. The rules are SQL over tables, so that each promise reads as a query. No other design was built.

A run at peak leaves 14 GB on five machines. Each boils its own part down to 300 MB, in about 50 s, and the
rules then see all parts together. They cover every request. Notes, witnesses and shares are verified for a
random tenth, drawn after the run.

What members are told cannot show that a saved request is still there, or where a restarted guardian stands.
So it also asks: for signed reports during the run, and for every request's tag after it.

**Does it notice?** It catches each of 21 doctored copies of a real record.

**What it found.** No broken promise in [five runs](../docs/promises.md). But its runs were the first to have faults a
few seconds apart at peak, and they showed two stalls, of 2 and 3 s.

**What we got wrong.**

- We blamed those stalls on the gateways. [The cause](short-absences.md) was a guardian that had not yet got over
  the fault before.
- A power cut emptied the cheat's own tally, and it would not start again. That spoiled the first run.
