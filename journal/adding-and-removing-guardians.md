# Adding and removing guardians

**This is not in the product.** It is [a patch](patches/adding-and-removing-guardians.patch), with [what it lacks](#what-is-left) below. After applying it, rebuild `web/dist`.

## The problem

A mint of four could replace a guardian, but growing to seven took a new mint. A roster of another size has another t, so every keyset must be shared anew: a restore asks for shares of the first day's keyset, for ever.

## The design

The patch's `docs/amendments.md` has the steps. It is a [replacement](replacing-a-guardian.md) in which a rotation's machinery takes the place of the repair. The pledges, the seating and the handover are the same code.

| question | chosen | the other way, and why not |
|---|---|---|
| How many at once? | One. | Four to seven in one step needs five votes from a roster with four ledgers. The mint would pause until a newcomer had fetched the whole ledger. With one at a time, those that stay are always a quorum. |
| Do old keysets get a new threshold? | Yes, by resharing. | A newcomer could get one more point of the old polynomial, by the repair that we had. But then any three of thirteen could forge the first keyset, where four may cheat. |
| Whose resharing? | The rotation's dealings, with the dealer's share as the secret. | commonware's reshares 40 keys in 5 s of CPU, but publishes the shares of an absent guardian, and needs connections to a newcomer that has none. |
| All keysets at once? | In turn, each with its own link. | One link for all would outgrow what wallets read. A late complaint would also undo finished keysets. Now the newcomer accepts each before its link. |
| Which numbers do guardians have? | Their keys' order, so some change. | Fixed numbers would need holes in the engine's roster, or a map in every message of ordering. Lanes needed no change: whoever has a number goes on with its lane, as a newcomer does. |
| How does a guardian that is behind cross the change? | Only by a checkpoint. All delete their logs. | Blocks have a tip for each lane, and the ledger's room for payouts goes by n. To replay across would put the size into every block's rules. |
| What of state for each guardian, in clients and on the dashboard? | It sees the roster at one size, and is made anew when that is outgrown. | Lists that grow in place would each need a rule for renumbering. |

## What we nearly missed

- **An honest guardian could have been framed.** A guardian that stays signs new shares with its old key, and often under its old number. Proofs are tried under each roster, and under the old one those shares are false. A gateway that had not heard of the change would have thought so too. So statements are now signed under a domain that changes with the size.
- **f grows.** Two founders are f+1 of four, and within the f of seven. So witnesses of an earlier roster must be more than today's f, and the pledges are counted against the larger f too.
- The reserve sized its piles of payouts' endorsements, and their quorum, before it had read its eras. After a restart it would have paid on three of seven. The test on real processes found it.
- A newcomer's run file was named by its seat, which a founder on the same machine may have had. It is named by its key.

## What it costs

- Every guardian that the new quorum needs must take part: all four to make five, and all five to make six. One that refuses must be replaced first.
- Each step ends an era, with [its pause](replacing-a-guardian.md#what-was-measured). Calls that are under way at a gateway end with "try later", where a replacement holds them.
- Each step adds a link of 3.8 kB times n+1 for each keyset that has been active, which every wallet fetches. Steps within one notice add no active keyset.
- The old shares still sign. Three founders of four can forge the first keyset, however large the mint has grown, up to what is outstanding in it.
- Options that go by number (`--peers`, a gateway's `--guardian`) must be given anew at the next start.

## What is left

The simulator and the benchmark draw only replacements, since each has a fixed set of machines, and the history's checker knows one size. So a change of size has not been run under load, or among random faults.

A separate review found that a complaint cannot stop a resharing: guardians vote for the sum as soon as they see the t-th dealing. So a cheat can leave an honest guardian without shares, and then withhold its own.
The history's checker also skips a share whose key it lacks. The two tests on real processes passed once each, and take minutes.
