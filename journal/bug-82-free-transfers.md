# Bug 82: anybody can fill the reserve's disk

**Open.** It breaks P39. No answer is wrong, and no money is lost.

## How it showed

A key with no money signs transfers, each with a new nonce. Each is refused, and takes about 45 bytes of the reserve's database for ever. Each that the faucet makes takes about 230.
The prices allow some 13,000 transfers a second, which would be 50 and 260 GB a day. We have not run it at that rate.

**Who found it:** it was noted with the fix for [bug 50](bug-50-stranger-at-the-reserve.md), as a limit. A developer measured it later.

## The cause

A transfer costs nothing, and has one verdict for ever (P47). One that is made stays in the journal that audits read. One that is refused must be remembered, or it could be replayed when the funds arrive.

## The tests

reserve: `a_strangers_transfers_do_not_fill_the_disk` is expected to fail, for refusals and for the faucet.

The probe's `full_reserve` shows what follows. Transfers take the last of the disk, three times, while members redeem. The reserve stopped and said why, and reissues went on.
Given room it came back, all 1,624 verdicts stood, and each redemption was paid once.

## What was tried

| | pages for 1,000 refusals | for 1,000 from the faucet | why not |
|---|--:|--:|---|
| as it is | 11 | 57 | |
| refusals are not recorded | 0 | 55 | A transfer that was refused for good is made later. `a_refused_transfer_cannot_be_replayed_once_the_money_is_there` fails. |
| an empty account is told "busy", which settles nothing | 0 | 55 | It is sound, but a member's deposit stays pending, and is made whenever money comes. And one unit in the account gets round it. |

Neither takes anything from the attacker, who is five times as fast with transfers that are made. Nor would transfers that expire, for the same reason.

## Why it is open

A journal that is kept for ever levels off only if it stops taking transfers, and then a stranger could stop all deposits for good. So a transfer has to cost something.
In this simulated reserve nothing can, since its faucet gives money to anybody. A real ledger has fees, or knows its customers.
