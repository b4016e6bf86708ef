# Attacking the prices

Once [every message had a price](fair-shares.md), we attacked real processes with the [table of costs](../docs/security.md)
in hand. Thirteen faults were mended, and [two of them](#the-two-that-stopped-a-gateway) changed the design.

## How

The program measured and asserted nothing, so it is no longer among the tests. Commit `a3a073c` has it.

```sh
SIEGE=crowd,forgeries CORES=0 cargo test -p harbormint --test federation siege -- --ignored --nocapture
```

Four guardians, a gateway and the reserve have one core each, and a guardian has the free time of two. Members pay 500 times a
second for 10 s through the gateway, whose limit for each address is off. One that has waited 5 s counts as lost. A *crowd* sends reads to
every guardian, from 200 addresses. Each figure is one run on a machine that other work overloaded, so **a p99 under a second means little**.
With no flood it was 169 ms. Runs before a mend used a release build, and those after it a development build.

## What broke

The first five were found by an earlier attack with throwaway programs. Their figures are from that one.

| the flood | what it did | the mend | afterwards |
|---|---|---|---|
| HTTP/2 frames that belong to no call, at the status pages | took both cores; p99 1.7 s | Every byte is paid for before it is read. | p99 133 ms (`metrics,pings`) |
| Pages of the reserve's journal, from one address | stopped deposits and payouts; 2.5 GB | Callers pay before they join the line for the book. | From 200 addresses, a deposit takes 1.7 s; 393 MB (`journal`) |
| Questions through a gateway | waited in its one line at each guardian, ahead of all deposits | They wait at the gateway, where members are told apart. | deposits 247 ms (`finds,collects,checks,deposits`) |
| Finds from memory, whose replies are 12 times as long | overdrew the free time; a newcomer waited 2.9 s | A reply is paid for before it is made. | newcomers' p99 36 ms (`deaf`) |
| A crowd, against stakes that came back | each still used up its payer's turn | The turn comes back too. | not enough: see the starting gateway |
| **A cheating guardian that tells a gateway what nobody asked** | median 1.6 s, and 5% lost; nobody named | Each query earns the price of its answer, and the rest gets 40 ms a second. | median 91 ms, none lost (`cheat_notices`) |
| Long pages, charged afterwards | overdrew the budget for HTTP; `HEAD` was free | A page is paid for beforehand, at its longest length so far. | A test shows it. Members' p99 is no better: 343 ms before and 470 after (`file`). |
| **A crowd of 30, while a gateway starts** | nobody served in 40 s | A stake that comes back pays for the next one that waits. | all served after 8 s in one run, and 25 s in another (`crowd,cold`, `CROWD=30`) |
| Sessions that stall in a frame | 620 MB, since a change had counted such a frame at its bare length | It counts eight times again. | 173 MB (federation: `clients_that_stall_`) |

The table had listed what clients and peers send to a guardian, and had forgotten what a guardian sends to a client.
And "a flood from k addresses leaves 1/(k+1)" was true but no comfort: with that much, a gateway under load got nothing done, and so earned nothing.
Our first mend for that counted the returned stake as earnings. A test showed that it then bought places in shared batches, so it is kept apart.

## What held

None of these lost a payment.

| `SIEGE` | the flood | p99 in ms |
|---|---|---:|
| `crowd` | against a gateway that has earnings | 406 |
| `watches`, `inquiries` | at every guardian, as fast as they are read | 126, 97 |
| `deaf` | 800 sessions that never read their replies; 340 MB | 319 |
| `earners` | two sessions earn enough for the guardian's own threads, and then flood | 795 |
| `dials` | connect and hang up | 158 |
| `forgeries`, `replays` | through the gateway, from 4 addresses | 891, 205 |
| `forgeries`, `CALLERS=256` | the same, but a newcomer's deposit took up to 4.2 s | 1,419 |
| `crowd,replays` | both at once | 325 |
| `crowd,finds,collects,checks,deposits` | likewise | 553 |

## The two that stopped a gateway

**Forgeries through a gateway, with a crowd at the guardians.** Either alone was harmless. A gateway let strangers stake 250 ms a second whatever
it had earned, and at 1,500 requests a second it earns 240. So forgeries emptied its purse at every guardian, and the crowd had the free time.

**A crowd of 200, while a gateway starts.** With one part in 201 it got too little done to earn. The same would hold for any gateway after a quiet minute.

| | why, or why not |
|---|---|
| Give strangers only a part of the earnings. | A newcomer waits for one forgery from each flooding address. At 40 ms a second, 30 addresses would shut newcomers out, with no crowd at all. |
| Hand out the calls in flight by fair shares. | The same wait, since the guardians' time is still what is shared. |
| Verify everything at the gateway. | It adds a third to a gateway's work, on every day without an attack. |
| **Verify everything at the gateway for ten minutes after a forgery.** | Chosen. Forgers then compete for the gateway's cores, of which there are more than a guardian gives away. |
| Have operators list their gateways. | No attacker can match it, but a mint whose operators forget is open. |
| **Share half of the free time by merit:** each source's part of the latest accepted requests. | Chosen. It adds up, so more addresses gain nothing. The first accepted request counts in full, so it needs no history. |

Only the two chosen were built. We had deleted the gateway's screen as one of four reputations, and that was half wrong. What had to go was its list of
suspect addresses. The new one is up or down for everybody, and is paid for like anything else.

| `SIEGE` | before | after: served; p99 in ms |
|---|---|---|
| `crowd,forgeries`, `CROWD=30` | 0 to 1% served | 100%; 288 |
| `crowd,forgeries` | 6% | 100%; 201 |
| `crowd,cold` | nobody in 60 s | 100%; 405 |
| `forgeries`, `CALLERS=256` | 100%; 1,419 | 100%; **2,037** |
| `crowd,forgeries`, `CALLERS=256` | not run | 100%; 636 |
| `crowd,forgeries,cold`, `CALLERS=32` | not run | **99%; 3,592** |

The first try of the fourth row served 18%: members earned nothing for the screen, and it could take the gateway's only core. The first three rows are from before that was mended.

A separate review then found that the screen gave a sound request its whole stake back. So after one forgery, one old request filled it for nothing.
Now what the verifying took stays at stake until the request is accepted.

| `SIEGE` | before | after: served; p99 in ms |
|---|---|---|
| `replays`, `CALLS=2048`, which leaves the screen down | 100%; 130 | not run |
| `one_forgery,replays`, `CALLS=2048` | **85%**, with a median of 1,690 | 100%; 428 |

It also found that **a guardian that restarted under a crowd did not serve a busy gateway** (`crowd,restart`, `RATE=1500`): with another guardian down, 0% were served
in 10 s, and 6% in 30 s. A restart forgets all merit, and only a query that came before the decision brought any. So a session that had fallen behind stayed behind.
Now the first session to name an accepted request gets its merit, however late. Two runs on a quieter machine then served all, with p99s of 1,360 and 611 ms.

## What is left

- A cheating guardian knows the accepted requests too, and can race a lagging gateway for their merit.
- A flood of forgeries that finds the screen down gets through until the first is rejected.
- Sound requests that lose a race pass the screen. Whoever has notes can so lose a gateway about 80 ms a second at each of seven guardians, by our arithmetic.
- Where reissues are free, so is merit. An attacker who brings most of a quiet mint's requests has most of it.

**Not attacked here:** the room for payouts, and cheats' requests for blocks and segments. We only read their code again, and
found nothing beyond what [the benchmark](floods.md) and [the policer's measurements](policing-peers.md) show.
