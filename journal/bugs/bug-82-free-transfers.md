# Bug 82: anybody can fill the reserve's disk

**Fixed** for anybody without money, and for everybody at a reserve that charges a fee. No answer was wrong, and no money was lost.

## How it showed

A key with no money signs transfers, each with a new nonce. Each is refused, and takes about 45 bytes of the reserve's database for ever. Each that the faucet makes takes about 230.
The prices allow some 13,000 transfers a second, which would be 50 and 260 GB a day. We have not run it at that rate.

**Who found it:** it was noted with the fix for [bug 50](bug-50-stranger-at-the-reserve.md), as a limit. A developer measured it later.

## The cause

A transfer costs nothing, and has one verdict for ever (P47). One that is made stays in the journal that audits read. One that is refused must be remembered, or it could be replayed when the funds arrive.

## The tests

reserve: `a_strangers_transfers_do_not_fill_the_disk` covers refusals and the faucet, and `tests/keeper.rs` the rules below.

The probe's `full_reserve` shows what follows. Transfers take the last of the disk, three times, while members redeem. The reserve stopped and said why, and reissues went on.
Given room it came back, all 1,624 verdicts stood, and each redemption was paid once.

## What was tried

| | pages for 1,000 refusals | for 1,000 from the faucet | why not |
|---|--:|--:|---|
| as it is | 11 | 57 | |
| refusals are not recorded | 0 | 55 | A transfer that was refused for good is made later. `a_refused_transfer_cannot_be_replayed_once_the_money_is_there` fails. |
| an empty account is told "busy", which settles nothing | 0 | 55 | It is sound, but a member's deposit stays pending, and is made whenever money comes. And one unit in the account gets round it. |

Neither takes anything from the attacker, who is five times as fast with transfers that are made. Nor would transfers that expire, for the same reason.

## The fix

We had rejected each of these because we took the faucet as given. That was the wrong guess. It also ran dry after 2,048 calls, and nothing else made the asset (fault 119).

- **Only `dev` has a faucet.** Elsewhere the keeper credits and debits. Balances are 63-bit integers, so no faucet can be endless. Past half of the supply it gives 2^20 at a time, which lasts for 2^42 calls.
- **A refusal whose reason never goes away has no row:** no amount, no claim key, expired.
- **A key that has never had money gets no verdict.** A signed refusal without a record could be replayed once money comes. We first did the same to any empty account,
  and two tests showed the price: a member who had deposited everything and tried again was left with a pending deposit. Such an account has rows in the journal anyway, so it keeps its 64 refusals.
- **A transfer can expire,** and its refusal with it. A new field would have changed the id of every transfer, and what both wallets store, so the expiry is a form of the nonce.
  It counts movements, since the book has no clock. Forgetting the refusal of a transfer that does not expire would break P47, so those are only limited in number. Our wallets read the balance first, and set no expiry.
- **The keeper may charge a fee.** Without one, a holder of one unit can still fill the journal.
