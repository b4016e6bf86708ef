# Replacing a guardian

## The problem

We could name a liar, and then had to keep it for ever. With four guardians, one lost key file used up all tolerance.
A patch had most of a replacement, but it was written before the recovery rules, and the web wallet knew nothing of it.

## The design

[The amendments](../docs/amendments.md#how-a-guardian-is-replaced) have the steps, and [the security page](../docs/security.md#former-guardians) what a leaver keeps.

| question | chosen | the other way, and why not |
|---|---|---|
| How does the newcomer get shares? | t guardians repair the seat's shares for it, as for one that slept through a rotation. | Resharing helps only if the others forget their old shares, and their key files and backups keep them. |
| Which number has it? | The leaver's. It draws keys until one sorts into that seat, since the engine numbers guardians by their keys. | A map from seats to the engine's numbers would be in every message of ordering. |
| When does the roster change? | Only once the newcomer says that it holds the shares. Until then a failure costs nothing. | A change at the operators' approval would spend one of the f on a newcomer who may never come. |
| Who starts the next era? | The signed restart's handover, approved by the guardians themselves. | A second handover inside the ledger would need no reserve. But a seal and a seating could then both end one era. |
| Whose word counts? | The newest roster's. Refusals and reads take t signers, where they took f+1. | With f+1, a leaver and f cheats deceive every wallet that has not heard of the change. |
| What is stored? | A list of seats that are left, and a list of newcomers. Both must have one item so far. | A single seat would need a new format for adding and removing. |

## What the recovery rules changed

- **The run file goes across a handover.** A note of an ended era was dropped, so every guardian would have needed a roll call of all n, the newcomer included. A handover voids no answer, so the note says as much in the new era as it did in the old.
- **A guardian stops answering before it approves.** The proof of a false era rests on "t have left the era before the next begins". In the patch they answered until they restarted, so two cheats, an honest leaver and two slow guardians could have convicted a quick one. Stale reads had the same gap.
- **Rosters form a tree.** The patch's list only grew. But a signed restart can lose a seating that a wallet has followed, and another may then take its place.
- **A copy of the reserve countersigns no handover,** and a handover does not confirm a copy as a restart does. Its original may have sealed the era.
- **A handover may follow a seal.** Guardians vote on for a moment after the seating, so the reserve has rows above the last block that counts, and would refuse every restart there.
- **A handover ends no halt,** since nobody has written the loss off.

## Other faults of the patch, found by reading

- Its new state was in the trailer's section of amendments, which `1de76c81` has signed. A replay would have made other checkpoints, and convicted honest guardians. It has its own section now. The era file had grown a field too.
- `setup move` changed the file, but not the founders' roster that was kept beside it.
- A batch that was vouched for under the old roster can be ordered under the new. A leaver's endorsement in it would have made a link that nobody could follow. The ledger checks ballots and endorsements again after the first change.
- The leaver's last approval, with the highest number, kept its newcomer off the reserve's board.

## The price

- A batch with a forged deposit or amendment step no longer convicts its author. Whoever checks it may have another roster. It still gets no vote.
- The mint pauses while the guardians start again, and for as long as the reserve is down just then. The newcomer says that it is ready only while the reserve answers, which leaves a gap of about a second.
- A newcomer with an empty folder needs the reserve to learn its era.
- A read that says "spent" now waits for t guardians that have come that far. With f down, that is all the others.

## What was measured

A small copy of `new_guardian.toml` came first: seven guardians, 80 ms, 20 requests a second, on a machine that others were using.

| load on 32 cores | longest stall | served | promises |
|---|---|---|---|
| about 250 | 2.9 s | 0.973 | all kept, and the liar named |
| about 800 | 15.9 s | 0.745 | all kept, and the liar named |

The workload allows 2 s and asks for 0.9999, so both runs miss it. The aim of a pause under 1 s is out of this design's reach: a checkpoint, the reserve's countersignature, a start and a first block add up to about 2 s at 80 ms.

In the first run, gateways told callers to try later during the pause. Guardians now warn them with `BackSoon`, and they hold callers for up to 5 s. The second run had that, but was too starved to show whether it is enough.

### On a quiet machine

A later copy kept the workload's rate, ledger and faults, in 40 s in place of 180. It ran on 32 cores with AVX2, old and new in turn. The whole workload has still not been run.

| | longest stall, s | served | p99, s |
|---|---|---|---|
| `bc73ee15` | 1.93, 1.69, 1.45 | 0.985, 0.987, 0.995 | 14.7, 8.2, 13.3 |
| with [pledges](pledges.md), and one call to the reserve fewer | 1.29, 1.48, 1.29 | 0.995, 0.992, 0.994 | 11.5, 6.7, 6.3 |

No answer was wrong, and the liar was named each time. The reserve was near, so the saved call cannot explain the shorter stalls. All of the difference is in the wait for the first block, which varies the most.

| step, from the logs of the guardians that stay | s |
|---|---|
| from the approval to the countersigned era | 0.02 to 0.06 |
| ending the runtime, starting another, and emptying the log and the votes | 0.20 to 0.23 |
| dialling and probing the peers, while the index's small runs are made again | 0.21 to 0.44 |
| the first block, until the guardian answers | 0.22 to 0.72 |

On a disk that others were writing to, the second step took 0.5 to 1 s. It removes files one by one, each with an fsync, under a lock of the library.

**The stall is within the workload's 2 s, and its aftermath fails it.** About 5,000 requests wait by then. They took 15 to 20 s to drain, some members waited over 20 s, and one in 200 was only ever told to try later.
That looks like [overload that outlasts its burst](bugs/bug-581-overload-outlasts-its-burst.md), but we have not traced it.

No trimming gets a member's wait under 1 s: a request takes 0.45 s by itself, and the last two steps are round trips. It takes a handover that keeps the process's runtime, store, sessions and connections, and starts only a new engine.
We did not build that, since it reaches into every stage of the guardian.

## What tests found

- The simulator's old disks showed that a log which a handover had emptied could be called damaged at the next start.
- A guardian that was stopping for another fault asked the reserve for its era without a pause. In simulated time that never ended.
- Run files are named by mint and seat, and each run of a test founds the same mint. So a newcomer found the note of the run before, and rightly waited.
