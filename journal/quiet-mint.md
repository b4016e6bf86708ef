# A quiet mint

## The problem

An idle leader proposed its parent again ten times a second, to keep its term. Each such view cost every guardian a file, several fsyncs and 24 messages.

## The options

| option | why not, or what it gave |
|---|---|
| Slower heartbeats | The first request would wait for timeouts to match, or a dead leader would go unnoticed. One a second still writes 2.3 GB a day. |
| Stop the engine, and start it on demand | A start replays the journal, and has the most delicate code. |
| Each stops its clock when it alone has nothing to order | A cheat that sends a batch to f+1 guardians and not to the leader would have them vote to end the term. |
| Wake whoever hears that a peer is awake | They would keep each other awake for ever. |
| **Two degrees of being awake, of which only the first is passed on** | Below. [Consensus](../docs/consensus.md#a-quiet-mint) has the rules. |

An awake mint behaves as it always did. So recovery, which needs twelve views after its fresh block, and the gate needed no change: a guardian that cannot vote yet keeps all awake.
Readiness goes by reports, which still come once a second.

## What each step gained

Seven guardians of `harbormint dev`, release builds, 15 to 30 s after 15 s of rest. Processor time and writes are from `/proc`, and bytes sent from `ss`, with 66 for each segment.
The machine was several times overloaded, which makes each waking dearer.

| | of a core | written a day | sent a day |
|---|---:|---:|---:|
| before | 10.4 to 11.3% | 23 GB | 14.7 GB |
| no views, reports once a second, news of checkpoints every 2.5 s (under a profiler) | 1.7 to 1.9% | 0 | 0.91 GB |
| four more polling tasks wait four to ten times as long, an unchanged milestone is not sent, and two connections to each peer | 0.73 to 0.80% | 0 | 0.84 to 0.88 GB |

What is left is timers and keep-alives, and not work.

In ordering's tests, at 80 ms round trips, the first batch is ordered within 250 ms, and within 650 ms if the leader has died in the last 2.4 s. After that it has been replaced.

## A slow disk that becomes needed

With fsyncs of 70 ms, the next block came 6.3 s after two others had died ([bug 72](bugs/bug-72-files-made-in-vain.md)). An idle mint now builds no backlog at all. For a busy one:

| step | the next block, after |
|---|---:|
| the engine gets one finalization at a time, the newest | 4.4 s |
| no files are made ahead in the view after a leap, in which it times out | 4.0 s |
| votes are withheld too, since it made certificates of its own from them | 3.6 s |
| once it leaps, every later finalization counts, and not only every fifth | 2.7 to 3.1 s on five seeds |

Those were measured before the threshold below was raised. It now takes **2.54 to 2.90 s** on 24 seeds, where the goal was 3. The test allows 3.6 s.
The rest is two leaps, and one term that is lost while the timeouts grow. A single file for the votes of many views would shorten each step, but is a new format.
At first this applied to any engine that was five views behind. A disk of 30 ms then lost a term to a silent cheat on one seed of eight, so now it takes thirteen.

## What went wrong

- Tasks first waited on a `watch` for the mint to wake. Tokio wakes several waiters of a `watch` in an order drawn from the thread's own randomness, so one seed no longer gave one trace. They wait on a `Notify`.
- The batch that woke a guardian was filed before the next roll call, by which idle peers looked silent. So a spare verifier now and then stepped in for nothing.
- A test's cheating leader put its lures in place of heartbeats, and had none. It now keeps the mint awake, as a cheat can.

## What it cost

A guardian that dies in a quiet mint is missed after 2.7 s, and `/ready` may take a second longer to show an outage. A leader whose round trip is 250 ms longer than a quorum's can lose its term when the mint wakes.
A mint with a request every second never rests.
