# What wallets' questions cost, and who pays

**Problem.** A real wallet asks for the restore notices, and about a tag or a note, before it pays. [A gateway let in 1,111 a second](bugs/bug-1301-questions-cap-a-gateway.md), and the peak needs 3,750 at each of four.

All figures are from a 32-core machine with IFMA that others kept at a load of 90 to 150. They are CPU times of single runs, which differed by a fifth from one to the next.

## What a question cost

Four guardians, one gateway of 8 threads behind a named proxy, no notices, and members who only ask:

| ms of CPU a second | a guardian | the gateway |
|---|---:|---:|
| idle | 15 | 5 |
| 1,000 `/find` a second | 60 | 276 |
| 4,000 | 66 | 509 |

So one more question cost a guardian **2 to 3 µs,** and the gateway 80 µs with its HTTP. The rest is fixed: a frame each way every 4 ms, with one signature for all that is in it. Requests pay for those frames anyway.
The reads were shared already, and only their prices of 105 and 450 µs were wrong.

That holds only while the list is empty, as it is in every benchmark. On a mint that has had restores, the newest page has 128 notices on average. For each wallet, a guardian then read 1.5 pages of the disk and sent 3 KiB.
That is a price of 185 µs, and of 365 µs for a page that is nearly full. A retail request earns 161.

## The options

| | verdict |
|---|---|
| The gateway asks once, under a Merkle root of its members' nonces. | It is the cheapest for guardians. But a wallet of 0.5 wants its own nonce in the signed statement, so both ways would have to stay. It would save 3 µs of a guardian's time. Not built. |
| The gateway keeps an answer for some milliseconds. | A wallet could not tell it from one that is a year old. |
| A larger budget. | Floods of reads from the disk would get it too. |
| **Reserve the worst price, and refund by the answers.** | Chosen. What is absent took no page. The median of t answers counts, which cheats cannot move. |
| **Top up the shared budgets with what accepted requests earn.** | Chosen. It is the guardians' own rule, so the gateway passes on what it has been given, and no rate is a cap for wallets that pay. |
| One pool of earnings that members spend without a queue. | A flood would empty it first. The budget has a fair queue. |
| **Guardians keep the newest 1,024 pages.** | Chosen. The list only grows, so only what is new needs a look-up. At first a page that had grown was read again whole, and 196 of 200 wallets then went to the disk together. |
| **A page travels once in a bulletin.** | Chosen. Each statement is still hashed and signed whole, so members get the same bytes. |

A short read does not count as work under way, since the round trip would then limit the rate. Reads of over 32 items still do, and are priced as before: they are what fills a guardian's line for the disk.
Short ones get 250 ms a second, as replays of requests do, which stand in the same line.

## The client

`cargo run --release -p harbormint-client --example gathering -- 3750 8` counts the client alone, against scripted guardians. Two changes were switched off for the first column: abridging, and the rule that a busy client
examines a read only if its answers differ.

| µs a request | off | on |
|---|---:|---:|
| retail requests | 140 | 138 |
| with one guardian dead and one lying | 142 | 121 |
| with a page of no notices and a check before each | 256 | 236 |
| with a page of 255 notices | 527 | 302 |
| and a mute guardian | 528 | 389 |

In the last three rows the scripted guardians' one thread fell seconds behind, and some calls were turned away. The two changes were not measured apart.

A convicted liar costs nothing, until [its ban lapses](bugs/bug-1420-a-ban-lapses-while-the-liar-lies.md).

At 2,000 a second with two questions, the client took 295 µs a request: 67 on the curve, 53 in the kernel, 41 for the bulletins' signatures, 24 in its own code, 22 in the allocator and 15 for hashes.
A full page added 90, of which 32 is hashing seven copies. The event loop's own code is thus no limit below 20,000 wallets a second, by that count.

## Wrong guesses

- **That the client was most of a gateway's 607 µs.** Alone it takes 140 at the peak's rate, where the curve's least is 52 to 107. In a profile of whole gateways, its own code was 5%, the curve 21 to 26%, the kernel 16%, the allocator 11%, and HTTP and Tokio 16 to 18%.
- **Frames 10 ms apart instead of 4.** At 1,500 a second the bulletins' signatures fell from 45 to 31 µs a request, and the sum did not move beyond the noise. Each call would wait 3 ms longer. Not kept, and neither was a pause of 3 ms between the event loop's turns.

## What is left

- Each member still gets t copies of the page, which is up to 30 KB. To end that, the HTTP API must change.
- Guardians of 0.5 neither keep nor abridge pages, and a new gateway refunds as if they did. Until they are upgraded, a mint with many notices is held to their prices.
- A filter's false positive takes a page that the gateway refunds. Only the guardian's own budget bounds those.
- A member who hangs up forfeits its request's reservation, as a forger would. After an outage the budget for requests is then empty. By count it carries 3,750 a second again after 3 s, and after 6 s without the top-up.
