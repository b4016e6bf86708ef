# A separate review: the tilt, and twenty-one same-bits arguments

It covers `69f0f016`, from reading alone. An argument fails if its histories differ only in what we chose not to write, send or ask. Quoted sentences are for the README.

## The tilt (bug 1243)

**Among guardians of this release it is sound.** The added polynomial is public, linear and zero at 0, so keys, threshold and secrecy stay. Its slope hashes every dealing, so no dealer can aim at it. `keyset` and `open` both add it after a resharing's weights.
Repairs and later resharings use the tilted keys. Complaints judge single dealings. Wallets see an ordinary keyset. Only a rotation's arithmetic is tested.

**Beside guardians of 0.5 it is worse than the bug,** and the changelog allows that mixture.

- **f cheats can stop all issuing.** Of seven, three upgraded guardians and two cheats announce and activate a tilted keyset. Two honest guardians of 0.5 cannot open their shares. The cheats then withhold shares and pieces. Signing and repair each take five, so accepted requests get no notes until those two upgrade. The promised repair needs the cheats.
- **One won race stalls a resharing.** A guardian of 0.5 votes to deal again, the others for the sum, and neither carries. A rotation can split too.

Cure: tilt only from the next protocol version. Until then, the changelog must forbid rotations and roster changes during the upgrade.
"While some guardians run 0.5, a cheating dealer can stall a change of keys or guardians, or stop new notes, until all have upgraded."

## The shop and the wallets

**1323 stands only after the whole timeout.** After an outage the web wallet chooses to wait 5 s. Cure: wait fully, or ask the member.
"Just after an outage, a copied web wallet can hand out spent notes if the mint takes over 5 s."

**905 stands only for cheques that 0.5 cashed, and old cheques at a shop with no note.** A printed code's random id is a choice: derive it from a counter. A shop with a note could file an old cheque's root before cashing. A mark at the upgrade would date later cashings of old orders.
"A shop lost between cashing and sweeping needs the payer again for a printed code or a cheque of 0.5, and can call an order of 0.5 paid without its money."

**1107 stands.** Release 0.5 recorded no order, and the default pays nothing twice.

**1098 and 1100 stand only while the mint is unreachable, for shops that never held a note, and for what 0.5 did.** Keys must stop at once, and free marks would let strangers fill disks. A shop that its own payout emptied could have kept small notes back, which is the cure.
"If a shop has paid out everything and its folder goes back, a key or webhook secret revoked meanwhile works again."

**1101 stands only in those same cases.** The entry admits that a mark for each cancellation tells the histories apart. Cure: let waiting cancellations share one mark, ration a till's, and hold deliveries until the start's check ends.
"A shop on a disk image can take payment for a cancelled order, or for a code that a till removed."

**1110 does not stand.** The bits are the same, but waiting keeps every promise: an outage may cost time. Only a test demands events then. Cure: error 757 for those reads.
"While the mint is down, a removed key can read events, codes and orders at a shop started from an image."

**A lock taken offline, and a lost device, stands only if the payer left no memo,** as old or dishonest wallets do. Eight tags, the gap of 192, and no slot for standing addresses are choices. Cure: try tags until one is free, give those addresses slots, and offer a deeper restore.
"The words miss a lock taken offline if it went to a standing address, its slot was taken, or 192 unfilled slots precede it."

**An open token on a lost device stands.** Nothing has left the device.

**A repeated `send` or `lock` stands only once its result was delivered.** After an earlier kill the wallet could know. Cure: record delivery, and refuse an equal payment while one lacks it.
"A `send` or `lock` that is killed and rerun without `--key` pays twice."

**A denied open token stands only for bearer tokens.** Paying a request with one is a choice. Cure: an offline cheque, whose tag proves payment and admits only one. Its lack of a pointer needs modelling again, now that memos give payees the root.
"A payee can deny an offline payment of its request, or keep two."

**Bug 30 does not stand.** Its trouble is that histories differ. Padding, splitting and waiting would help, at a price. The README's line stays, and the entry must stop saying "limit".

## Guardians

**1244 stands,** while the silent guardian and both leavers shared a roster. Its first history must serve without the reserve, so only waiting prevents the second's fork. Assert the wait, and qualify the promise that the reserve and t others suffice.

**1245 does not stand.** Its own relay tells the histories apart, and is the cure. Take it out of "What cannot be told". The README's line stays.

**406 does not stand.** Cheats that vote differ from absent ones, although no promise covers f+1 faults. Cure: make votes sign the checkpoint. The README's line stays.

**764 stands only where the bytes are beyond any copy or search.** The hash can pick a minority's byte. Cure: try each disputed value, and let short copies vote.
"The mint stays closed if most copies of both checkpoints are damaged in the same bytes, or cut short."

**t former guardians stands for forging, and for posing to a wallet that hears nobody else.** Old notes stay good for ever. Framing by f+1 is a chosen threshold. Cure: without fresh amendments, demand t signers.
"f+1 former guardians can frame an honest one before a verifier that lacks the amendments."

**A fork with the reserve's help does not stand.** Pledged guardians could ask t of the next roster instead, as proposed for bug 1241.
"With a leaver and f cheats, a dishonest or restored reserve can keep an old roster running, which forks the ledger."

**Spoiling a lock by 2^64 work does not stand.** We chose 16 bytes of the serial's hash. Cure: store 32 for new spends.
"A payer who does 2^64 work can spoil a final locked token."

**Images or snapshots of everyone who knew stands,** in all three cases, while nobody with a later block or receipt is heard. They equal a power cut, a pause and a first start, which must all serve.

**A forgotten vote stands only if every synced trace goes back.** Both copies share one page, and we chose not to fsync the watermark. Cure: do so, which doubles a vote's wait.
"After a power cut, damage to one page can make a guardian forget a vote, and be convicted."
