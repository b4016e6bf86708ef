# Planned stops

## SIGTERM: the problem

A guardian that got SIGTERM ended at once, so to its peers an upgrade or a reboot looked like a death. If it was leading, nothing was ordered until a quorum had missed it.
Requests in its lane were handed to another guardian, and verified again.

## What it does now

Its reports say that it is leaving, and it admits no more requests. It ends once it does not lead and its admitted requests are applied, or after 3 s. It ends at once if it is not live or has no quorum.
Meanwhile it votes, verifies and signs. The next in line verifies beside it, so no batch waits for a stand-in afterwards.

| to end its term | verdict |
|---|---|
| It stops proposing | Not built. That is a silence, which takes a timeout to notice. |
| Each peer gives up the term on its word | Not built. A cheat could say it to only some, and those would stop voting alone. |
| **Each peer complains on its word** | Chosen. A quorum must still agree, so a cheat gains nothing that dawdling did not give it. It costs one more hop, during which the leaver still leads. |

The longest time without a block, in ordering's simulated tests, with seven guardians and round trips of 80 ms:

| who stops | killed | after handing over |
|---|---:|---:|
| the leader and one other | 316 ms | 130 ms |
| the leader and its successor | 358 ms | 174 ms |

The first column is the worst of two seeds, and the second of three. We have not measured it on real processes under load.

## What it costs, and what is left

A report has one more byte, and each request costs two atomic updates at its lane's author. A stop takes up to 3 s, and a hung guardian is ended after 5.

Gateways do not know that a guardian is leaving. They go on asking it for shares, and ask another only when its session ends, so requests under way at that moment take one more round trip.
`/ready` answers 200 until the end. We first meant to wait until the lane is empty, but a guardian's own entries, such as payouts' acknowledgements, can keep it from ever being so.

## Staged programs: the problem

Guardians with different protocols refuse each other, so all operators had to restart within one agreed minute. A release that then failed to start closed the mint until they had all gone back.

## What it does now

An operator puts the new program beside the installed one. The guardian has it read the options and keys, and puts its version in its lane. The ledger counts the versions, and the entry with which all agree is the switch, but for those that f+1 have not heard for 20 s.
Those that staged it apply no later block, and the new program takes over their processes. One that was away or late follows as soon as f+1 others say over HTTP that they run its staged version.

| question | chosen | not built, and why |
|---|---|---|
| How do they agree? | Entries in the lanes, with a section of the trailer | An amendment: every wallet would have to understand it. Gossip: a cheat could complete the count for only some. |
| How many must agree? | All that are up. Those that are down count among the f, so t honest guardians switch | t, as we first built it: [one cheat closed the mint](review-of-the-bank-and-upgrades.md#what-is-left) by completing the count and staying behind. All n: one dead guardian would hold back a security fix. The operators' word: it takes another command for what guardians can see themselves. |
| Does the era end? | No. The switch only makes them restart together, which was always safe | A handover would let a release change the engine's journal, but a program that fails could then not give way to the old one. |
| What names a program? | Its version, which has a hash of the source | A hash of the file differs between processors. Each operator answers for the file anyway. |
| Who starts the old one again? | The service manager. A record in the data folder says that the new one never opened | The old one could stay as a parent. It would keep its memory and the keys, and have to pass on signals and readiness. |
| May a replayed switch start a program? | No, only one that follows this process's own request | Otherwise one guardian would try a failed program again alone. |

## What we saw

Both ran on one machine with a load average of 300 to 670, with empty ledgers and no traffic. The new program was a copy of the old with another version.

| | from the first stop until all that took part had opened |
|---|---|
| three of four, 20 runs | 0.7 to 1.9 s |
| seven, where the copy also had another greeting, so that old and new refused each other | 3.4 s, in one run. Five stopped at one block, and the two that were late followed by HTTP |

## What it costs, and what is left

- **One operator can hold an upgrade back,** by staying up and staging nothing. The others must then replace it.
- A cheat that also controls the network could let one honest guardian switch and give up before the rest do. If the cheat then claims the new version only towards those, the mint is closed until that one's operator touches its file.
- **It is not measured under load.** A restart replays up to three epochs, so a busy mint may pause for longer than 5 s.
- A new program that hung, or was killed during its trial, stayed so. Bugs [1231](bugs/bug-1231-staged-program-hangs.md) and [1230](bugs/bug-1230-killed-on-trial-never-follows.md) mend that.
- A release that changes a rule of the ledger must still begin that by an entry of its own, since it replays blocks from before the switch.
- Workers, gateways and the reserve are not switched. The simulator draws no switches among its faults.
