# Bug 221: a restored reserve lost a confirmed credit unnoticed

**Since then** [the reserve waits for its guardians](../reserve-waits.md), which ends what remained here. The rest of this entry describes the earlier fix.

**Found by** a separate review of the known limits, which reproduced it.

**How it showed.** The keeper credited 777. Ten seconds later the reserve started from a backup. The money was gone, `status` said nothing, and the audit passed.

**The cause.** The pin moved only for the mint's own deposits and payouts. And nothing told the reserve that its folder was old.

**The fix** has two parts.

- Guardians ask the reserve about the pin once a second anyway. If the journal has grown, they now order that answer, which moves the pin.
- The reserve keeps an anchor, as the wallet does. A copy gives members' transfers no new verdict, and answers each question about a pin with "diverged". So the existing pause, alert and status line report it, and the audit does not pass.
  `reserve confirm` or an adoption ends that. It takes a stored flag, since a second start finds its new anchor. `commits` could not do the job: a backup brings its own.

| option | why not |
|---|---|
| the pin alone | It misses the last second, all that comes while the mint is closed, and every refusal. |
| a copy goes on by itself once it extends the pin | The same. |
| a copy does not start | Its rows still hold old folders back, though they [open none](bug-431-rows-of-a-copied-reserve.md), and operators need its journal and board. |
| a new anchor only at each start | A backup of a running reserve, copied over the folder, would find its anchor. |

**The cost.** A commit has [three more syncs](bug-475-backup-that-lacks-only-rows.md).
Each guardian orders up to one more entry a second while the journal grows. A move to a new disk takes one command.
A backup that lacks only members' transfers now pauses the mint until it is adopted.

**What remains.** The loss is noticed, and not undone: only a second copy of the journal could do that. A copy still shows its own balances, since an audit's freshness rests on that call.
An image of a whole disk has its anchor. [The pin shows it to be a copy](bug-521-image-answers-behind-the-pin.md), unless it lacks only what no guardian has seen.
No program can notice that. With the guardians down, "image, credit, the image is put back, start" and "image, start" leave every disk the same, and the second must go on.
Only confirming nothing until guardians have pinned it would rule the first out. The keeper could then hand nobody their money while a mint is closed, or after it has wound down. We did not build that.

**The tests.** federation: `a_reserve_that_loses_only_a_members_money_pauses_the_mint`, `a_copy_gives_no_verdict_` and `an_adoption_does_for_the_keepers_word`.
The first replaces `strangers_transfers_and_questions_do_not_move_the_pin`, which asserted this bug.
reserve-server: `an_image_that_lacks_what_no_guardian_has_seen_is_noticed` shows what remains, and is expected to fail.
