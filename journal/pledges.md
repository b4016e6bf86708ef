# Pledges: no fork after a replacement

## The problem

[The review](review-of-the-handover.md#1-high-the-leaver-and-f-cheats-fork-the-ledger-with-guardians-that-missed-the-handover) spent a note twice. A leaver, f cheats and the guardians that had missed the handover were a quorum of the old era.
Up to f honest guardians could miss it, since the t approvals might include the leaver's and the cheats'.

## The options

| option | verdict |
|---|---|
| The handover takes t approvals without the leaver's | Safe, but the ledger has ended the era by then. One cheat of four could withhold its approval, and close the mint for good. |
| Never answer without the reserve | The reserve could stop the mint at any time. |
| Wait for the guardian's row, as usual, but without the timeout | Our first idea, and unsafe. A row is stored with the vote, before the block is final. f honest guardians can vote to finalize a block whose view the others give up. The leaver and f cheats can later complete its certificate, and those rows would cover it. |
| Hold back votes until the reserve confirms | The same old votes defeat it, and it adds a round trip to each view. |
| **Pledges** | Chosen. [The security page](../docs/security.md#former-guardians) has the argument. |

A pledge needs no file, since it follows from the ledger. Our first rule ended it when a later order was carried. But the plotters may hold old ballots for such an order, and could carry it in a false history while the guardian catches up.
So it ends only with that order's link, which takes an honest pledger's endorsement.

## Several leavers

After one seating at most f−1 honest guardians know nothing, and with the leaver and f cheats they are 2f. A second leaver of that roster would make 2f+1, which is t.
So each seating checks every earlier roster again. To replace the absent guardian itself never raises the count, so there is always a way on.
Once f+1 of a roster have left, they and f cheats are t without any honest guardian. No rule helps then. They reach only programs that still take that roster's word, and the keysets of its time.

## What it costs

- The leaver counts as one of the f for this step. Of four, all three others must be up. Of seven with two dead, only those two can be replaced.
- A cheat that never pledges can hold up the replacement of others, in a mint of four at once, and in one of seven from the second on. It cannot hold up its own.
- From the newcomer's word until the handover, each answer waits for one more call to the reserve, and the mint stops if that is down. It is two rounds of ordering, since the newcomer gives its word only while enough guardians and the reserve answer.
  If a guardian fails just then, it lasts until that one is back, or the operators call the replacement off.

## What is left

Guardians that have pledged still vote without the reserve. So the plotters can order false blocks with those that missed the handover, although nobody gets a receipt or a note for them. Such a guardian needs an empty folder.
A reserve that is restored to before the handover, and that its keeper confirms, says that the old era is open until a guardian reminds it.
