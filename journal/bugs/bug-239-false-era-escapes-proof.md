# Bug 239: a cheat that named a false era escaped proof

**Mended** for every era that has not begun, and so wholly in a mint that never restarted. Found by a separate review. No money was at stake.

**How it showed.** A cheat stamped its heads with era 1 while the mint was in era 0. Its false outcomes, reads and heads made no proof.

**The cause.** No proof spans two [eras](../eras-in-statements.md). The same signed statements come from such a cheat, and from an honest guardian after a restart that lost the request.
So no rule on those statements and the federation file can convict the one and spare the other.

| option | verdict |
|---|---|
| compare across eras | It convicts honest guardians, as `what_was_true_in_one_era_convicts_nobody_in_another` shows with the same proofs. |
| the reserve signs its era, with the lie's hash as nonce | A reserve that lies, or has gone back, could frame a guardian. |
| t guardians sign that their era is open, with the lie's hash as nonce | Chosen. |

**The fix.** Once f+1 guardians name an earlier era than another has, a client sends query 16 with a hash of that one's signature. t equal answers with an earlier number are proof 4, `false_era`.
A guardian answers from its list of eras, and not from its head, which keeps the old stamp until the ledger changes.

**Why it names no honest guardian.** An operator approves a restart only once its own guardian has sealed, and a sealed guardian answers nobody. So once an era has begun, t cannot call an earlier one open.
That is the property `OneHistory` of the model of eras, whose cases E1 and E2 cover guardians and a reserve that go back. Answers cannot be gathered beforehand, since the nonce follows from the suspect's signature.
The model's limit L8 is this proof's too: if the reserve and more than f guardians go back to before a restart, the old era opens again, and its guardians contradict all that was said in the new.
See also bugs [585](bug-585-false-era-after-a-rollback.md) and [586](bug-586-hash-that-looks-like-a-stamp.md).

**The cost.** A query, a statement and a kind of proof. A client looks at the stamp of each bulletin. The query and all accusations have frames of their own, since `c2d3a44` ignores a frame that it cannot read.
So the proof needs t upgraded guardians. A guardian that holds one cannot go back to an earlier release until the file is moved out of `proofs/`.

**The tests.** protocol: `a_lie_that_names_an_era_which_never_began_convicts` and `an_era_that_has_begun_cannot_be_made_to_look_false`.
client: `two_that_vouch_for_each_others_false_era_are_named_before_and_after_a_restart` and `the_first_to_stamp_a_new_era_is_not_named_and_holds_up_nobody`. federation: `false_era::`, across a real restart.

[Bug 580](bug-580-ended-era-escapes-proof.md) is left.
