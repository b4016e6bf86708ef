# The web wallet's steps, version and screens

**The problem.** Tried as a new member would, the wallet never paid twice, but it showed things that were false and could be deleted before
its words were seen. Its `Operation` had 17 optional fields, from which the step was inferred. Its data had no version, which caused
[bug 115](bugs/bug-115-draft-without-a-salt.md), a part of [bug 102](bugs/bug-102-unchecked-token-in-the-browser.md), and a restore of `4fccf01` that was dropped in silence.

## Data

| Option | Outcome |
|---|---|
| Keep a draft as a count of notes and a salt, with a field for its form | Not built. The unsalted form has another order of notes, so sending would still branch on it. |
| A draft holds its whole inputs and its payout | Chosen. Only `migration.ts` knows the old forms. It costs some 300 bytes for each note in flight. |
| Migrate in IndexedDB's own upgrade | Not built. A shop's own `Store` would not be migrated. The database's version is raised all the same, so that the old page cannot open the new data. |

The test's nine purses were written by the library of `977a911`. Four have eleven pending operations each. The new code must come to the same balances, payouts and endings as the old code did.

We kept the names `receiveLocked`, `done` and `takenBack`. The till in the README tested for the first, and a new name would have gained its owner nothing.

## Noticing another device

The [restore notices](../docs/wallet.md#overtaken) had four traps.

- **Whose notice is it?** Its id follows from the tag, and two devices can share a tag. So one that matches a request in flight stays undecided until that has its answer.
- **Late answers.** A request can be accepted, its notes taken by a restore, the notice read, and only then the answer come. Holding the place in the list would ask about
  all notes every 15 s while a request is stuck. The wallet instead remembers how many operations it had, and checks again when one of those brings notes.
- **Guardians that are behind.** A notice takes f+1 guardians and "unspent" takes t, which may all be behind them. Our first version then dropped its doubt for good.
  It now believes "unspent" only at the notice's position or later, as the command line does. The same goes for "no memo".
- **Restores before the upgrade** filed no notice. Asking about all notes once would link them, so the migration asks about the oldest, once.

An exact copy files no notice. Asking whether the next tag is used would find it, but the same tag would be asked about again and again, as the sentinel was.
So a copy is noticed only by a refusal, of a note or now also of a tag. **A copy that only makes tokens still makes spent ones.**

## Fees

We first meant to state the rate, as the screens did: "2 for each new note". A member cannot know how many notes that is. Receiving 740 cost 17, and depositing 5,000 cost 58.
So the wallet plays its own rules through, and shows the total. A test holds 98 quotes against what was then taken. The question is worked out again when the member agrees, and asked again if it has changed.

A restore knows its fee only after its search. Searching twice would double a wait of up to half a minute, so it stops as `offered`.

## What the tests and screenshots showed

- The random histories caught a slip in the rewrite: a locked payment that a restore had found was subtracted from a balance that never had it.
- Dropping the sentinel also dropped the only check of notes that an overdrawn mint had left in the balance. `checkOvertaken` now asks about those.
- A mistyped backup can pass the checksum, one time in 16. So typed words count as backed up only if the ledger has a record of them.
- The fee was on the outcome's screen twice. The question about taking a payment back opened below the screen's edge.
- "Is not in your account yet" claimed more than the wallet knows: the guardians may have delivered the payout while the reserve does not answer the phone.

## Not tested

Any browser but Chromium, so what Safari and private windows delete is from their makers' documents. Summing the accounts takes one call for each redemption ever made, and was not tried with many.
