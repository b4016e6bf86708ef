# An overdrawn keyset, and a ledger that has lost history

All seven guardians were restored from backups, and went live without a warning. A token was received
twice. The redemption that then overdrew the books stopped every guardian, and did so again at each
start, because the block that held it is replayed. A leaked key would have done the same. Both faults
are beyond f, where little is promised. But a mint that cannot start cannot pay anyone back.

We had thought of "the books do not balance" as a broken invariant, for which stopping is right. It is
right only for what no input can cause.

## The overdraft

| option | why not |
|---|---|
| stop | It is for ever. |
| accept it, and raise an alarm | A leaked key then takes the whole reserve, other keysets' backing too. |
| refuse it | A deposit could make it fit later, so the refusal would not be final, and its signers could be framed. |
| say "try later" | New deposits then pay the thief, and the member never gets an answer. |

So an ordered overdraft **closes** the keyset. A closed keyset never gains, which makes both refusals
final. Closing takes a position, so that one position still means one state. Before it is ordered, an
overdraft is judged like any open request, since only a verified one may close anything.

A guardian must read the closed keysets at the same position as the record. Otherwise it could refuse a
request that was accepted just before the closing, and be convicted.

In the wallets, a refused deposit would be stuck at the reserve. A refused token could only be added to
the balance while its payer can still spend it, and a locked note must never get there at all. One rule
covers them: what comes in is paid to the member's own account. It costs privacy, at a mint that has
nothing else to offer.

## Every other way to stop at each start

| an ordered entry that | before | now |
|---|---|---|
| takes a keyset's sum past 2⁶⁴ | stopped | accepted: the sum has 128 bits. A refusal would not be final |
| makes money, or spends a keyset that issued nothing | stopped | its batch is skipped, or it is an overdraft |
| has one input twice, or a tag with an input's key | panicked | its batch is skipped |
| has 5,000 outputs, too many for a record | panicked | its batch is skipped |
| is in a batch that does not decode | stopped | the batch is skipped |
| names an unknown keyset for its outputs | panicked when signed | its batch is skipped |
| has an output that is no point | panicked when signed | accepted, and gets no shares |

"Before" is from reading the code, except for making money and overdrawing, which were run.
All but the first take more than f false vouchers. Their word now covers only the cryptography: the
limits and sums are checked by everyone, which takes 0.2 µs for a request of 5 notes in and 8 out.
An honest guardian does not vote for such a batch either, and names its author. The points are not checked by all, since
that is the very work that vouchers save.

## Lost history

No guardian can tell by itself that all have forgotten the same thing. The proof has to come from
outside, and only a receipt will do: it bears t signatures, so whoever carries it need not be trusted.
A deposit in the reserve's journal proves nothing, since it may simply be unclaimed.

**Ahead of the ledger,** a receipt usually means that the guardian is behind. A timeout would halt a
guardian that is cut off. So it asks its peers, with a fresh nonce. Any t include an honest signer, and
only guardians that are past all they signed answer.

**Behind it,** the receipt must be looked up. We had assumed that a ledger can find a receipt. It cannot:
records are filed by tag, and a receipt has only an id.

| option | cost |
|---|---|
| file every request by id too | a seventh key for each retail request, for ever |
| put the tag in the receipt | the reserve sees tags, and every receipt grows |
| **show the summary with the receipt, and file only redemptions by id** | one key for each redemption |

So a bare receipt of a reissue proves a loss only while the ledger is short of its position.

At first the key of a redemption held nothing. A separate review then had a member send a lost redemption again while the reserve
was down. The restored ledger accepted it at position 2, where its receipt said 5. When the reserve came back, the guardians halted,
found the id a moment later, and went back to serving: a note was spent twice. So the key now holds the position. It holds the id as well, or two ids with one
128-bit key, which take 2⁶⁴ work to find, would halt a sound mint. That is 40 bytes for each redemption.

**The reserve** gives its last 32 payouts. Reading its whole journal at each start would grow without
bound, and a bookmark would be restored along with the disk. Newer payouts could push a lost one out of
the 32, so a guardian delivers none until it has compared. Wallets deliver receipts too, so the
reserve [adds those that could be buried](bugs/bug-08-all-from-backups.md#payouts-that-were-buried).

**Wallets** do not show receipts. It would tie a member's last request to the next.

**What it costs.** A session gets one receipt heard. This is a guardian's processor time for a stranger who
dials, shows and pings, over 1,600 sessions, in two runs on a busy machine with seven guardians:

| shown | µs a session |
|---|---|
| nothing | 466, 461 |
| a receipt that the ledger holds (one look-up) | 559, 571 |
| a forged one, ahead | 643, 663 |

A true one that is ahead takes 230 µs to verify, on the cores that accusations share. Peers are asked four times a
second at most, however many receipts are shown.

**A halt** leaves ordering running. That is how a guardian with an old disk finds the request once its peers have
the right ones. Only finding it ends the halt: to pass the position with other requests must not.
