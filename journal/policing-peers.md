# Policing the peers

## The problem

Two cheats of seven could halt the mint without being named. Each sent 2,048 finalizations a second that were well
formed and failed only the signature check. One task verified each of them twice, and took them before any vote. The
engine asked for the sender to be banned, and we ignored that, since a repaired guardian may be needed. Meanwhile
the vote channel's queue filled, and as it counted messages and not bytes, it could be filled with megabytes.

Reading every handler showed more of the kind. An answer that nobody had asked for cost 64 signature checks. A request
of 70 bytes cost 64 disk reads, and was charged only for the bytes that came back. A peer that asked and never read
could leave 512 answers of 1 MiB in our memory. `Dispute` and `News` bought signature checks at the channel's full rate.

## What we chose

One [policer](../crates/transport/src/peer/policer/mod.rs) in front of all channels, above the network's `Sender` and
`Receiver`, so that it outlives a change of transport. [Message costs](../docs/limits.md#what-a-peer-can-send) has its limits.

- **Prices are fixed, not timed.** Timing a handler would charge an honest peer for our own stalls, and the simulator could
  not repeat a run. We did not build it.
- **An account for each channel.** With one for each peer, an honest guardian's bulk data would hold back its votes.
- **Votes and certificates have no price.** The engine drops a known certificate unchecked, so only false ones are dear.
- **Not the library's ban.** It ends the connection, so the repaired guardian would hear nothing from us either.

## Wrong guesses

**Muting a peer on all channels.** The engine blames a double vote just as it does a false one. The equivocator was
muted at its first, and its forked lane then went unproven. So a muting closes only the channels of the offence.

**That muting leaves the attackers as they were.** The bad donor forged endorsements on the side. Muted, it no longer
helped to certify checkpoints, so none was fetched and two scenarios tested nothing, which they noticed. It has stopped forging. An
attacker that shows one peer both of two votes is now unheard there for 5 s, and so makes fewer attempts.

**A price for each signature in `News`,** 1,000 a second. With 37 epochs a second and few of them certified, an honest
guardian repeats about that many. The price could not tell new signatures from known ones, so it went, and the quota
alone bounds them. The runs below still had it.

## Measurements

Real processes of a development build, whose libraries are optimised. Five honest guardians were each pinned to two
cores, with 80 ms round trips and 200 requests a second. The other two were a throwaway program that floods for 22 s.
The machine was badly overloaded by other work, at two to nine runnable threads a core: **even with silent cheats,
p99 ranged from 0.4 to 2.4 s.** So rates and memory mean something here, and latency little. Every run is listed.

| the cheats send | | served a second | p99 in s | peak memory in MB |
|---|---|---|---|---|
| nothing | before | 199 | 0.4 | 78 |
| | after, five runs | 190 to 201 | 0.4, 1.0, 2.1, 2.2, 2.4 | 77 to 97 |
| false finalizations | before, two runs | 0 | 22.5, 23.0 | 71 |
| | after, five runs | 197 to 201 | 0.5, 0.5, 0.9, 1.5, 3.2 | 76 to 89 |
| those, and 64 MiB of junk a second as votes | before | 0 | 22.2 | 1,792 |
| | after, four runs | 133 to 202 | 0.8, 1.1, 1.4, 6.7 | 91 to 157 |
| every valid but useless message at once | after, five runs | 162 to 204 | 1.2, 3.0, 3.7, 8.7, 9.8 | 160 to 240 |

The last two rows have runs that are clearly worse than a silent one beside them. Both floods move hundreds of
megabytes a second through the benchmark's delaying proxies. We have not told that apart from a cost in the guardians:
it needs a quiet machine.

For the CPU figures, the cheats sent one kind of message at a time to one guardian, as fast as they were let, at 50 requests a
second. We read its CPU time over 3 s and took away that of a quiet spell, which itself varied from 0.2 to 0.4 cores.
One such run stalled for 2.3 s during `News`. Four more floods of `News` did not.

## Left open

The dearest message is a request for old blocks: 64 MiB a second out, for each cheat. A lower limit would slow an honest
guardian's return. It needs one budget for all of a guardian's bulk data, sized to its link.
