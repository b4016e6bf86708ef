# A review of replacing a guardian

This is a separate review of [the replacement](replacing-a-guardian.md) as of `2914cd16`, by reading and on real processes. Nothing was compiled for it, so it mended only the documents. Finds 3 and 4 have since been fixed as they suggest, and find 1 by [pledges](pledges.md).

## Finds

### 1. High: the leaver and f cheats fork the ledger, with guardians that missed the handover

The security page said that a leaver adds nothing to f present cheats. But a guardian that was off during the handover still takes the old roster's word.
It opens on its run file, and answers without the reserve if that is silent. The leaver, f cheats and t−f−1 such guardians are a quorum of the old era.

To reproduce it with four guardians and the ordinary program:

1. Three members deposit 2,000 each. One makes a token of 500.
2. Kill all guardians. Copy the data and run folders of 1 (the cheat) and 3 (the leaver). Start 1, 2 and 3. Guardian 0 is honest, and stays off.
3. Replace 3. The second member receives the token.
4. Stop the reserve and the new roster, which stands for a partition. Start 0 on its own folder, and the two copies after `--confirm-copy`.
5. The third member receives the same token with `--direct`. It succeeds.
6. Stop those three, and start the true mint. Both payees redeem 2,500. The payer's redemption of 1,500 gets 204, and the audit says "NOT backed". Guardian 0 refuses to start.

These are f+1 cheats of the old roster, which the page's first sentence rules out. But none of them need have cheated before the handover, and the present roster has only f.
Each further leaver of that roster makes one such guardian fewer enough. `leaver.rs` only checks signatures, and the simulator cuts the leaver's power at the handover, so neither could see it.

| fix | verdict |
|---|---|
| State the bound, and have operators bring the absent back | Done. It is a warning, and closes nothing. |
| Seat a newcomer only while fewer than t−f−1 others are absent, and count their approvals | Closes it for one leaver. But four guardians with one lost could then replace only that one. Not built. |
| Never answer without the reserve | Closes it, but the reserve could then stop the mint. |

No test is expected to fail for it yet. The steps above would make one.

### 2. Medium: a promise has narrowed for every mint

"A guardian that signs a lie is named" (P29) had one exception. Now a batch with a forged deposit, amendment step or adoption convicts nobody, also in a mint that never replaces anybody.
Only the protocol's page said so, and it left out adoptions. The documents are mended. A stored proof of that kind stops convicting at the upgrade, with no message. This is by reading `is_invalid` and `evidence::run`.

To convict while the roster is the first would let anybody frame an honest guardian before a verifier that lacks the amendments. The cure is for a batch to sign the number of its roster.

**Mended since,** with a hash of the roster and those before it in place of the number, since two rosters can have one number after a signed restart.
The founders' name takes no bytes. No release had another roster, so the batches and stored proofs of the releases name the right one, and convict as they did.

### 3. Low: `setup join` cannot always be run again

It makes the data folder before it writes the key file. Give it a `--keys` that cannot be written, and then a good one: it says that the data folder is not empty. A kill between the two does the same.
The guide now has the way out. A fix is to write the key first, and to make the folder whenever it is empty and no amendment lists that key.

### 4. Low: a dead guardian costs the newcomer 20 s

The first petition avoids the leaver, and draws the other helpers without asking who is up. With one of four off, seating took 21 to 25 s. Members were served meanwhile. It could prefer those whose `/replacement` has answered.

### 5. Low: the guide

Step 8 fails without the federation file, which a newcomer is not given. "Nothing has changed" was said of a newcomer that may hold shares already. Both are reworded.

## A mint that replaces nobody

- With f down and one slow, a refusal or "spent" now waits for the slow one, as a receipt does. Guardians that give different reasons are asked again.
- No stored refusal was found that is checked again, but for those in proofs, which still hold with f+1.
- A wallet of `1de76c81` got 201 for a spent token, with one of four down. A new wallet at an old gateway was not tried. The changelog has that order.

## The changed tests

| test | verdict |
|---|---|
| the client's `reads.rs`, `certificates.rs`, the web's readings and vectors | As strict for the new rule. The web's has a new case, that f+1 settle nothing. |
| the wallet's `fake.rs` | As strict. The overstating guardian is still among the answers. |
| `hoard.rs`, `payouts.rs` | Only `.await` is added. |
| the fuzz pins | Two have changed, and their targets only gain seeds. They were not computed again. |
| the mixed seeds | Their faults are drawn as before, since replacements have their own stream. Some rotations become replacements. `Ordeal::Rotations` keeps plain ones. |
| the simulator's members | **Laxer.** They retry `UnattestedDeposit` after any amendment, where it failed the run. It should take `roster_number() > 0`. |
| the history's checker | The same with one roster. With several it takes any roster's signature at any time, so it would not notice a leaver's word being counted. |

## What the guide promises, and what was seen

Members paid throughout, with command-line wallets. Two payees raced for each token, and payers deposited and redeemed. Every command and its answer was recorded.

| run | faults |
|---|---|
| four guardians | One is off throughout. The newcomer is killed after step 1. The leaver helps. |
| four guardians | Three are killed amid step 4. One misses the seating. The leaver withholds its approval, and is then killed with the reserve, the gateway and the newcomer. |
| seven guardians | The leaver is dead. An operator's guardian is killed amid step 4. The reserve and all six are killed at the seating, and two lose their run files. The newcomer loses its folder, and is killed as it starts. A founder loses its folder. A signed restart follows. |

| promise | seen |
|---|---|
| A note is spent once. | Each of 283 races had one winner, and one 201. But see find 1. |
| Money is kept, and the mint is backed. | The paying members' balances and accounts added up exactly. All three audits passed. No two of 600 receipts had one position. |
| The leaver need not help, and the old roster serves until the seating. | Kept. |
| A command that is cut short can be run again. | Kept, but for find 3. |
| The pause is short, and lasts while the reserve is down. | The slowest of 1,296 commands took 8.6 s, in the run with a signed restart. |
| Tokens, invites and proofs of payment stay good. | Kept, also for a wallet that slept and one that joined later. |
| The key file is the newcomer's whole backup. | Kept. The mint then served with two others down. |
| The leaver stops by itself. | Kept, also when it was started later. |
| Nobody is framed. | No guardian showed a proof, in the two runs that looked. |

Reading found no way to learn another seat's shares: the masks are bound to the recipient and the helpers, and a petition must be signed by the key that operators approved.

Not tried: the web wallet, cheats that send false pieces, a reserve that is restored to before a handover, slow links, and more than some tens of requests a second.
