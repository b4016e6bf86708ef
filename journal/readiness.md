# Is the mint open?

## The problem

A guardian's `/ready` was 200 whenever its phase was live, also with three of seven dead. `harbormint status`
counted the peers that said that they vote, so it printed "The mint is open, and all 7 guardians are up"
while nothing was ordered. A gateway counted its sessions, which a frozen guardian keeps for 20 s.

## What counts as progress

| option | why not |
|---|---|
| Views are finalized | An idle mint should make hardly any. They also go on while no block is applied. |
| A test batch every two seconds | An empty view writes about 55 KB, so that is over 2 GB a day for an idle guardian. |
| Any batch that we hold gets ordered | A cheat sends a batch to us alone, and a sound, idle mint reads as halted. |
| A batch that a quorum reports gets ordered | The cheats who halt the mint also leave it out of their reports. |
| The height rises | Cheats can order their own lanes only. |
| **Our own oldest batch gets ordered, and final blocks get applied** | Chosen: no f guardians can invent or hide either. |

A guardian that was handed no request has no batch of its own. So a peer's batch that has waited half a second
makes it send an empty one, a canary. The peer's batch is only a reason to look, and is never evidence.

Only the head of each queue is timed. Under overload the queues are long but they move.

A guardian cannot see that three *others* have stopped applying, so each report now says whether its sender
is ready, and the mint is open while t are. That word must rest on first-hand signs alone. If it took in the
peers' words, all would wait for each other for ever after an outage. Gateways ask for the same word.

## Figures

Seven guardians and a gateway as processes on one busy machine, in the dev profile. Seconds until `/ready` changed,
polled every 20 ms. Disks were stuck with `strace -f -p PID -e inject=fsync,fdatasync,pwritev2:delay_enter=25s`.

| fault | guardians | gateway | ready again, after the cure |
|---|---|---|---|
| three killed | 3.0 to 3.1 | at once | 1.1, with their start |
| three frozen | 3.0 to 3.1 | 2.9 to 3.0 | 0.5 |
| three restarted with empty folders | 0.5 | at once | never |
| three disks stuck, from the first request | 3.1 to 3.7 | 3.8 | 0.4 |
| one disk stuck, from the first request | 3.3, that one only | stays ready | 0.1 |

No `/ready` changed under overload: 4,000 requests a second were offered for 12 s to a mint on six shared cores that
served 800, with answers up to 8 s late. Then the leader and the next in line were killed, and the others stayed ready.
The longest stall was 0.6 s, so the patience of 3 s has room.

## What we got wrong

At first any waiting batch called for a canary. An existing test then failed: a flood of batches that can never be
ordered made honest guardians write blocks. Now only a batch that could be ordered counts, and such a one would
have cost a block anyway.

We meant to send a canary also when no quorum is heard, so that cheats who vote and keep silent could raise no false
alarm with one honest guardian down. But they could as well say that they are not ready, which is just what two
stuck disks look like. With more than f at fault in all, no rule tells these apart, and we prefer the false alarm.

## What it cannot see

An idle mint shows no fault that only work would meet. Nor do guardians see each other's shares: cheats that withhold
them while a third guardian is down halt a mint that reads as open.

## The rules as built, in release 0.5

Being live is not enough: a guardian can be live and connected while nothing is ordered. So `/ready`,
`harbormint status`, the dashboard and the alerts go by progress
([`readiness/judge.rs`](../crates/guardian/src/readiness/judge.rs)).

A guardian is *ready* if it is live, hears t guardians vote or sees its batches ordered all the same, and neither its own batches nor the final
blocks nor its disk have stood still for 3 s. It must also keep up with its peers. It says so in its reports to peers, and to gateways. *Ordering works*
while t are ready. When a peer's batch is overdue, a guardian with none of its own sends an empty one, a
*canary*, so that it judges by what it has seen itself. An idle mint sends none. A guardian that hears fewer than t, as behind a cut link, sends one each second.
A guardian that turns new requests away is not ready, but its peers count it, since it signs what they admit.
A gateway calls the mint *open* while t guardians sign, f+1 of them admit requests, and its own requests get their shares. So that it need not believe fewer, guardians admit only while f+1 have room on their disks.
