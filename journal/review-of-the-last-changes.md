# A review of the last changes

A reader who wrote none of it checked what has changed since `d84de7a4`: [adding and removing guardians](adding-and-removing-guardians.md) and its fit with [the mirror](mirror.md), the pairing, [flow control](flow-control.md), the changed tests, and the manual's founding.

## Finds

All of these are mended, each with a test but the last.

| | found by | what went wrong | now |
|---|---|---|---|
| 1. high | reading | **A repair used its one-time pads again after a change of size.** They went by the keyset, the asker and the helpers, and the same request then hides other shares. A cheat that asks before and after shows everybody each helper's new share less its old one. So leavers' old shares would count in the new sharing. Six to seven keeps t, and so does four to five and back. | The pads go by the statements' domain. It was mended before the change landed. |
| 2. high | reading | **`reserve restore` asked the guardians of the backup's day.** Its federation had entered the backup's era, and so followed no later seating. Newcomers were never asked, and leavers counted towards t. | It follows the amendments first. It was mended before the mirror landed. |
| 3. medium | trying | **A newcomer that followed the guide got its seat, and could not start.** The package's `guardian.toml` names a federation file that `setup join` did not write. By the code, its files also stayed root's. The tests gave `--keys` and `--data`, and used no unit. | `setup join --service`, as for a founder. |
| 4. medium | trying | **After a removal, `amend list` named the wrong leaver:** "Guardian 2 (now Dock) is to leave", when Pier had left. The guide's next step has the leaver destroy its keys. | An amendment is put in words under the roster before it. |
| 5. medium | trying | **A pasted chat could confirm the fingerprint.** If it went on after the last code with a line "Yes", that answered the question, and the guardian started. | What a terminal holds from before the question is dropped. |
| 6. low | trying | A chat with a code and its corrected version ended with "the guardians must have different identity keys, in ascending order". | The later code counts. |
| 7. low | trying | A fingerprint with a space, or a digit short, got "Odd number of digits". | It may be typed in groups, and the error gives its length. |
| 8. low | trying | A space after the mint's name failed the ceremony, with no difference to be seen. | It is trimmed. That was only tried by hand. |

## What stays

- **A cheat that deals last can aim at a useless sum,** also a leaver. t votes to deal again drop its victim's complaint, so it is convicted but not barred, and may try again. It must be the last of the t dealers each time. This is by reading, and holds for rotations too.
- **A large mint soon cannot shrink.** A removal needs room for the old dealings and the new. By `has_room_for`, 31 guardians have that only while about three keysets have been active.
- **Nothing waits for a newcomer's mirror.** After one addition or removal, any t of the new roster include an honest holder of each confirmed entry. After a replacement they may not, until the newcomer has fetched the log. The pin then refuses the restore, which can be repeated.
- **A reserve that was restored in full is still said to have "gone back"** in guardians' logs, until its keeper confirms it. The guide now says so.

## What held

### Resharing, by reading

| question | answer |
|---|---|
| Can a keyset be stranded? | No. An honest guardian votes only once it has checked its shares of all t dealings. Every guardian that stays must have voted for that sum, and the newcomer accepted that attempt. A new attempt has no votes. |
| Can a share be learnt? | Only by find 1. A complaint opens one cheat's shares, since the ephemeral key signs its dealing. |
| Can a key be changed, or a guardian framed? | No. A dealer's secret must have its public share key. Shares are checked under the domain that they were signed under. |
| Can the roster be frozen? | A guardian that stays can hold a change up until it is replaced, as the manual says. A newcomer can hold up only its own seating. Each change leaves room for one replacement. |
| Are [the earlier finds](review-of-resizing.md) ended? | 1, 3, 4 and 5 by reading. For 2, two wallets paid straight to the guardians across both seatings below. |

### The pairing

A digit's function is zero only at multiples of the key, and no such point is on the signatures' curve. Each division by a vertical is exact for every key of the group's order, and `decode` admits no other. So the assertion "it leaves a remainder" depends on no outside input.

The merged pairing was compared with blst's on IFMA, AVX2 and blst's field, with 900 seeds: about 400,000 products, with no difference and no panic.
They had infinity, equal and opposite points, every small order, and coordinates with extreme limbs. The keys were random, or 1, 2, 3, Z, Z ± 1, Z² and the like, with their negatives and inverses. The test with those keys stays.
Batches got the verdicts of single checks for 30 more seeds, and the tests of hostile points pass under each `HARBORMINT_CURVE`. All this was the test profile, in which the crate is optimised.

Ed25519's new constant is 2³⁸⁴ modulo the order, and the folded product fits in 512 bits. The tail's new map compares whole keys, and is never full.

### Flow control, by reading

No request can be starved. Cheats that attest first as spares can give slow honest verifiers misses, which loads the others at most as f dead guardians would.
The thinning of slow authors did not land. By its formula, two quick cheats would have been handed 42% of the requests if three honest guardians were a quarter slower. That figure was not measured.

### The changed tests

Each checker is as strict as before for a mint that keeps its size, and the outside checker is stricter about refusals. `together` keeps its power cuts and gains a replacement. These are looser, or check less than they seem to:

- A simulated run that changes its size may replace a silent cheat, and has 120 s for each step. That followed a failed seed. It is the manual's rule, and it happens only once every honest guardian has voted.
- The founding test no longer starts `gateway.toml` and `web-wallet.toml`, so no test reads those two.
- In `together`, guardian 1 stops cheating at second 172, before its replacement at 208.
- The history's checker in Rust still takes a refusal with f+1 signers. Only the outside checker and the probe demand t.

### On real processes

Four operators founded a mint by [the manual](../docs/installing.md), on terminals, with Pebble as the authority and a script in place of systemd. These were debug builds on a busy machine, and nobody cheated.
Two pairs of members paid each other all along, one through the gateway and one directly.

| step | killed with SIGKILL |
|---|---|
| four to five | a founder before the order, then the newcomer and the reserve, and another founder at the seating |
| the reserve's disk is deleted, and restored from a backup from before the first deposit | a founder |
| five to four, as a founder leaves | another founder at the order, then the newcomer, the reserve and the gateway at the seating |
| the disk is deleted again, and restored from the same backup | a founder, so that the newcomer's mirror was needed |

None of the 419 payments failed, and the slowest took 7.9 s. The reserve's statement was the same before and after the second restore. The four balances added up to the audit's 395.1831, which was backed.

## Not read or tried

- No real systemd, and no public authority. After find 3's fix, the newcomer's guardian was started once as another user.
- The web wallet's part in a change of size was only read. The dashboard's was not.
- The mirror's triggers and the bank's part of a restore, which [another review](review-of-the-mirror.md) has. The restore's check against the pins came later, and was only read.
- The benchmark's new reports, the generated figures, and the probe's new scenes.
- No cheat on real processes, and no release build.
