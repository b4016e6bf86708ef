# Bug 2: a test of the web wallet failed one run in 27

**Mended.**

## How it showed

"twenty busy gateways do not hide an honest one" failed with `'busy' !== 'honest'`, and so did a run of CI.

## The cause

The test was wrong, and the wallet right. It wanted the honest gateway to be the last one asked. But a busy gateway's retry, whose time is
random, can fall between that call and its answer.

## The fix

The test now demands what that stood for: the call returns the honest gateway's answer, asks it once, and asks nobody afterwards. The next call
asks the honest one alone, as before. The old test never looked at the answer.

## The test

The old form failed 7 and 8 times in 200. The new one passed 200 runs in a row, and 200 more on one core.

## What it cost

Nothing.
