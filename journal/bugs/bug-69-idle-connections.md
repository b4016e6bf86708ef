# Bug 69: idle connections threw out a gateway's session with a guardian

**Mended.**

## How it showed

`crowds::ten_thousand_idle_connections_at_each_port` failed now and then: the gateway said "try later" half a second after a crowd had come to a guardian's client port.
The gateway's log of such a run shows its session with that guardian ending three times, and then a dial that was cut off in the handshake. Another guardian was dead,
so the gateway had no quorum, and refused every call until its next dial, up to a second later. No answer was wrong.

**Who found it:** that test of ours, by failing. A separate review of the first fix found the sessions that hang up, and the crowd that talks.

## The cause

All of an address's connections were one group, of which the longest silent made way. Behind a proxy everybody has one address. An idle gateway sends a frame every 500 ms, so whoever opened as many
connections in that time as there are seats threw it out, without sending a byte. That is 16,384, or 1,248 under a limit of 2,048 open files.

Getting back in was as hard. Each silent connection paid for a handshake from the free time, so a real one waited behind them and lost its seat meanwhile. And while 64 connections were closing, the guardian hung up on every newcomer.

## The fix

- Seats are counted apart for connections that are silent, in a handshake and in a session. The largest group makes way, so a crowd throws out its own.
- A handshake is paid for once the client's greeting has come.
- While too many connections are closing, newcomers wait to be accepted.
- A session keeps its seat until it has ended. A separate review found that one whose client had hung up gave its seat back, and went on to work off its questions at the pace of the free time.
  Nothing could throw it out, so 64 of those and a silent crowd kept the guardian from accepting anybody, from any address.
- A crowd of real sessions that spoke more often than an idle gateway still threw it out. So a quarter of the seats are now *kept*: they go to the first sessions that speak, and are never taken away.
  The rest are contested as before, so a crowd that came first keeps nobody out. There, a session that has brought an accepted request is counted apart from those that have not.
  Having the newest make way instead would have handed every seat to whoever came first and kept talking.

## The tests

`cheats/seats.rs` has them, in simulated time. Without the fix, `connections_that_finish_no_handshake_throw_out_no_session` loses the session, and
`silent_connections_neither_throw_out_a_handshake_nor_hold_it_up` gets "too few guardians can be reached". Without the third part, `a_newcomer_in_a_burst_waits_and_is_not_hung_up_on` is hung up on.
Without the fourth, `strangers_who_ask_and_hang_up_do_not_keep_the_guardian_from_accepting` fails. Without the fifth, the gateway loses its session in
`a_crowd_of_sessions_that_talk_throws_out_no_gateway` and `a_gateway_that_comes_after_such_a_crowd_is_served_and_stays_once_it_has_brought_a_request`.
The test that first showed the bug is unchanged. It failed 3 runs of 7 before, and then passed 21 of 21 on a loaded machine, five of them on two cores.

A separate review of the last fix took out the counting by stage, the waiting, the seat after a hang-up, the kept seats and the stage of useful sessions, one at a time. The kept seats had blunted two tests,
whose sessions now sat in them: `connections_that_finish_no_handshake_` passed with all stages counted as one, and `strangers_who_ask_and_hang_up_` without the fourth part.
Both fill the kept seats first now, and fail again. At a real guardian, 9,000 sessions that spoke once and fell silent lost all their seats, the kept ones too, within 70 s, and a newcomer was answered throughout.
A crowd could still throw out a gateway by filling the memory, which is [bug 84](bug-84-gateway-holds-most.md).

That last test later failed, when [another fix](bug-99-old-folder-with-a-rotten-log.md) shifted its schedule, and also on 1 of 16 other seeds. A session was counted apart only from its next frame, up to 500 ms after its request was accepted, and the crowd threw it out in between.
It is now counted apart at once. The test is unchanged, and passes on 32 other seeds. In a separate review at a real guardian, silent sessions that had earned kept their seats 5 times of 5, and none did before.
That fix shifted the simulator's schedules in its turn. `hoarded_endorsements_strand_nobody_…` then met its attack in none of its three seeds, and said so. It now runs those and nine more, all of which must pass. A separate review found that as strict.

## What it cost

A connection may take 20 s to greet and 20 s more for the handshake, where it had 20 s for both. The guardian's own greeting, 8 bytes, is sent unpaid.
Connections that have sent no frame have three quarters of the seats.

## What is left

These are limits of the design, since sessions are anonymous.

A crowd that greets and then stalls leaves sessions in place, but still competes with new handshakes from its own address, and for that address's free time.
An address can hold a contested seat in each of the four stages. So a crowd with a quarter as many addresses as there are such seats throws out whoever has been silent longest.

A gateway that comes when all kept seats are taken, and has brought no request, has done nothing that the crowd has not. It can be thrown out like one of them. So can one that has, if each of the crowd brings a request too.
It then dials again, and its calls wait for that.
