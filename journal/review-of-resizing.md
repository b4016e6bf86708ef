# A review of adding and removing guardians, and of the field on AVX2

A reader who wrote neither checked both. Nothing was compiled for it, so no find here has a test yet.

## Adding and removing guardians

This is [the change](adding-and-removing-guardians.md) as of `350d3137`. The review advised to keep it, since every find needs a change of size.
It stayed a patch at first, because of the first find, and because it had had neither load nor the simulator. All five finds are [mended](adding-and-removing-guardians.md#what-a-review-found).

### 1. High: a complaint comes too late to stop a resharing

Found by reading. A guardian votes for the sum as soon as it sees the last of the t dealings (`Attempt::proposal`). One that got false shares from that dealing complains at the same moment.
The ledger carries `ReshareKeyset` on the votes alone (`Replacements::advance`), and then ignores complaints about that keyset until the seating. In a rotation, the notice leaves time for a complaint. A resharing has no notice.

Five guardians shrink to A, B, C and D. All are up, and only C cheats:

1. C deals last, with false shares for D.
2. A, B, C and the leaver vote. That is t, and three of them stay, so the keyset is reshared.
3. After the seating, D asks for a repair. That takes three helpers, so it needs C.

C is convicted. But only two honest guardians hold the keyset, and it takes three. For as long as C refuses:

- Requests in that keyset are accepted and get no notes. C can choose the active one, which stays so for the notice of 14 days unless the operators rotate sooner.
- No wallet can restore notes of that keyset.
- Nobody can be replaced, added or removed, since each of those needs t holders of every keyset. So C stays.

With as many cheats as the next roster bears, this works in every removal, and in every addition from six to seven on. From four to five and from five to six all must vote, so those are safe.

**The smallest fix** is to vote for a resharing's sum only some seconds after working it out, for which `proposal` already returns a time. Then only a guardian that is away can be a victim, as in a rotation.
The present tests miss it, since their false dealings come first, and are false for everybody. The new one needs a single victim and a cheat that deals last and votes, and all must decide on the same ledger before any step is ordered.

### 2. Medium: a call straight to the guardians hangs across the seating

Six wallets received tokens with `--direct` while six guardians became five. The guardians served again 3 s after they had paused. Three wallets waited 4 to 5 s. The other three gave up after 36 s, with "the mint is not answering".
It also happened once in a step from five to six. Each payment was finished when its wallet was next used.

The likely cause: statements are signed under a new domain, so none verifies, and a wallet asks for amendments only once it has an answer or its time is up. Statements that do not verify should make it ask.

### 3. Medium: growth ends at 22 guardians, and then the roster is frozen

Worked out from `sharing_bytes`. Each step announces a keyset within seconds, also if the next step comes within its notice. `rotations_max` falls as n rises.
A mint of four has announced 18 keysets when it has 22 guardians, and that is all the room that 22 have. `has_room_for` then refuses every rotation, replacement and removal. Earlier rotations bring the limit nearer. The manual promises 31.

A step should be refused unless it leaves room at the next size, and keysets that never became active should not count in full.

### 4. Low: `peers` stops a guardian that is behind

The list's length is checked against the roster of the data folder's era. With an empty folder, a founder of a mint that now had five guardians ended with "`peers` must have 4 addresses". By the code, so does a guardian that slept through a change.
Also by the code, every guardian with `peers` stops at the handover, and cannot be given the new list before. More than f of those close the mint until their operators act. A list by key or by name would end both.

### 5. Low: the guide lets operators begin the next change too early

It says to wait until all guardians are ready. The new keys are announced a few seconds after that, and that link voids the approvals so far: "Another amendment came into force first". It should say to wait until `amend list` shows the new keys.

### What held, by reading

| question | answer |
|---|---|
| Is a share published, or can one be learnt? | No. Each attempt has fresh polynomials, and a complaint opens only what one dealer has sent the accuser. A newcomer that is never seated holds one point of each. |
| Can a dealer or a newcomer change a key? | No. Each voter checks that a dealer's secrets have its public share keys. A newcomer can only hold up its own seating. |
| Are the thresholds right? | Yes. Dealings have the next roster's t, and the count of pledges also holds where n is not 3f+1. |
| Can an old share frame a guardian? | No. The domain goes by the roster's number, and no signed restart goes back behind a handover, so no number signs for two rosters. |
| Do old receipts count? | The reserve and the audit try each roster. A receipt halts guardians only if more than today's f of its signers have seats, so those of the first four halt nobody from ten guardians on. |
| Can deleting the logs lose the ledger? | No. A guardian approves the handover only once the last block has a certified checkpoint. |
| Does a mint that keeps its size change? | Its domain and its founders' run files are the same, and the changed encodings are in no release. `guardian --check` no longer notices a `peers` of the wrong length. |

The web wallet's part was not read.

### On real processes

A mint was founded by the manual, and went from four guardians to seven, and back to five. These were debug builds on a busy machine. Two pairs of members paid about once in two seconds, one through a gateway and one directly. That is no load test, and nobody cheated.

| step | killed with SIGKILL |
|---|---|
| four to five | a founder just after the order, then the newcomer, and another founder at the seating |
| five to six | the reserve, just after the order |
| six to seven | a founder, which came back after the seating |
| at seven | all at once, and then a newcomer that lost its data folder |
| seven to six | the leaver, before the order |
| six to five | nobody. Afterwards a founder lost its data folder |

Every step finished. Up to the first removal the pair at the gateway made 120 payments, of which none failed and one went to the guardians instead. The last step had only the six wallets of find 2.
The direct pair stopped at that find, since its script kept offering a token that had since been received.
A token of the first keyset was received at six guardians, and its wallet was restored from its words at five. The wallets' balances added up to the audit's 299,966, which the reserve held. No log named a cheat.

## The field on AVX2

No fault was found in [the new field](guardian-cpu.md#the-field-on-avx2).

**Constants.** Exact integers confirm that ω is a cube root of one, that the modulus is zero in the field and has the norm 3p, and that the three folds and the upper half's factor are their powers of two. The reciprocal is off by 1.8·10⁻¹⁷, where the test assumes 2.8·10⁻¹⁷.

**Overflow.** A separate calculation took the worst limbs for each pair in each column, for products and squares of loose factors, at every partial sum. It added the worst folds and quotient, an eighth, and three subtracted elements.

| column | 0 | 1 | 2 | 3 | 4 | 5 | 6 |
|---|---:|---:|---:|---:|---:|---:|---:|
| high half, of its 2¹⁰⁰ | 19% | 38% | 58% | 84% | 61% | 26% | 2% |
| low half with its carry, of its 2⁵³ | 19% | 30% | 41% | 91% | 77% | 65% | 50% |

The quotient takes 20% of the rounder's range. A product is within 1.12 times the modulus of zero, where 1.15 is allowed. So there is little room for another term in column 3, or for looser factors.

**Comparisons.** An element has many forms, and `equal` relies on none. It multiplies the difference by 1 − ω, which makes each zero of the field a multiple of the modulus, and takes that off. Carried limbs are about half the radix at most, so only zeros add up to zero. `to_words` makes both parts positive, and blst reduces their sum.

**Secrets.** The field's source has no branch or index that depends on an element or a mask. `select` and `turn` compute every choice, and blend in registers. All limbs are whole numbers, so none is subnormal. The compiled code was not looked at.

The batch check of Ed25519 still refuses an s that is not below the group's order, and its unreduced sum has room for 2¹²⁸ signatures.
