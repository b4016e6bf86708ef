# Parity packets under QUIC

**Not built.** This is a design from reading the code and quinn 0.11. Only the prototype's figures are measured.

## The problem

A lost packet holds up its link for a round trip, and a request waits for about twenty links. At 0.3% loss that is [over 100 ms of the mean wait](tracing-steps.md#what-it-shows).
A prototype sent one XOR datagram after every 16, or at a burst's end. It gained 118 ms at the median and 168 at p99, for 17 to 21% more bytes. It could not be switched off.

## The design

A wrapper round each link's UDP socket, which leaves QUIC's datagrams as they are.

- **The format.** One byte for the count, with QUIC's fixed bit clear, the XOR of the lengths, the last two bytes of each datagram, and the XOR of the datagrams.
  With groups of 14, the parity of QUIC's smallest packets fits any IPv6 path. An end that does not offer `grease_quic_bit` is never sent a packet that looks like one, and an older program drops them.
- **A parity is longer than its datagrams,** so on a path of under 1,500 bytes the prototype's would vanish. Send each MTU probe as a padded parity of itself, and the MTU that is found has room.
- **A burst ends** with a datagram that is shorter than the MTU, which the congestion controller is told. The prototype's fixed 1,200 bytes miss about one end in seven.
- **Hostile parities.** Keep 32 datagrams, use each for one parity at most, and bound the queue of rebuilt ones. The work is then at most the bytes received, and QUIC authenticates what is rebuilt.
- **Off on a full link.** Two rounds with 25 ms of queue, or a cut of the window, switch it off, for a time that doubles while that recurs. The window then sees all loss again, when it matters.
  The switch needs its own bare round trip, from TCP's least. The window's is reset whenever little is in flight, so the votes' links would never see a queue, and parity doubles their bytes.
- **The way back to TCP** must count rebuilt packets as lost, or a lossy link looks calm.

Before it lands, run `thin_links`, `sixteen_on_4_mbit` and `workloads/network/`. At 1,200 a second a guardian already fills three quarters of 50 Mbit/s.

## Why links that started on QUIC collapsed: a guess

The prototype that dialled QUIC at once served 2,000 a second of 4,000, and "gateways' sessions stalled". We suspect that those links never left TCP, where CUBIC carries about that much at 0.3% loss.

1. A guardian admits an unlisted gateway's call only once it has brought an accepted request.
2. The door swallows the first admitted packet, and then waits 6 s for that very port to send it again. It hears no other call of that link meanwhile.
3. At 80 ms a caller sends at 0, 0.24, 0.72 and 1.68 s, gives up at 3 s, and calls again from a new port.

So a link that is admitted between 0.72 and 1.68 s into a call loses the last packet of that call, and stays on TCP for 6 s. That is two calls' time, so it can happen again. Today's links can meet the same window.
The mend would be to hand the swallowed packet to the new socket, which also saves three round trips at every move. To test the guess, start on QUIC with `--list-gateways`, and read each link's transport.
