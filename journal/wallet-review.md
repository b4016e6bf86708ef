# A separate review of both wallets

Both wallets had just been rewritten round restore notices. The review tried to make them lose money, pay twice,
show something false or leak, on real mints of four, one with a fee of 3. It judged no timing. No story destroyed money or paid twice.

## Found, and mended

| Wallet | Fault | Now |
|---|---|---|
| command line | A script's `balance` on a `cp -a` backup restored it. That voided a token of 1,000 which a shop held offline, emptied the live wallet and cost a fee of 52. | `balance` only looks. |
| web | A restore's offer was taken up after the old phone had deposited. It moved 971 and left 4,934, while both devices reported the move. | `approve` searches again. |
| command line | `account` on a backup said 0 where 500 was held. | It says that the sum is not known. |
| command line | `--direct` with a proxy wrote down a redemption that had no route. | Error 728, first. |
| both | A list of words under "Seed phrase" was refused. Twelve words with three unknown got "a backup has 12 words, and this text has 12". | The list is found, and the word named. |

The second search makes a restore in a browser longer at a mint with a fee. To let an offer expire instead would
need a timer, and would still leave behind what came before it ran out.

## Tried

- Twenty scripts that showed the wallets' earlier faults. All pass, eight only after their set-up asked for a faucet, and one of those for a fee of 0.
  The one for proxies would pass on any failure, so a working proxy was tried too. It carried the calls to the gateway and the reserve.
- Four random stories on one seed, of 258 steps with no fee: payments, locks, payouts, deposits, copies, and restores between both wallets.
  Signals killed 12 commands. Each story's 100,000 added up, the devices' balances summed to what a last restore found,
  and every token that was received at once was good.
- 70 wallets of `977a911`, 42 of the command line and 28 of the library, cut off in seven kinds of operation, before or after the mint had the request.
  Some were then restored elsewhere. All opened whole. So did one of `4fccf01`. The released wallets made these at the new mint.
- Dust, a closed keyset, a paused reserve, a renamed folder, a lock with no memo, and 27 kinds of pasted text.

Not tried: lying gateways, SOCKS, power cuts, and screens beyond their own tests.

## What remains

The first two were [mended later](put-back-data.md), as far as they can be.

- **A browser's data that is put back is always an exact copy.** Online it showed 4,834 where nothing was left, and `send` made a spent token.
  `977a911` refused there, since its sentinel was spent, but made the same bad token if the original had paid only 100.
  Any question that would tell, about a note or the next tag, lets a gateway know the wallet again. That is the price of the notices.
- **A web `send` whose notices take over 5 s has no warning,** where the command line's has. With 6 s an answer, an overtaken
  wallet returned a worthless token as `done`, and marked it `overtaken` 13 s later. The test of the old warning went with the sentinel.
- A script's `check`, or a payment, still restores a copy unasked, and so voids the original's unclaimed tokens. (It no longer does: on `8c260d9b`, such a `check` got error 727.)
- An overtaken device doubts every token that it never asked about, however long ago that was collected.
  Its `account` leaves out the payout accounts that another device has made since.

## The tests that changed

They are as strict as before, or went with the sentinel or with a format that was never released. The command line's test of a deposit on an overtaken device
accepts a warning in place of the right balance, but then checks the balance.
The web test of an unsalted draft and the test of wallet version 1 are gone. Most tests of copies now use an exact copy, which is the harder case.
