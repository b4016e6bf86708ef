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
- A dealer who waits for the other dealings can make its own share zero. Its public key is then
  infinity, which the federation file refuses, so that too is an offence with a name.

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
profile, with all 40 keys:

| guardians | 4 | 7 | 16 | 31 |
|---|---|---|---|---|
| seconds | 1.5 | 2.1 | 6.6 | 24 |

The four runs took about 500 s of CPU in all. That is too much for two cores, so the test suite
runs 4 and 7 guardians in full, and 31 with one key and no network.
