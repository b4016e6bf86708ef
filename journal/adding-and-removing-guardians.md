# Adding and removing guardians

## The problem

A mint of four could replace a guardian, but growing to seven took a new mint. A roster of another size has another t, so every keyset must be shared anew: a restore asks for shares of the first day's keyset, for ever.

## The design

[The amendments](../docs/amendments.md#changing-the-number-of-guardians) have the steps. It is a [replacement](replacing-a-guardian.md) in which a rotation's machinery takes the place of the repair. The pledges, the seating and the handover are the same code.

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

## What a review found

The first version stayed a patch because of [these finds](review-of-resizing.md).

**A cheat that dealt last could leave one guardian without shares, for good.** A keyset counted as reshared once a quorum of the next roster had voted for its sum.

| rule | verdict |
|---|---|
| Vote only some seconds after working out the sum. | A cheat that can cut its victim off for those seconds strands any keyset, the first included. |
| A complaint counts until the seating. | The same race, over the few round trips of the pledges. |
| Enough of the next roster hold each keyset. | **Chosen.** t honest holders beside f cheats are t + f, which is everybody. It is one condition, and reads no clock. |
| Dealings that anybody can verify. | Nobody would have to be present. It takes a new encryption scheme with range proofs. |

So one guardian that stays can hold a change of size up, by being away or by refusing. The old roster serves meanwhile, and a replacement needs no help from it.

| find | what changed |
|---|---|
| A direct call hung across the seating. | A statement that does not verify makes a wallet or gateway ask for amendments. |
| Growth ended at 22, with a frozen roster. | Room is counted by what the ledger keeps, and a keyset that never became active has no dealings there. A step must leave room for one more rotation. Four now reach 31, or 16 if every step's keys become active. |
| `peers` stopped a guardian. | The list goes by *join numbers*, which never change, so it needs no new syntax and no edit. The history's checker and the simulator name guardians by them too. |
| The guide let the next change begin too early. | It and `amend list` say to wait for the new keys. |

A second review found that **a repair used the same pads before and after a change of size,** though they then hid other shares. A cheat that asked at both sizes would have published the difference between the two sharings, and so made former guardians' shares count in the new one. The pads now go by the size's domain.
It also noted that a cheat which deals last can aim at a useless sum without being barred. That only costs another attempt, and it must win the race each time.

## What was measured

`workloads/growth.toml` takes four guardians to seven at 300 requests a second, and then kills two founders. These were debug builds with no delay on the links, one run each.

| | wrong answers | told to try later | longest stall, s | worst wait, s |
|---|---:|---:|---:|---:|
| at first, at low priority on a machine with a load of 160 | 0 | 6.6% | 2.8 | |
| with the change below, at high priority | 0 | 0 | 1.4 | 1.6 |

A gateway often hears of the seating before the guardians say that they will be back soon. It then dropped its sessions, found nobody, and turned members away. Its new sessions now wait as if they had been told.
The shorter stall is the quieter machine's doing.

The simulator's ordeal `resizings` adds and removes guardians at any seat, among all faults but twins and joint rollbacks. Seeds 0 to 111 pass.
In seed 16 a flooding cheat lost its disk and never voted, so the mint kept its size, as the rule says. The simulated operators now replace such a cheat first.

**Repeating the tests on real processes found a fault that replacements had too.** In about one seating of 25 on a busy machine, a guardian ended with "the vote journal: closed". A seating aborts the engine, and with it the task that deletes old journal files. A voter that was still running then failed to reach that task, which was taken for a failed disk. That error now stops nothing.
A first fix merged two of the engine's tasks. With it, `a_needed_disk_that_turns_slow` stalled for 1.2 to 1.4 s in three seeds of six, where none had before. We did not find out why, and dropped that fix.

The test of four that grow to seven and outlive their founders took 6 to 9 minutes, since every step's keys became active and had to be reshared. With most steps inside one notice it takes 2.5.

## What it costs

- Every guardian that stays must take part. One that is gone or refuses must be replaced first.
- Each step ends an era, with [its pause](replacing-a-guardian.md#what-was-measured). A call that is under way at a gateway ends with an unknown outcome, where a replacement holds it.
- Each step adds a link of 3.8 kB times n+1 for each keyset that has been active, which every wallet fetches. Steps within one notice add no active keyset.
- The old shares still sign. Three founders of four can forge the first keyset, however large the mint has grown, up to what is outstanding in it.
- A gateway's `--guardian` cannot name a guardian that was added.
