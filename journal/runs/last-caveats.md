# Five caveats that had no verdict

A separate review of the promises listed the caveats in the documents. These had not been tried since.

| | the caveat | run or read | verdict |
|---|---|---|---|
| C35 | A start waits for the whole file system. | Run: its test, on real processes. | Mended, as [bug 380](../bugs/bug-380-start-waits-in-syncfs.md). |
| | After long partitions, service took up to 51 s. | Read. | No bug. It returns unaided, within the 60 s that the check allows. Timeouts that have doubled to 32 s must first run out. |
| C36 | A panic in QUIC's parser stops the guardian. | Read. | True: every panic aborts, so that no guardian limps on. We know no packet that causes one, and did not fuzz that library, so there is nothing to test. If one exists, a client could stop each guardian in turn. Closing the UDP ports prevents that. |
| | Eight addresses can keep unlisted gateways on TCP. | Run: the permits alone, in a unit test. | Open, as [bug 850](../bugs/bug-850-eight-addresses-take-quic.md). |
| C37 | A guardian can pass `--memory-mb`. | Read. | Open, as [bug 583](../bugs/bug-583-memory-is-no-bound.md). |
| | Floods grew a gateway by 818 MiB, against a budget of 512. | Run once: the two floods of federation's `bursts::`, with 4,000 connections to a real gateway. | Not reproduced: it grew by 239 and 312 MB. We did not repeat the floods that gave 818. A gateway has no setting for its memory, and the documents call the budget an estimate. |
| C44 | One founder can stop the ceremony. | Run: three of the ceremony's tests. | No bug. It is promised to end with all founders present, and no money exists before then. One who keeps restarting is named. |
| | Keys, roster and fee are fixed, and fees cannot be paid out. | Read. | No bug. These are features that no document promises. |
| | Timeouts stop doubling. | Run: in simulation. | Open, as [bug 852](../bugs/bug-852-ten-seconds-of-delay.md). Progress ends well before those limits. |
| C48 | Real twins go unnamed. | Run: real processes, [as below](#twins). | True, and no bug: a proof needs two conflicting signatures at one guardian. |
| | Proof of a lie among guardians stays with those that saw it. | Read. | No bug. Each serves its proofs at `/proofs`, and they hold offline. |

## Twins

[`last-caveats-twins.py`](last-caveats-twins.py) starts one of four guardians twice, from a confirmed copy, and pauses the two in turn. Two wallets race for each token.
In two runs, each of 319 races had one winner, the other three guardians ended at one head, and the audit passed. Nobody was named.

The twins took turns: while one had the peers' connections, the other heard nobody. In the run whose logs we read, one that was still starting noticed that its disk was old. One that was already live went on without noticing.
We did not split the peers between the twins. In three earlier runs the twin was of the guardian that dials nobody, and never reached a peer.
