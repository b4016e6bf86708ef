# Bug 240: Ctrl-C said "paid nothing" of a payment that was made

## How it showed

A separate test of the command-line wallet pressed Ctrl-C while a slow shop had the token. The status was 1.

## The cause

The command looked for its own work only among pending operations, and a shop's payment is `unclaimed`.

## The fix

Any operation that the command has written down gives status 3, whatever its status. So does a `check` that is stopped while a shop has yet to answer.

## The cost

Nothing.

## The test

[`shops.rs`](../../crates/harbormint/tests/wallet/shops.rs), and the probe's [`town_scenes.py`](../../lab/blackbox/probe/town_scenes.py).
