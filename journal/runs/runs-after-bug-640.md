# Runs after bugs 640 to 765

## The probe

Seed 91457 kept all 112 parts at `ec9564f3`, in 1,914 s, beside other work.

## The fault workloads

They ran at `def0561d`, with the seed of [the runs before](long-runs.md), 84201. The machine's load was 60 to 860. From `everything` on they had priority.

| workload | result |
|---|---|
| `everything`, `reserve_away`, `rot`, `replays`, `epochs` | kept |
| `no_room` | failed on a false alarm. The same digest keeps every rule once that is mended. |
| `rollbacks` | **failed again:** the mint closed |

**`rollbacks`** went beyond f as before. The two wiped guardians fetched their checkpoint in 1.2 s. They then took 12 to 14 s over 24,000 requests, and did not vote yet when two more disks went back.
The generator was 0.8 s late, and from the first second the mint served less than it was offered. So this run too says little, and its record cannot be judged in full.
A third run, at `738bdc39` with the same seed, had priority over the other work, and kept every rule. So a lack of processor time is the likely cause. `c2d3a44` was not run beside it.

**`no_room`.** A wiped guardian was killed while it recovered, and rightly said again that its disk was lost. The checker dates faults from the first request, but a cheat's requests are recorded at time 0.
So it put the wipe 1.3 s early, before that guardian's last answer. It now dates them from the first call.

## What the fixes cost

`c2d3a44` and `def0561d` ran in turn, by [the method of bug 201](../bugs/bug-201-paid-twice-in-the-window.md#what-it-costs), with the AVX2 back end and 3 million spent notes. The reserve was 0 ms away. No answer was wrong.

| | `c2d3a44` | `def0561d` |
|---|---|---|
| p50 at 2,000 a second, ms | 450; 451; 456 | 458; 462; 455 |
| p99 there, ms | 535; 541; 580 | 550; 558; 536 |
| served in the ramp's last second with a p99 under 1 s | 4,900; 5,300; 4,900 | 4,900; 4,500; 4,500 |
| served a second in its last 8 s, in overload | 3,600; 4,400; 5,200 | 4,800; 4,800; 4,400 |

The median of the highest rate is 8% lower, and below all three runs of `c2d3a44`. [Before](runs-after-bug-500.md#what-the-fixes-cost), the rates did not differ.
Since then each row has [one more signature](../bugs/bug-432-backup-without-state.md), and long messages are [copied once more](../bugs/bug-404-no-fetch-on-a-thin-link.md). Neither was timed alone. Nor was the number that bug 780 later added to each row.

A first set, at `ec9564f3`, had a busy host. It gave a p50 of 463; 457; 452 against 470; 457; 1,082, and highest rates of none; 4,800; 4,100 against 3,800; none; none.
In each run with none, the processors had waited 650 to 780 s for the host. In the table's runs they waited 2 to 46 s.

## Leads that were not followed

- Twice a new mint did not open within 40 s, on a very busy machine.
- [A row's links](../bugs/bug-780-rows-vouch-for-a-lost-link.md) are compared by their number. After an accepted loss, the reserve may have as many, but other ones.
- The fixes of bugs 332, 581 and 584 showed no clear gain on real processes of a busy machine. One stall after a thaw took 8 s, at a load of 200.
- With single links cut, `/ready` once said 503 while requests were served, and once 200 while they waited 12 s.
- Quiet links took up to 16 s to move to QUIC.
