# Bug 116: a reserve from a backup makes money

**Fixed.** Ada deposited 1,000, the reserve was put back from a backup, and she deposited the same 1,000 again. The next depositor paid for it.
The audit and the dashboard saw the shortfall, but nothing stopped the mint.

The rules come from an exhaustive model, `lab/models/src/pin.rs`: pin first, pause while the journal does not extend the pin, and adopt only a journal that is whole.
Its variants J2 to JB are the simpler rules that fail. This entry is about what the model left open. The options below were reasoned through, and only the chosen ones were built.

## How the pin moves

| option | why not |
|---|---|
| a move names the pin's serial number, as in the first model | Safe, but one cheat can starve it. It collects a chain of moves of one movement each, and orders each just before the honest ones, which die with the pin that they named. |
| any longer head from the same run of the reserve | A snapshot with memory keeps the run and forks the journal. |
| the ledger hashes every movement itself | The first pin of an old journal would be an entry of any size, and strangers' transfers would all pass through ordering. |
| **the reserve signs its head and up to 4,096 hashes after the pin** | A move counts if the present pin is among them. To void one, a cheat must move the pin further than it reached. |

At first a guardian had one move under way. In a stream of deposits each then waited for up to two rounds, and a simulated test with a limit of one second failed. The hashes let moves overlap.
Then a guardian that was cut off filled its lane with ever longer ones, and tests of its return failed on 3 seeds of 12. So the gap between moves doubles while the pin stands still.

We first meant to count adoptions with a number. But the reserve signs for any pin that it is shown, so a cheat could get a move for the next number from the true journal,
and undo the adoption with it (J6 again). A generation is therefore the hash of the operators' signatures.

A settlement has the same race: its excerpt names a pin that may have moved by the time that it is ordered. A ring of recent pins can be flushed by a cheat.
So each pin leaves a key of 16 bytes in the store, and an excerpt counts for any pin of the generation.

The pause is not in the ledger. A cheat can predict the next head by making the next transfer, and have the reserve sign beforehand that it lacks it.

## Voiding certificates

The plan was a new kind of deposit certificate that names the generation. That needs both wallets, the gateway and the client changed, shuts released wallets out after an adoption,
and strands a wallet that holds an old certificate of a deposit that survived. Going by the position in each attestation's header fails too: a client can keep a statement in its
outbox until the adoption is past. Instead the guardian that takes a claim orders a fresh excerpt just before it. Members notice nothing.

**The first model made signing and ordering an adoption one step.** Parted, they let a cheat order the claim of a lost deposit in between (JB). So an adoption names the number of credits.
If a mismatch only voided it, a cheat with a stock of certificates could block adoption for ever. It starts a generation all the same and keeps the old head, so the second try cannot be spoilt.

Operators sign minutes or hours apart, while the journal grows. Any rule that derives the head from the journal can be kept moving by a member who sends lost transfers again one by one.
So `recover adopt` joins the most approved proposal on the board that its own audit finds sound.

## Lost payouts

The books keep only a hash of settled payouts. Putting the lost ones back in the queue would need them listed in the adoption, with no bound, and would settle them at new positions,
so that receipts no longer give the history. Instead each guardian reads the records in its store, asks the reserve which it lacks, and delivers those. The ledger only notes that this is due, until f + 1 lanes say that it is done.

Values in the store have no kind, and members choose the bytes of a group of restore notices. Read as a record, one would be a payout on t honest signatures. Only length tells them apart, and the ledger asserts it.

## What it costs

A deposit and a settlement each take one more round of ordering, and two or three more calls to the reserve. An idle guardian asks the reserve once a second. Neither was timed, nor was the scan of a large store.

## Tests that counted on a deposit of one round

| test | what it showed | now |
|---|---|---|
| `a_guardian_that_comes_back_is_level_within_a_second…` | It failed on 2 seeds of 8. In one the guardian that came back was *ahead*, at 202 against 201, since the last deposit was still under way. In the other it left nothing unsigned. | Its transfers are pinned before the cut. |
| `a_session_that_has_earned_it…` | Earnings faded during three more rounds, to 107 ms where 119 are needed. Without the pin they were 134. | Its last deposits are attested beforehand. |

Their limits and assertions are the same.
