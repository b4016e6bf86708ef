# Bug 18: A payment that the member walked away from is made later

**Mended.**

## How it showed

In the web wallet, a member left a screen that was waiting, saw no payment in her history, and paid again. Both payments went through.

The command line has no such work in the background: a payment is either on disk, and in the history, or dies with its process. But
Ctrl-C ended a waiting `redeem` without a word. The next command then finished it, so a member who repeated it paid twice.

## The fix

[`visit.rs`](../../crates/harbormint/src/wallet/visit.rs) catches Ctrl-C and looks at the history. If the payment is written down, the command says
"Do not repeat it", with error 722 and status 3. If not, it is error 725 with status 1, and the payment is never made.

## The test

`a_member_who_gives_up_waiting_hears_whether_the_payment_will_be_made`, in [`mishaps.rs`](../../crates/harbormint/tests/wallet/mishaps.rs).
With the program from before the fix, the command printed nothing.

## Cost, and what is left

One new error number. A command that is killed in any other way cannot speak, and `history` has the answer.

## The web wallet

**Mended.**

A redemption or a locked payment waited for the mint before anything was written down, and leaving its screen cancelled nothing. The member saw no payment in her history, paid again, and both went through.

`send`, `lock`, `redeem`, `deposit` and `takeBack` now take an `AbortSignal`, which is tested inside the write that begins the payment or its change. The screens abort it when the member leaves the screen, or the page is hidden. So a payment is in the history by the time she can look, or is never made. One that is written is never aborted, and its end no longer pulls her from another screen.

`web/browser-test/mishaps.test.ts` has the first case, for a redemption and for a locked payment, and also a hidden page and the late jump. All four failed in Chromium against the binary before the fix. `web/test/endings.test.ts` leaves each kind of payment at every one of its calls, and failed for each kind.

It costs a payment that must be asked for again, if the member switches to another app while it waits. The form then says that it was not done. Change that was begun before she left is still made, and pays its fee. The hidden page is tested by its event, not on a phone.
