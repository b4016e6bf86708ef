# Planned stops

## The problem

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
