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
cargo run --release -p harbormint-wallet --example restoring -- INVITE spender   # or saver
# The same past for the browser. With `--words` the example prints them, and does not restore.
cd web && npm run time:restore -- INVITE "TWELVE WORDS"
```

A past is 1,000 requests. A *spender* made one deposit and then redeemed. A *saver* only deposited, and
has every note left. *Near* is `harbormint dev`. *Far* is the federation of `workloads/peak.toml` at
5 requests a second, with 30 million spent notes and 80 ms between guardians. The wallet itself was on
loopback. Each time runs from nothing to spendable notes, and is one run with a past of its own. The
machine had 32 cores and was overloaded by other work: its load average is in brackets. The command-line
wallet was a development build, except in the line marked *before*.

| seconds | near | far |
|---|---|---|
| command line, spender | 0.9 (60) | 1.0 (60) |
| command line, saver | 4.0 (115) | 3.9 (113), 4.8 (61) |
| the same *before*, with one reissue after the other | | **16.0** (51) |
| Chromium, spender | 8.3 (89), 6.6 (90), 6.7 (90) | 4.6 (65), 6.1 (60), and on 4 cores 7.4 (57) |
| Chromium, a spender who never merged notes | **20.2** (84), **26.9** (128) | |
| the same *before*, on one thread | **83** (84) | |
| Chromium, a saver whose past the web wallet made | 5.6 (112), 5.6 (110) | |
| Chromium, a saver whose past the command line made | **76** (84) | |

At `d745db5`, near, in a release build and with 30 cores nearly free, the command line took 0.6 s for a spender and 2.3
for a saver. Chromium took 3.4 s for that spender, and **28** for that saver, of which 10 went to finding the notes.

The rules of [linking.md](linking.md) made a spender's restore in Chromium slower. We ran `4fccf01` and the newer wallet side by side,
each on a past that its own rules had made, at a development build of four guardians. A spender took 2.1, 2.8 and 5.2 s before, and
4.2, 4.3 and **10.2** after (97, 90 and 173). A saver took 32 s with both (117).

The target is 10 s. The ledger's size does not show. What counts is how many requests still have a note,
since collecting one means blinding *all* its outputs again, and JavaScript takes about 6 ms for each.

- **Workers** share that among the cores. The page also ran the whole search twice at once.
- **Keep notes few.** The command-line wallet split its largest note for all change, and so ground a
  spender's money into some 270 notes in 170 requests, with 8,700 outputs to blind. We guessed that
  splitting a smaller note would do, and were wrong: 117 requests were left, and Chromium took 17 s.
  Merging spare notes on the way leaves 4 or 5. The web wallet merges whenever 64 are spare.
- **Reissue together.** After its first request, the command-line wallet sends up to 32 at once.
- Curve code of our own might blind four times as fast, by a count of its multiplications. We did not
  write it: a wrong point would look like a locked request, and its money would silently stay behind.

So the browser misses the target for a past with hundreds of requests that still have notes: a command-line
saver's, a saver's at a mint with a fee, or one with as many locked payments. No phone was measured.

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

That was wrong too: a payer could make a till draw again. A salt in the request has since [taken chance out of it](bugs/bug-20-a-token-pays-once.md).

It helps privacy too. A restored device no longer goes on to the 100 tags that it has just shown.

## Do the tests notice?

We broke seven things at once: the check of this device's address, the denomination in the tweak, the
check of collected signatures, the claiming of deposits, the skipping of requests in flight, the sorting
of serials, and the question before restocking. The test that is meant for each one failed.
