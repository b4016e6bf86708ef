# Bug 26: One stuck restore or deposit keeps later tokens from being reissued

**Mended.**

## How it showed

The guardians could not reach the reserve, so a deposit waited. `check` never tried to reissue a token that came later, and its payer took it back.

## The cause

One question without an answer was taken for a silent mint. A restore also did nothing until the reserve had answered, and `check` asked nothing while anything was pending.

## The fix

[`resume.rs`](../../crates/wallet/src/operations/resume.rs) sends all requests in flight together, and then takes tokens first. A silence marks only that kind of work as stuck, unless the mint fails one more
question too. No error of one operation keeps another from its turn. `check` goes on to its other work.

A restore whose reserve is silent brings back the notes, and leaves an operation that looks for deposits later.

## The tests

Four of the five in [`stuck.rs`](../../crates/wallet/tests/wallet/stuck.rs) failed before the fix: a stuck deposit, search and request, and a restore without the reserve. The fifth bounds the wait for a silent mint.
The scripted case now passes.

## Cost

With several operations pending and no network, a command waits twice for the mint, which is 10 s where it was 5. Looking for deposits later shows the guardians the tags once more, now
with the next 100 of the restored device.

## The web wallet

**Mended.**

`resume` ran the search first and gave up at its first error, then took pending operations one by one, and the screens began no new round until the last had ended. A payment that needed change also waited for every pending operation.

Now the search, and the operations that wait for the mint, for the reserve and for room for a payout, all go on side by side (`web/core/wallet/operations/resume.ts`), and the screens call `resume` every 3 s whether or not the last call has ended. A restore finds and reissues the notes without the reserve, and then looks for deposits as a job of its own. If one seems unclaimed, it reads the records again, so they are still read after the transfers. A payment waits only for change, or for money that it cannot do without. A restore that is cut short also keeps its payees' addresses now.

`web/test/tills.test.ts` sticks a restore without the reserve, a search, twenty deposits and a redemption, and wants a token reissued and twelve payments made, each within a simulated second. All four failed before the fix. The first case also runs in Chromium, in `mishaps.test.ts`.

A restore that finds an unclaimed deposit, or that is reloaded before the reserve answers, reads its records twice.
