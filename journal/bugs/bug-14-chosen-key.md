# Bug 14: three founders could choose the whole key

**Mended.**

## How it showed

Three of seven waited for the others' dealings, and dealt so that the sum was a key that they knew. The honest four finished, and notes forged offline verified.

## The cause

A dealing came with no prior commitment, and no proof that its dealer knew it.

## The fix

Every founder first sends a hash of its commitments, and deals only when it has all the hashes. Each dealing has a proof of knowledge. See [the ceremony](../ceremony.md).

## The test

`no_coalition_below_t_chooses_the_key`, `a_chosen_key_has_no_proof_even_with_foresight` and the others in `ceremony/src/tests/rushing.rs`. A separate review read the fix, and found no way round it.

With the check of the hash taken out of `dkg.rs`, the first fails, and three others. With that of the proof taken out, the second fails, and one other.

## What it cost

One more round, and other messages in the ceremony.

## What is left

Cheats can look at the public keys and start over, 100 times each before they are named. That picks among random keys, and teaches them none.
