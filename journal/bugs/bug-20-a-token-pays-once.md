# Bug 20: One token pays two tills that share words

**Mended.** A locked token that is taken offline is no longer called final, since an exact copy may have taken it too.

## How it showed

A payer held back one request of a till, so that the till met its own tag and drew a new series of counters. He repeated that until it
stood where another till had stood, and handed it the token that the other had been paid with. Both said that they were paid.
The same could happen by chance, one time in 1,023, and always between a wallet and a copy of its files.

## The cause

All that a request holds followed from the words, the counter and the token. So two devices at one counter made the very same request,
and the mint took the second for a retry. [Series](../restore.md#what-we-got-wrong) only made that unlikely.

## The fix

The two requests must differ in something that the device draws, and a restore must still rebuild the outputs from the record.

| option | |
|---|---|
| Draw no new series for one's own tag. | Stops this payer, and leaves chance and copies. |
| Ask first whether the token is spent. | The payer holds both requests until both have asked. |
| Random blinding, which a restore guesses against the record's id. | Each bit doubles the restore's work, so chance stays. |
| A random field in the terms. | Every record in the ledger must keep it. |
| **A random salt in the inputs digest.** | The record has that digest already, and a restore never needs what is behind it. |

So `Inputs` has a [third case](../../docs/protocol.md#requests): notes and 16 random bytes. Wallets use it for every request that hands in notes.
Of two devices, one gets the receipt and the other error 201, whatever their counters. The ledger, its records and the derivation of secrets are as before.

Counters now carry no money, so error 202 draws no series: the wallet takes the next counter. That ends the loop in which a till used up all series.
Requests that are under way together get a counter each. One that has timed out may share its counter with the next, and the loser is asked for again.

A deposit's claim has no salt, since a restore knows a claimed deposit by its digest. Two restores can make the same claim, so
the notes of a deposit that a restore finds are [reissued](bug-21-counted-twice.md) before they count.

## The tests

[`tills.rs`](../../crates/wallet/tests/wallet/tills.rs) has two tills at the same counter whose requests are both held, two copies that redeem alike, and a till that
meets its own tag. All three failed before the fix. A separate review's test, which walks one till into the other's series, already passed before it:
a till with few counters left [asks first](../linking.md#tags) whether a token is spent. That left the race, which the first test here wins, so we kept that one.
The probe's `two_tills` passes, as it did just before this fix.

A separate review held two tills' requests for one token at a gateway, on real processes. With the program of `4fccf01` both were paid, and now one is.
The scripted walk that first showed the bug, taught to read salts, now passes too: in 200 turns the second till never came to a tag of the first.
It also found that the [outside checker](../../lab/blackbox/README.md) took every salted request for malformed, and so called true refusals broken promises. That reads them now, and its
wallet strips a salt, changes one, and spends a note again under another. The mint takes none of those. That test failed before the checker was mended.

## Cost, and what is left

A change of the protocol: 16 more bytes in a wallet's request, and guardians from before it refuse those as malformed. Old requests are still valid.
A device that shares a series catches up by one refusal for each counter that the other has used.

## A locked token and a copy

A *locked* token that is accepted with no network could still be shown to a copy of the wallet's files. We first held that no fix was possible, since the copy has the same bytes.
A separate review pointed out that it need not have the same *files*. The database now records the inode and time of birth of an empty file beside it
([`anchor.rs`](../../crates/anchor/src/lib.rs)), and a wallet that does not find that very file draws a new address, as a restore does. The token is then error 718 there, and can be recovered.
A backup that is written over the files would keep their inodes, so the anchor is replaced whenever a locked token is accepted.

`a_locked_token_pays_one_of_two_copies…`, in [`copies.rs`](../../crates/wallet/tests/wallet/copies.rs), was expected to fail and now passes. Beside it are the backup that is written back and the folder that is renamed, and
[`reports.rs`](../../crates/harbormint/tests/wallet/reports.rs) has `cp -a` with real processes.

A separate review found that the old anchor's removal was not synced. After a power cut it could be back, and a backup that was then put in took the token again. The test of that in
[`mishaps.rs`](../../crates/harbormint/tests/wallet/mishaps.rs) failed first. On real processes, `chmod`, `chown`, `touch`, a rename, a symbolic link and an anchor with other contents kept the address. A missing anchor and a
round trip through `tar` changed it, and the token that was under way was recovered. A restore then found all the money. Another review kept the address across a bind mount, and across remounts of an overlay. It could not mount a loop device.
A wallet in the lower layer of two overlays, as in two containers from one image, had one address in both, and each took the same token: that is the snapshot below.

It costs three more syncs for each locked token, and version 4 of the wallet's files. A wallet that is moved to another disk gets a new address, as does one on a file system that does not keep its inodes.

**What is left** is a copy that nothing on the device can tell from the original: an image or snapshot of a whole file system, or a browser's data, where a page sees only what it has stored. Such a copy has the same inputs as the
original had, so it must give the same answer, and refusing in both would end offline payments. We first kept the word "final" and listed this as open. But the word was the fault. The wallets now say "only you can spend it", and call the payment final once it is reissued, which pays one copy.

## The web wallet

**Mended.**

The web wallet drew a new series at every 202, and gave overlapping requests one counter. It now keeps the same rules: every request for notes is salted, and a 202 only marks its counter as recorded. A step that would take the counter of a request under way in the same tab waits until that one has its answer or has timed out (`web/core/wallet/operations/resume.ts`).

`web/test/tills.test.ts` has two tills at one counter with one token, a payer who holds a request back, and twelve payments at once at a restored till, which must take twelve requests. The second and third failed before the fix, and the first fails if the salt is made constant.

Requests of two tabs can still meet at one counter. The loser gets 202 and takes the next, which costs a round trip. The stored draft has a new field, so a wallet with a request pending from an earlier build cannot finish it.

**Since then** it shows a locked token as "Not final" until its reissue. The marked test demanded that one of two exact copies refuse the token offline, which nothing can do. Its replacement demands that neither calls it final offline, and that only one does online.
