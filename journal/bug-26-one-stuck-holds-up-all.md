# Bug 26: One stuck restore or deposit keeps later tokens from being reissued

**Mended.**

## How it showed

The guardians could not reach the reserve, so a deposit waited. `check` never tried to reissue a token that came later, and its payer took it back.

## The cause

One question without an answer was taken for a silent mint. A restore also did nothing until the reserve had answered, and `check` asked nothing while anything was pending.

## The fix

[`resume.rs`](../crates/wallet/src/resume.rs) sends all requests in flight together, and then takes tokens first. A silence marks only that kind of work as stuck, unless the mint fails one more
question too. No error of one operation keeps another from its turn. `check` goes on to its other work.

A restore whose reserve is silent brings back the notes, and leaves an operation that looks for deposits later.

## The tests

Four of the five in [`stuck.rs`](../crates/wallet/tests/wallet/stuck.rs) failed before the fix: a stuck deposit, search and request, and a restore without the reserve. The fifth bounds the wait for a silent mint.
The scripted case now passes.

## Cost

With several operations pending and no network, a command waits twice for the mint, which is 10 s where it was 5. Looking for deposits later shows the guardians the tags once more, now
with the next 100 of the restored device.
