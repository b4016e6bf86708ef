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

**Does it notice?** It catches each of some 30 doctored copies of a real record, and the old answers of guardians that were all rolled back.

**What it found.** None of the eight promises broken in [any run](../docs/promises.md), but reissues that wait behind redemptions. Its runs at peak were the first to have faults a
few seconds apart at peak, and they showed two stalls, of 2 and 3 s.

**What we got wrong.**

- We blamed those stalls on the gateways. [The cause](short-absences.md) was a guardian that had not yet got over
  the fault before.
- A power cut emptied the cheat's own tally, and it would not start again. That spoiled the first run.
- We thought that a cheat's replays would end epochs quickly, and that 144 s would fill the window. Neither came close, and both
  runs passed without meeting what they were for. The figures now count checkpoints, and `window.toml` waits for the 390 s that it takes.
- The checker raised four false alarms. It compared its thief's clock with the generator's. It took a halt in `/status` for a word, where
  that is an object. It expected an answer to collecting what a closed keyset had refused. And it took a guardian that had noticed
  rot for one with a sound disk, since a record does not mention rot.
- Its rule for the window first believed the cheat's status too. The cheat held certificates that it showed nobody, so the rule allowed twice the window.

## A review of those mends

A separate review held the mends of the four false alarms against the documents. None drops a promise, but two excuse more than they need to.
It checked by hand, in the runs of seed 16873, what those let pass.

| mend | verdict | by hand |
|---|---|---|
| the thief's clock | Sound. Its times never could be compared with the generator's. | |
| a halt is an object | Stricter. Before, the rule against halts could not fire. | |
| collecting what was refused | Only what is accepted can be collected, and a refusal is still required. But it excuses giving up on any call about a request refused with 203. | All 226 were collects, of requests whose submission had been answered. |
| rot | Noticing rot is right. But a guardian whose disk is ever harmed is excused for the whole run, which in `rot` is all seven. The rule also moved to `campaign.py`, so `outside judge` lacks it, and it lost its doctored record. | Each alarm came within seconds of that guardian's fault, or at a restart before it had recovered. |

The same commit made a fifth change. `lost_history` was excused from three named rules, and now no rule can fail it, not even a bad signature.
It broke those three, and the one against answers from an old state, which is not promised there.

## Three rules made strict again

| rule | now | doctored |
|---|---|---|
| `lost_history` | Six named rules are excused. Any other fails it. | |
| false alarms | It is in `rules.sql` again. Each new alarm needs harm to that guardian's disk since it last served a report. The campaign notes the times in the record. | a sound disk; a second alarm after a recovery |
| giving up after 203 | Only if the last submission was answered, and a collect followed it. | another refusal; an unanswered submission; no collect after it |

Two of the three failed their first real record, of `a7e001a` (a step on the way to `a3a073c`) with seed 16873. We mended the checker and judged the same records again.

- **`rot`:** five of seven alarms seemed to follow a recovery. We had timed faults from the record's opening, but the load begins 1.2 s later.
  Timed from the first request, each alarm came within 2 s of that guardian's restart with a rotten disk.
- **`lost_history`:** we named four rules, and two more broke. The guardians had signed position 1438 just as they were killed, and the last
  receipt to arrive was for 1436. By hand, two of the eight requests then open give exactly the signed head. So the run does not check
  heads, nor that every change is a member's. Other rules could trip over such a lost receipt too, as when it is a race's winner.

A separate review read both mends and found them sound: heads cannot be worked out from receipts that are lost, and the six rules apply to every other run.
