# Bug 1016: members who waited at a gateway erased its proof of a lost replacement

**Mended.** A separate test of the fixes for changed rosters found it. Release 0.5 has it too.

All guardians of before a replacement, and the reserve, started from disk images, while 14 members waited at a gateway that had a later receipt. Nobody ever halted, and a token paid twice.

## The cause

The gateway first showed its receipt without seatings, so the images ignored it. A replacement changes no session, so the gateway served those who waited. They passed the lost position before its next look at the amendments, up to 2 s later.
The new receipt then replaced the held one, in the file too.

## The fix

Each new session is shown the receipt twice: with the client's seatings, in a frame of its own, and then without. A guardian judges the first that it can read, and one of 0.5 cannot read the first.
The gateway no longer finds out what the guardians lack, nor dials them again, and that code is gone. With it go two leads of [bug 1019](bug-1019-made-up-seatings.md).

The gateway also takes no receipt from such images now, so none can replace its proof. That is [bug 1450](bug-1450-answers-of-those-who-stayed.md).

## What it costs

At a mint that has changed its guardians, each session begins with up to 20 KiB more. If the seatings are longer than that, the latest go. A guardian of 0.5 answers that frame with a notice, which the gateway ignores.

## The test

`images_from_before_a_replacement_halt_for_the_first_receipt_that_a_session_shows`.
