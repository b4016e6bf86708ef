# Bug 15: three vouchers could empty the reserve with one blank request

**Mended.** To have a forged note accepted now takes t cheats, who could sign a true one anyway.

## How it showed

Three guardians of seven vouched for a request with no signatures and wrong sums. The honest ones ordered it, the reserve paid, and nobody was named. That is one cheat more than is tolerated.

## The cause

A guardian took the word of f+1 that a batch is valid, and that word covered everything.

## The fix

The word now covers only the cryptography. Every guardian checks the limits, the sums and the keysets of all that it orders or replays, names the author of a batch
that fails, and pays out no more of a keyset than was issued. See [lost history](../lost-history.md#every-other-way-to-stop-at-each-start).

That still let three have forged notes accepted, if the sums were right. So a guardian now verifies a batch itself unless t have vouched for it, its author included.
The first honest guardian to call a batch valid has then verified it, if fewer than t cheat, and no block is final without an honest vote. One that finds it forged names its author.

| way | outcome |
|---|---|
| Verify only redemptions at every guardian | Forged notes can first be reissued. |
| Take the word of f+2 | Four could do what three did. |
| Verify everything at every guardian | It stops nobody whom the next way does not, and a guardian that lags could skip nothing. |
| **Take the word of t** | Five of seven verify each lane, where three did. |

With that alone, `a_lone_batch_wakes_an_idle_leader` failed: 45.3 ms, where 45 are allowed. A guardian reported the first of the batches that it had verified together, and the others
2 ms later. It now reports them at once. That was not enough: after other changes the test failed again, as did 9 of 16 seeds of it.
Now two reports may follow each other at once after a pause, at the same average rate. The test passes with its limit unchanged, though 2 of those 16 seeds still take 45.3 ms.

## The tests

ordering: `fewer_than_t_cheats_cannot_vouch_a_forged_batch_in_and_its_author_is_named` has coalitions of three and of four. With the word of f+1 it fails: "an invalid batch was ordered".
It replaces a test that was expected to fail, which handed a blank note to `Verified::by_vouchers` with no guardian and no count of vouchers.
ledger: `a_request_that_makes_money_cannot_be_vouched_for` and `whatever_is_vouched_for_has_an_outcome_that_never_changes` cover the first part.

A separate review read every path by which a batch comes to count as valid: reports, blocks that a quorum voted for, final blocks, jumps and the log. It found none on which fewer than t get a forged one past an honest guardian.
It did find that the fix cost honest leaders their terms, which is [bug 71](bug-71-leader-blamed-for-vouchers.md), and reopened a part of [bug 65](bug-65-hindered-repair.md#what-is-left).
Two cheats that vouch for nothing delay batches by one wait for a stand-in, as they could before: in simulation the slowest took 0.35 s.

## What it cost

Each request is verified five times, where it was three: `t_guardians_verify_each_lane_also_while_two_are_down` counts that. A batch waits for the slowest of four reports, and not of two.

These are from `one_machine.toml` at 400 a second for 10 s, with nothing preloaded, in turn and twice each. They are of a debug build on 16 cores that other work had overloaded, so only `validate` shows anything.
Two earlier tries at 1,000 and 2,000 a second were starved of cores, before the fix as after it.

| | word of | `validate`, µs a request | busiest guardian, µs | p99 in ms, of 1,000 allowed |
|---|---|---|---|---|
| all up | f+1 | 161, 131 | 969, 866 | 994, 1,475 |
| | t | 222, 252 | 1,004, 1,466 | 1,123, 847 |
| two down | f+1 | 221, 231 | 1,180, 1,677 | 762, 570 |
| | t | 269, 313 | 1,200, 1,339 | 826, 978 |

**It has not been run at peak on separate machines.** By arithmetic from [the last such runs](../runs/benchmark-runs.md#at-peak-on-separate-machines), `validate` took 65 µs of a guardian's 246, and at most doubles.
So 15,000 a second take at most 4.7 of 8 cores, where they took 3.7. With two down they take about 5, since all five then verify everything. The runs that held 20,000 took about 4.8, and the one that held 25,000 took 5.8.
We therefore expect 15,000 to hold, and 20,000 only narrowly and on good hosts. `one_machine.toml` was near its machine's limit, and may now be over it.

## What is left

No design can keep three from stealing. Two quorums of five among seven share just three guardians, so those three can show each half of the honest four another order, and spend a note in both.
That takes keeping the halves apart, and the two finalizations bear their double votes. The documents say that custody is 3 of 7.
