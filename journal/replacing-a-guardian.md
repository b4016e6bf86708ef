# Replacing a guardian

It is not whole, so it is not in the product. [The patch](patches/replacing-a-guardian.patch) has all of it: `git am journal/patches/replacing-a-guardian.patch`.

## The design

1. The newcomer runs `harbormint setup join INVITE`, which prints a code and waits. It draws identity keys until one sorts into the leaver's seat, so no guardian's number changes.
2. t operators approve `amend propose --replace-guardian NAME --with CODE`.
3. The newcomer petitions the guardians. t of them repair the seat's shares for it, as they do for a guardian that slept through a rotation.
4. When it says that it holds them, a second amendment seats it. That block ends its epoch, and is the era's last.
5. Its certified checkpoint goes on the reserve's board as a motion, as in a signed restart, and the next era starts from it with the new roster.

Until step 4 the old roster serves, so a newcomer who never comes costs nothing. Each roster has a number, its term, and a signature is checked against the roster of its time.
A refusal and a read take t signers in place of f + 1, or the leaver and two cheats could make one.

**Repair, and no resharing.** Resharing helps only if the others forget their old shares, and their key files and backups keep them.
So t holders of different seats, past or present, can forge notes in the keysets that they held. A rotation after the replacement bounds that.

**The handover needs the reserve.** While that is down between steps 4 and 5, the mint pauses.

## What was tried

- On real processes, all four guardians of a mint were replaced in turn, once. Each pause was about 0.5 s.
- The simulator's ordeal `replacements` passed 19 of 24 seeds. Three causes were mended: a panic at a ballot of the old roster, a newcomer that counted as having lost its disk for ever, and an epoch that a replay did not end. The seeds were not run again.
- A separate review read it. It could not run it, because `setup join` panicked at an option's name. That is mended, and not tried.

## What is missing

The patch passes the lints on this code, but its tests last ran before blocks were applied in stages. Check first that no part of a block after the seating is applied.

- The web wallet knows neither the two new changes nor rosters, and does not ask again for a deposit's attestation.
- Refusals with t signers: the tests, the vectors, the TypeScript and the documents still have f + 1.
- `proof show` checks a proof against one roster only.
- Tests: all seven in turn, and the leaver with two cheats. The fuzzers' pinned seeds lack the new messages.
- `new_guardian.toml` has never run.
- The manual: the operator's steps, what former guardians can do, and the formats.
- Adding and removing guardians.
