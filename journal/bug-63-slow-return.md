# Bug 63: the slowest requests double when a returning guardian goes live

**Open.**

## How it showed

On separate machines at 15,000 a second, the slowest 1% took over twice as long for two seconds. On a network with no delay that is 1.9 times over the whole catch-up, where 1.1 is promised. No answer was wrong.

## The cause

Not known. We have not looked for it yet, since that needs a machine that does nothing else.

## The test

`a_guardian_that_goes_live_slows_no_second` in `tests/bench.rs` holds the worst second to 1.2 times the worst one before. It depends on real time, so it is marked as one that may fail.
At its light load, and beside other tests, neither its passing nor its failing says much.
