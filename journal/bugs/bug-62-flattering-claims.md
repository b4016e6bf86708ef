# Bug 62: claims that flattered

**Mended.**

## How it showed

The README did not say that 0.1% of packet loss takes 5,000 a second to 770, or that an idle guardian writes 48 GB a day. Its headline left out the gateways, and
that they were 0 ms away. The benchmark printed "completed 100%" for a mint that had answered a tenth. The security page did not mention the curve code that we wrote by hand.

## The cause

Every figure was taken on a network that loses nothing, and was written down by those who wanted it high.

## The fix

The README and the benchmarks say all of that, and name the commit of their figures. The guide has the writes and BBR. The benchmark reports `served` beside `completed`.

The figures for packet loss are a separate review's, of `4fccf01` on separate machines. We measured the idle writes again, for a minute each on one busy machine: 22 MB on
`4fccf01`, where the review had 33, and 29 MB now.

## The test

`a_mint_without_a_quorum_is_not_reported_as_serving` and `try_later_counts_as_completed_but_is_never_shown_as_served`. The words have no test.

## What it cost

Nothing.

## What is left

Neither the loss nor the writes are cured. Both would take a change of design.
