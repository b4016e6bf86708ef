# The key ceremony

## The problem

The guardians need 40 independent threshold keys that no process ever holds whole. We use
commonware's Feldman DKG (`feldman_desmedt`), for which we found no audit. It leaves three things to
its caller: delivering messages, agreeing on which dealings count, and deciding when a player is
absent. A dealer publishes an absent player's share, so a slow network can leak honest shares.

## The choice

A ceremony happens once, with every operator present. So it needs all n, and allows no reveals.

- **Agreement** then follows. Each dealer's log bears all n acknowledgements, and an honest
  guardian acknowledges one commitment from each dealer. All n also sign the result.
- **A cheat** can stop the ceremony, and is named by the guardian who saw it. The others get that
  guardian's word, not a proof. One who only falls silent shows up in the log as awaited.
- **A restart** makes everyone start over. Only the identity and the charter carry over.

We thought of deriving each dealer's polynomial from its identity key, so that a restarted guardian
could carry on. But a second ceremony would then make the same keys, and notes spent under the first
would be good again in an empty ledger.

## What we found in the DKG

- It uses the first t valid logs and passes over a false one in silence. A dealer who showed a false
  log to one guardian would leave that guardian with other keys, looking like the cheat. We insist on
  the first t logs.
- A dealer who waits for the other dealings can make its own share zero. We gave that offence a name,
  and wrote that no dealer could do the same to the whole key. That was wrong.

## More than f founders could choose the key

A separate review found it. The library's argument that a dealer knows its own polynomial counts on
t honest players checking their shares, so it holds for f cheats. But a key is meant to withstand
t−1. With f+1 cheats the honest shares leave one coefficient free. A dealer waits for the other
commitments, and adds to its own a polynomial that is zero at every honest guardian and makes the sum
what it likes. Its friends acknowledge shares that nobody has.

We ran that for every n from 4 to 31, with f+1 and with t−1 cheats. Each time an honest guardian
finished without a complaint, and a signature made offline verified. Steering the top coefficient
instead lowered the threshold, which crashed the honest guardians on an assertion.

| option | keeps the key unknown | keeps it from being steered | costs |
|---|---|---|---|
| a proof that the dealer knows its constant term, as in [FROST](https://eprint.iacr.org/2020/852) | yes | no: a lone dealer can try dealings until it likes the key, and the threshold can still be lowered | 128 bytes a key |
| a hash of each commitment, a round earlier | against this attack, but we know of no proof for blind BLS without the dealers' secrets | yes | a round |
| **both**, as in [Lindell's](https://eprint.iacr.org/2022/374) key generation | yes | yes | both |
| [Gennaro, Jarecki, Krawczyk and Rabin](https://doi.org/10.1007/s00145-006-0347-3), with no bias at all | only with an honest majority, and t−1 is a majority | the same | a second phase |
| commonware's `golden` | not examined: it would replace the whole ceremony with a protocol of 2025 | | |

We took both. With the hash check removed, the lowered threshold and the swapped dealing get through, and
the proof alone still stops the chosen key. With both removed, the key is chosen again. The two
cost seven guardians 9.2 s of CPU in all where they took 7.6, and 31 guardians 6% more for one key (medians
of three runs in turn, on a busy machine).

Where we differ from the papers:

- Lindell proves knowledge of every coefficient, by Fischlin's transform, to get a composable proof.
  We use FROST's one Schnorr proof, by Fiat and Shamir's.
- Both need everyone to see the same first message. We have no round for that, because the
  acknowledgements do it: a dealing counts only if all n have signed for the same commitment, and each
  honest one signs only for what matches the hash that it held before it dealt.
- The key is the sum of the first t dealings in the roster, not of all n. Nobody chooses them, and with
  fewer than t cheats one is honest. In the worst case the key rests on that one's random numbers.
- Both papers make keys for Schnorr signatures. No published proof covers just this protocol with blind BLS.

| what t−1 cheats may try | what happens |
|---|---|
| deal last, to fit the others | The dealing does not match its hash. |
| send some guardians a hash late, or different hashes | No commitment gets all n acknowledgements. |
| copy a hash, commitment or proof | Each names its attempt, key and dealer. |
| have a bad log passed over, to change which dealings count | The ceremony stops. |
| fall silent or complain, to have a share published | No share is ever published. The ceremony waits or stops. |
| look at the keys, and start over | **This works.** |

**What remains is bias by abort.** Cheats see the public keys before the honest guardians have finished,
and can throw them away by pretending to restart. Each may do that 100 times before it is named, and each time is in the log.
So they pick among at most 1 + 100(t−1) random keysets: under 9 bits of choice with seven guardians, and
under 11 with 31. An honest restart adds one, and a guardian's own restart clears its counts. They learn no secret by it, and
whatever chance they had of breaking one keyset grows by at most that factor. Without an honest majority no
protocol prevents this ([Cleve](https://doi.org/10.1145/12130.12168)). Cheats can also deal so that they have no shares
themselves, which is no worse than refusing to sign.

**If keys are ever made while f are absent,** `contribution.rs` carries over, but the argument does
not. The ledger would have to fix the set of hashes before anyone deals, since not all n acknowledge. And each
share that is published for an absent guardian takes one off the t−1. Resharing needs no proof, since each
constant term must be the dealer's old share.

## A restart that is taken back

An attempt is named by all n nonces, and we had not thought of a cheat that changes its nonce and then
changes it back. Its victim started over with new polynomials under the old name, got the others'
acknowledgements of the old ones, and named an honest guardian for a false acknowledgement. Now a nonce
that has been replaced is never heard again.

That leaves a cheat who greets each guardian with another nonce. The honest ones then wait for each
other, and nobody for the cheat. So frames carry all n nonces, and the log says whose is disputed. It
only warns: a guardian that restarts and cannot reach everyone looks the same.

## Leaving

A guardian that has all n signatures stays until every peer has acknowledged its own, or for two
minutes. Without that wait, two tests strand a guardian.

At first that left two gaps: a guardian cut off for longer at the last step, and one that crashed
between finishing and saving its keys. Either meant a new ceremony. Now a guardian saves its keys
*before* it signs, so if anyone has finished, every honest guardian has them on disk. It cannot know
by itself whether the others finished or started over, so its operator tells it the fingerprint that
they printed. Operators compare that in any case: it is what shows that no code was swapped on its way.

## The key file

It holds the federation file too. Otherwise a guardian that is rebuilt from its backup would have to
trust whoever hands it one. A newer file may be given, but only with the same id.

For the passphrase we first looked at the `age` crate, whose files a standard tool can open. Its
0.13 needs ML-KEM, P-256, HPKE and a translation framework even for passphrases alone. Argon2id with
the ChaCha20-Poly1305 that we had already added four small crates, and about twenty lines of ours.

## Time

All guardians in one process, over loopback, on a shared 32-core machine. One run each, in the test
profile, with all 40 keys, before the hashes and proofs were added:

| guardians | 4 | 7 | 16 | 31 |
|---|---|---|---|---|
| seconds | 1.5 | 2.1 | 6.6 | 24 |

The four runs took about 500 s of CPU in all. That is too much for two cores, so the test suite
runs 4 and 7 guardians in full, and 31 with one key and no network.
