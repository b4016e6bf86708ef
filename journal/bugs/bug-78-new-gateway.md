# Bug 78: in a flood from hundreds of addresses, a new gateway at a busy mint is slow

**Mended** for a gateway that is listed, and for any other from its first sound request: see [the end](#the-fix). Their members got far under a quarter of their rate. No answer was wrong.

## How it showed

In the simulator, 240 addresses flooded all four guardians with collects, and then a gateway came from a new address. Its eight members made about 85 payments in each 5 s without the flood.
With it they made 72 to 86 at a mint that had accepted 300 requests. Where merit was made to stand as after 131,072 requests, they made 4 to 10, and that did not rise in 30 s.

A new proxy at a real gateway does well once one of its requests is accepted. With 16 connections, under small calls from 250 addresses, it got over a third of its rate in the first 2 s, and then about 70%.
Under unfinished bodies from 250 addresses, 100 members behind it made 2,171 reissues in 20 s. But 450, who each gave up after 10 s and called again, made none: they share one address's part, so all are slow together.
Half of their calls got error 302, and the rest were given up. No test shows that case.

**Who found it:** a developer, by measuring a limit that [security](../../docs/security.md#still-open) already admitted.

## The cause

Half of the free time goes by address, and half by merit, which is an address's part of the latest 131,072 or more accepted requests. A new address has one part in about 500, and needs hundreds of requests to double it.
Its earnings do not help while its batches are small, since a batch costs more than a few requests earn.

## The test

transport: `a_new_gateway_at_a_busy_mint_keeps_a_quarter_of_its_rate_in_a_crowd` was expected to fail. It was served 25 times, and 500 without the crowd.

## What was tried

The gateways that carry a busy mint pay from their earnings, and their part of the free time goes to the flood. So we held a source's merit only against that of the sources that wait.
The test above then passed, but the change was discarded. In simulated time, beside a flood from 250 addresses:

| | as it is | with the change |
|---|--:|--:|
| the new gateway is served, of 500 times | 25 | 500 |
| if the old gateway always waits too | 13 | 19 |
| if each of the flood's addresses has brought 100 requests | 25 | 25 |
| those without merit get, of 6,100 ms, beside eleven addresses that have brought 2,047 requests | 5,805 ms | **430 ms** |

The last row breaks the rule that half goes by address, on which every wallet and new proxy depends. A source's weight is fixed as it joins the queue. The eleven have merits of 1, 2, 4 and so on, and join in that order,
so each outweighs all that wait, and counts as half of the crowd. `sources_with_little_merit_cannot_take_the_half_of_those_who_have_none` now guards that rule, and fails with the change.

A second queue for the merit's half, with a virtual time of its own, would keep the rule. It was not built. It would do little for the second and third rows, and nothing for the proxy that has had no request accepted.

## Why it stayed open

Sessions are anonymous, so until its first request is accepted nothing tells the gateway from one of the flood, and no rule can give it more than each of them.
After that it could be given more, but so would each of the flood's addresses that brought one reissue, at the cost of the gateways that carry the mint.
A real fix needs a pass for gateways, such as guardians [show at the reserve](bug-64-dense-reads.md).

Gateways that were there before keep their merit, also over their own restart, and a wallet asks the next gateway after 2 s.

## The fix

**The second queue.** Half of the free time now goes to the sources with weight that wait, by a virtual time of its own. The test passes unchanged.
Our first version failed the test that guards the other half: the eleven were served in both queues, and left the rest 2,825 ms of 6,100. Now whoever is served by weight
goes behind the next source in the other queue. To charge it in full there would build up a debt, and a gateway that later lost its weight would have neither half.
That left them 2,990 ms, where the test asks for 3,000. Nine parts for the second queue and ten for the first then gave the only gateway 1,894 ms of 4,000, where another test asks for 1,900.
The two rules leave little room between them, and it gets 19 parts for 20.

**A list.** A gateway may prove a key in its handshake, and a guardian that lists the key gives it earnings from the start. They belong to the key, so dialling again brings no more.
In the simulator, at guardians with little free time, a listed gateway served all 300 requests of its first second within 600 ms, and one that was not listed under half.

**Loans.** A gateway that was not listed still had no earnings until its first requests were ordered, and waited for free time to reserve their price. It now [borrows that](../first-seconds.md#loans).
In the simulator, `a_listed_gateway_has_its_full_rate_from_its_first_second` asks the same of one that is not listed, and was expected to fail there.
`a_new_gateway_in_a_flood_has_its_full_rate_from_its_second_second` adds collects from 120 addresses, at guardians with 30 ms of free time a second. Of 300 requests in each of four seconds, it serves 264, 300, 300 and 300 within 600 ms, and without the loans 1, 0, 0 and 0.
Its first form had 250 ms of free time, and passed without them too.

What stays cannot be told apart: the handshake and first job of a gateway that is not listed wait their turn among the flood's.
A flood that has notes can also empty the fund, with requests that are sound and then lose. A new gateway is then as slow as it was before the loans.
