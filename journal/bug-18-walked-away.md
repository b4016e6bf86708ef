# Bug 18: A payment that the member walked away from is made later

**Mended.**

## How it showed

In the web wallet, a member left a screen that was waiting, saw no payment in her history, and paid again. Both payments went through.

The command line has no such work in the background: a payment is either on disk, and in the history, or dies with its process. But
Ctrl-C ended a waiting `redeem` without a word. The next command then finished it, so a member who repeated it paid twice.

## The fix

[`visit.rs`](../crates/harbormint/src/wallet/visit.rs) catches Ctrl-C and looks at the history. If the payment is written down, the command says
"Do not repeat it", with error 722 and status 3. If not, it is error 725 with status 1, and the payment is never made.

## The test

`a_member_who_gives_up_waiting_hears_whether_the_payment_will_be_made`, in [`mishaps.rs`](../crates/harbormint/tests/wallet/mishaps.rs).
With the program from before the fix, the command printed nothing.

## Cost, and what is left

One new error number. A command that is killed in any other way cannot speak, and `history` has the answer.
