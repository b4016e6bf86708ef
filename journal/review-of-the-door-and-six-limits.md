# A separate review: changed tests, the door, and six same-bits arguments

It covers `c52bee4b` to `756fd7ec`. The reviewer wrote none of the code. Everything here is from reading: nothing was built or run.

## 1. Tests that existed before

No workload, limit, seed or model has changed, and no test has moved. Three checks are weaker than before, and the web wallet has lost one kind of case.

### Weaker

**`a_client_waits_for_a_slow_guardian_whose_word_it_needs`.** Its first half is as strict as before. Its tail, the expected failure of bug 1018, was deleted, but would still fail.
That test's client follows only links, so it has no handover. With one guardian who stayed dead, it keeps the lost links as before. The new test of bug 1018 gives its clients their handovers first, so it is another case.
To be as strict, put the tail back as an expected failure, and list "a client that lacks the handover" in the README's known issues. Then call `follow_handovers` before the loss in a second case, and assert that no link is left.

**`a_client_takes_no_restart_from_before_a_seating_for_its_loss`.** It is stricter for clients that have the handover: the wallet has no receipt to lean on, both servers are asked, and a later restart must free the client. But it has lost two things.

- The expected failure of bug 1017 became an assertion only after the test had given its client the handover. The old client, with links alone, still drops the seating. No test on real processes shows that now.
  Keep a copy of the client from before `follow_handovers`, and keep the expected failure for it.
- The wallet used to keep its links because its receipt needed them. That is no longer tried.

**`a_gateway_keeps_the_links_of_a_receipt_that_halts_nobody`.** Only its comment was deleted, but the comment was its point: the receipt was the only reason to keep the links. The gateway now has the handover, so the test would pass without `needs_links` in `may_drop`.
With the change above, we found no Rust test in which that rule decides. The web wallet still has one.
To be as strict, let the images sign a restart with `--accept-risk` after they have started, and assert that the gateway, and a wallet with such a receipt, keep their links until one with `--accept-loss`.
Or give a client the links, the receipt and no handover, beside the early restart.

**The web wallet's `replacements.test.ts` and `MemoryMint`.** The table "lead a wallet back" and the slow guardian keep all their assertions, now with a new reserve. That is right for a wallet that has its handover.
But `MemoryMint` now serves a handover with each seating, so no test of a lost seating has a wallet without one. That was the old tests' case, and it is that of every wallet at a gateway of 0.5.
To be as strict, run the table and "keeps an addition that disk images lack" once more with the mint's own reserve, and with `/eras` withheld while the wallet learns the seating.

### Reversed on purpose, for bug 1247

| test | verdict |
|---|---|
| recovery: `nothing_is_signed_below_the_rows_whatever_the_operator_chooses`, renamed | Two assertions are reversed: the seal passes, and so does an accepted loss. All else is stricter: a plain restart, an accepted risk, a longer ledger that is passed over, and empty ledgers are each refused with the exact objection. |
| federation: `a_restart_below_the_rows_is_refused_and_the_true_folders_still_reopen_the_mint` | The refusal of the seal is gone. The rest is stricter, since the true folders must now lose nothing after a seal too. |
| federation: the expected failure of bug 1247 | It is now a passing test that goes on to a payment and an audit. Stricter. |
| the probe's `restart_without_history` | `--accept-risk` takes the place of `--accept-loss`, which is the strongest option that must still be refused. As before, any failure passes. It should also ask for "no ledger reaches the reserve's rows", and for the seal to pass. Its `denies_nothing` now looks at a sealed mint, which answers nobody anyway. Call it before the seal too. |

The reserve's own test that it countersigns no plain restart below a row is unchanged.

### As strict as before

- `operators_can_seal_an_era_whose_block_every_log_has_lost` expects another message, and nothing else.
- `with_server` in `crowds.rs` gives the old tests the same site, capacity and budget.
- The helper `join` in `door.rs` now polls without Tokio's share of a turn. No assertion changed, and no outcome can hide as pending any more.
- `heads.rs`, `rows.rs` and `fetch.rs` only gain tests.

### Does bug 1247's fix break a promise?

It breaks no row of the round's list, and none of the README's eight promises. D12 allows `--accept-loss` to lose receipts, and D11 and the guide promised this way out. D4 and D5 hold, since the mint still waits until t operators have each accepted the loss, and both `recover` and the reserve refuse anything less.
After such a restart a note can be spent twice and the audit can show a shortfall. That was so after any accepted loss, and it takes more than f lost disks. What is new is that the reserve no longer stops t operators who are mistaken.

Three statements have become untrue.

1. **`recover restart` can say the opposite of what it does.** With `--without N --accept-loss`, where only N reaches the rows, it prints "A restart keeps every receipt up to there", and then approves a restart below them.
   `is_below_the_rows` counts the guardians that were left out, and `restart` does not. It should count only those that are heeded.
2. The README's fault model says that the mint waits while the reserve has a later receipt, and points to "Old disks" for the exceptions. That section says that a receipt can be contradicted "only if" the reserve has no record of its block. Both need "unless operators accept a loss".
3. `recover seal` now stops listening once any t have answered, where it used to wait for a ledger that reaches the rows. A slow guardian with the true folder can then be listed as "not waited for", above "every ledger above is short". No receipt is lost by that, since `restart` asks for it again. It should stop early only if it is not below the rows.

The README's sentence that operators can accept the loss of a later block that every log has lost, under bug 403, has no test.

## 2. The door and the right of way

**Lock order is sound.** It is the right of way, then the budget's state, then the weights. Earnings are locked alone, and so is the door's line. `refund_right_of_way` lets go before it refunds, and no `Payment` is dropped under the state's lock.
`Place::drop` sends places while it holds the line. That is safe because a place that comes back is disarmed, and because Tokio's receiver drops a sent value itself. Early versions of Tokio left that to the last owner, which could be the sender, and would deadlock. It deserves a comment.

**No place leaks.** A place is given back when its caller leaves, is evicted, or is cancelled in the line. None is held while a client is read or written. `turn` joins the line only when it is first polled, so a client that does not read its answers cannot park one.

**The right of way never takes more than the budget has.** It pays only from a bucket that holds the price and the next waiter's. It is refunded once, only as far as it was used, and only to a connection with earnings.

These remain, worst first.

1. **A call in HTTP/1.1 that a gateway turns away pays nothing.** `turn` returns before it pays `MESSAGE`, and the refusal's bytes are not charged either. Only the read is paid: 82 µs for 8 KiB, which can hold about 400 pipelined calls, each priced at 40 µs.
   While the line is slow, the source with the highest debt is refused as it joins, and is given that debt back. So just when a gateway is overloaded, an unpaid client can get up to 200 times what it pays for, if it reads its answers. HTTP/2 has paid its toll by then.
   Charge `MESSAGE` and the answer's bytes for such a refusal, which also delays that connection's next read. A test should count refusals against the budget.
2. **A place is held while its owner waits in the fair queue.** A source with too much debt for the right of way can hold all places in this way. A member who is first in line then waits for that source's next turn, and not for its own.
   That is usually about one round. It is longer if the source's turn has been put back by `charge` for large answers. This is a lead, and no test has it.
3. **The right of way does not fade,** as the advance did. Silent connections can keep 1.2 ms each until they are closed as idle, and spend it together. That is within the bucket's burst of a second, but passes the bound on running work, which is a 500th of that. It could end with the visit's first seconds.
4. What is paid by right of way is not held against its source in the fair queue, but the refund gives the source a turn back for it. Only a paying client gains, and at most 1.6 ms a visit.
5. `settle` and the journal say that all that a visit took goes back to the budget. Now only what it paid by right of way does. A useful visit whose source had much debt, or that met an empty bucket, gives nothing back.
6. A `Payment` by right of way can also be refunded as a reservation, and would then come back twice. Nothing does that with an HTTP allowance today.

Accepting a connection and turning it away is not paid from the budget either. That is by design, and takes at most one task. At a port that is both plain and TLS, a TLS client whose first bytes have not come is now sent a plain 503, and sees a failed handshake instead of a closed connection.

## 3. The same-bits arguments

An argument stands here if no program could tell the two histories apart and keep the promises. It does not stand if they differ only in something that we have chosen not to write, send or ask.

### Bug 1003: stands, while nobody who knows of the change is heard

The case is this. The reserve and the whole earlier roster start from images of before any ballot for the newcomer. The newcomer is silent, so is every gateway and wallet that has the seating, and the payee has not heard of it. All bits are those of a power cut, after which the mint must open.
`founders_images_that_have_opened_stop_once_the_newcomer_starts` asserts that default.

It does not stand once a gateway that has the seating reaches the founders, with or without a later receipt. Its handover, which t guardians and the reserve have signed, tells the histories apart. That such a gateway only refuses them, while others are paid twice, is still a bug, and needs a test that is expected to fail.
The security page has just lost the words "while nobody who knows of the change is heard". They must come back, or it states a wider limit than the argument shows.

### Bug 1017: stands only for links that exist already

It stands for a wallet that holds a seating in today's form, had it from a program that never had or kept the handover, has no receipt that needs it, and hears only the images. A link is its predecessor, its changes and their endorsements, so it and the restart can be the same in both histories.

It does not stand for the other cases in the journal.

- A mint update that this release writes could carry the handovers, which its writer has. Leaving them out is a choice of format.
- For a future seating, the guardians who endorse it know the era that it ends. They could sign that beside the link, which would also cover the moment before the handover, and a restart between an order and its seating. That wallets of 0.5 could not read it is a cost, and no impossibility.

So the bug stays open for those, with its expected failure, and "only from a mint update" should leave the security page's list. The limit's default is to drop the seating. That leaves the wallet where bug 1003 leaves one that has heard nothing, so it is acceptable, but only one line of a unit test asserts it.

### Bug 1041: stands only if every disk that had the entry is lost

It stands if no guardian stored the entry, the reserve's disk and the spare log's disk are both lost, and no member shows a signed verdict. What is left is then the same as if the reserve had never gone alone. The entry was not confirmed, and the keeper was told so. No test asserts this default yet.

It does not stand in these cases.

- **The spare log was never written, or stops being writable.** The reserve knows that before it answers. A failure in the middle of a spell is only logged, after `go-alone` has said that each entry is copied. It could refuse, unless the keeper has asked in so many words for a single copy. That also serves a mint that has closed for good.
- **The backup survives, and the spare log beside it does not.** That looks like a reserve that never went alone only because the file is made at the first spell. If each backup made the file, and recorded that it had, a restore would notice that it is missing.
- The other two points under "What is left", entries that are noticed too late and guardians of 0.5, are not cases of the same bits.

### Bug 1240: stands

The case is this. So many guardians have rebooted that at most f are open, and a guardian who has a seat is silent, for however long. It may have come back unseen and signed a receipt which the others, as images, have lost, and the fault model promises that one such disk is enough.

The written argument has the reserve lose its power too. So it does not cover its own test, in which the reserve runs on, nor three reboots of seven. It can be extended to both. In the second history, let the rebooted guardians and the dead ones be cut off from the reserve and from the others at T.
They answer without rows after a second, since payments must go on without the reserve, and then go back to their images. Those who ran on see the same silence as in a power cut. The journal should say this.

The expected failure should become an assertion that the guardians wait, and open after f+1 words. The fault model has the wait already. Promise 5 on the security page still says "unaided" with no exception, and should point to it.

### Bug 1241: does not stand as written

"No such way can help while a guardian that stays is silent too" is too wide.

- **Of seven, one silent guardian is not enough.** It, the leaver and two cheats are four, and a handover takes five. So an honest guardian among those who are heard would know of it.
- **Of four, the argument leaves out the newcomer.** With today's messages the histories are the same, since a handover needs no further word from the newcomer. But that is the way of ending an era that is in question.
  If a handover also took t of the next roster, then t of that roster who bind themselves not to approve it would show that the era has not ended, and will not. Two guardians who stay and the newcomer are three of four.

It stands only while the reserve cannot be reached and fewer than t of the next roster, counting the newcomer, are heard. Of four, that is a silent guardian and a silent newcomer. It also rests on the promise that a leaver and f cheats cannot fork the ledger.
The present test happens to be that case, since its newcomer never runs after its last word. It may assert the wait. The bug stays open, and needs an expected failure in which only the reserve dies, or in which one of seven is silent too.

### Bug 1242: stands, while the images have not halted

The case is this. The reserve has rows of a block that the true folders lack, the images that ordered it did not halt, and they are no longer heard. Nobody can tell whether a receipt was given from that block.

The written argument says only that an answer leaves no trace today. A row could say that nobody has been answered yet, and the test's guardians do see their sender go. But that would not help. The reserve may be cut off after it has stored such a row, and the sender may come back.
The guardians must then answer without it, and the reserve holds the same bits. A block that the reserve has recorded must not be contradicted, so the true folders must wait. The journal should add this step.

The test is this case. It should assert that the true folders stay closed, and that a signed restart opens them.
The argument does not cover images that have halted with no answer sent from the block. They know that they never will, and could withdraw their rows. That stays a bug, and needs an expected failure of its own.
