# Bug 48: floods of reads halt the mint, and floods of collects stop collecting

**Mended.**

**How it showed.** `Check`, `Find` and `Watch` for sealed keys took reissues from about 300 to 4. [Fair shares](../fair-shares.md) mended that for floods from one address. But when 250 addresses each began
to ask for 256 sealed serials, the probe's `read_flood` still had 25 and 0 of 320 reissues served within 5 s, in two runs.

**The cause** of what remained was in the fair queue. A crowd that came together, with one price, was due at one virtual time. The first of them to be served then asked for its cheap reply, and that made
virtual time leap to just before all the others. A gateway whose earnings had faded stood behind the whole crowd, whatever its merit: 250 reads of 26 ms, from 125 ms a second.

**The fix.** Virtual time leaps only to the lowest tag that waits. And an item's rank is put back by a random part of its price, so a crowd is spread over a round and others come between.
Tags are not changed by that, so shares stay the same.

**The tests.** transport: `a_crowd_that_came_together_is_never_served_in_one_block` and `a_newcomers_cheap_items_pass_a_crowd_of_dear_ones_whenever_it_comes`. Both fail with the old queue.
cheats: `strangers::`. `read_flood` now serves 320 of 320 in each of its four floods, with the seed that had served none. The first cases were run again, on a busy machine:

| flood at three guardians | control | under attack |
|---|--:|--:|
| `Check`, reissues in 15 s | 285 | 136 |
| `Find` | 288 | 287 |
| `Watch` | 124 | 129 |
| 790 reads through a gateway, one reissue | 75 ms | 111 ms |
| `Collect`, one collect | 12 ms | 11 ms |

**What it cost.** Each waiting source is in a second ordered set.

**What is left.** A wallet that comes directly has no merit. In a crowd of k addresses it is sure of only 1/(2k+2) of the free time.
