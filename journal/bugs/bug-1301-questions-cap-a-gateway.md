# Bug 1301: a gateway serves at most 1,111 wallets a second

**Mended.** A separate test of the limits found it on `8c260d9b`, in plain use.

## How it showed

A wallet reads the restore notices before it pays. Of 1,500 members a second who did, one gateway served 1,110 and told the rest to try later, with 8 threads or 32, while it used one core.

## The cause

`/notices` cost 450 µs of a budget of 500 ms a second, whatever the cores. That is the price of four pages from the disk, and it was never refunded.
Earnings did not help, since they belonged to a connection and came after its questions.

Two more caps lay behind it, which we counted from the code:

- The budget paid for only 50 ms of questions under way. With the guardians 80 ms away, that is about 1,000 wallets a second.
- On a mint that has had restores, a guardian read up to three pages of the disk for each wallet, and sent it up to 6 KiB. That is more than the wallet's request earns there.

## The fix

A short read reserves its worst price, and gets back what its answers show was not needed. Accepted requests top up the budget. Guardians keep the newest pages in memory, and send each once in a bulletin.
See [sharing reads](../sharing-reads.md).

The same test now serves 1,487 and 1,506 of 1,500. Behind a named proxy, a gateway answered all of 6,000 `/notices` a second, where it had answered 1,103.

## The tests

- gateway: `a_gateway_of_32_cores_lets_in_a_quarter_of_the_peaks_wallets`, `wallets_that_pay_earn_their_questions_whatever_their_rate` and `reads_that_take_the_disk_get_no_more_of_it_than_the_budget`.
- cheats: `wallets_share_one_reading_of_a_page_and_each_sees_the_notice_that_was_just_filed`.

## What it cost

Query 19 is new, and guardians of 0.5 ignore it. A guardian keeps up to 6 MiB of notices. A flood through a gateway gets one more budget of 250 ms a second at each guardian, and as much as the gateway's accepted requests earn.
