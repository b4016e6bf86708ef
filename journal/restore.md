# Restoring from the 12 words

**Problem.** The words must bring back all of a member's money and nothing that is spent, in a time
that does not grow with the ledger. The steps are in [wallet.md](../docs/wallet.md#restoring).

## Choices

**Ask what is spent before collecting anything.** A serial costs one Ed25519 key. Collecting costs
blinding, the guardians' signatures and pairings, and most old requests have no note left.

**Reissue what is found.** An unspent note may be in an unclaimed token, or on another device. Kept as it
is, it could be paid out twice. Reissuing also parts the money from the serials that the restore has
shown. The price is that a restore takes such tokens back, and empties the other device.

**A request that locks notes has no change.** Collecting needs all of a request's outputs, and locked
ones follow from an address that the ledger does not have. Change beside them would be lost with the
device. So locking may take two requests.

**Ask the reserve by account.** A deposit that was made but not claimed has no record. We had meant to
find it in the reserve's journal, but that grows with everyone's transfers. An index serves it now.

**Show no more tags than needed.** Each read ends 100 past the last record, though 256 would fit. That
is 11 rounds for 1,000 requests. Guardians can then recognize 100 future requests of a device still in use.

## Time

```sh
cargo run --release -- dev
cargo run --release -p harbormint-wallet --example restoring -- INVITE
```

Seven guardians on loopback, with a ledger of only these requests. The machine had 32 cores and was
badly overloaded by other work. Each time runs from the empty folder to spendable notes. These are all
the runs that we made.

| 1,000 past requests | load average of about 115 | falling from 110 to 35 |
|---|---|---|
| a spender, with few notes left | 3.0 s | 3.7 s |
| a saver, with every note left | **12.1 s** | 7.8 s |

The target is 10 s, and the saver missed it once. Its notes take 32 or 33 reissues, one after the other.
Far from the guardians that would add up, and we have not measured it there, nor with a large ledger.

## What we got wrong

We took two devices on one seed to be harmless, since a tag serves one request. A test of `recover`
showed otherwise. Two devices at the same counter, given the same token, made the very same request.
The mint took the second for a retry, and both were told that they had the money. None is destroyed,
but a shop with two such tills would give goods twice.

The requests must differ, and a restore must still rebuild their outputs from a record. We weighed
these on paper, and built the last.

| option | |
|---|---|
| Skip counters at random. | A payer can move a till's counter with spent tokens, until the two meet. |
| Ask first whether the token is spent. | One more round trip for every payment, and a race remains. |
| Shuffle the inputs or the outputs. | The payer chooses the token, and one note has one order. |
| Hand in a note of the till's own as well. | An empty till has none. |
| Reissue twice, first with random blinding. | Certain, but twice the requests, and a device lost between them loses the money. |
| A blinding factor for each device, which a restore guesses against the record's id. | Every request that locked notes matches no guess, so it costs the whole search. |
| **A series of counters for each device,** found by its first tag. | 1,023 more tags in a restore, which is four reads, and 100 for each series in use. |

The device that made the words has series 0, and a restore avoids the series that it sees. So chance
comes in only between devices that were restored and have made no request yet: one in 1,023 for a pair.
It is drawn once, so a payer cannot try again. Even then the token must be the first request of both,
since any other meets a used tag, and its device moves on. A copy of the files is not covered until it
is restored. A test in each wallet had both tills paid before this change.

It helps privacy too. A restored device no longer goes on to the 100 tags that it has just shown.

## Do the tests notice?

We broke seven things at once: the check of this device's address, the denomination in the tweak, the
check of collected signatures, the claiming of deposits, the skipping of requests in flight, the sorting
of serials, and the question before restocking. The test that is meant for each one failed.
