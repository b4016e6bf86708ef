# The reserve waits for its guardians

**The problem.** Bugs [221](bugs/bug-221-reserve-loses-a-credit.md), [222](bugs/bug-222-withdrawn-approvals.md), [521](bugs/bug-521-image-answers-behind-the-pin.md), [680](bugs/bug-680-old-reserve-pays-a-lost-receipt.md) and [784](bugs/bug-784-verdict-before-the-first-rows.md) were one:
when its guardians were silent, the reserve's folder vouched for itself. Each had a test in which an image of the disk paid twice or brought an approval back.
Each fix had added a round of calls or a timeout, and each proof that no more could be done assumed that the reserve must go on alone.

**The decision.** It waits. No member gets an answer until t guardians have confirmed the journal and the era to this run, and no verdict until t have pinned it.
Only the keeper's word ends the wait, and that is held in memory. So are the operators' approvals. The rules are `reserve_cursor` and `approvals` in the crate `recovery`, and `lab/models/src/reserve.rs` drives that code.

| variant in the model | outcome |
|---|---|
| the rules, with four or seven guardians and up to f cheats | hold |
| a verdict is told before it is pinned, or with t−1 pins | paid twice, or a balance lacks a confirmed movement |
| t−1 confirm a start | the same |
| silence lets it go on, or the keeper's word is in the folder | the same |
| eras are not compared | it pays what was written off |
| the board is in the folder, or takes approvals of any run | a withdrawn approval counts |
| verdicts on the keeper's word count too | fails, as it must: see below |

[An earlier attempt](patches/bug-521-wait-for-guardians.patch) waited too, and lost because it locked members' accounts whenever the mint was closed. It had no way out. `reserve go-alone` is that way.

## Choices on the way

| question | chosen | what lost, and why |
|---|---|---|
| how pins reach the reserve | A signed report beside each row, for a run that the reserve draws at its start. | Calls to the guardians fail behind a firewall, and took three timeouts. A report without the run could be replayed to an image. |
| how soon the pin moves | A long poll tells guardians the run, and the length that a verdict waits for. | With only the check each second, a transfer would wait half a second more on average, and a start up to two rows. |
| how the keeper gives the word | A signed call to the running reserve, for its run. | A flag would end up in a unit file, which is a word in the folder. |
| how long the word lasts | Until the reserve stops, or guardians pin a later movement. More than f guardians who show that the folder is old void it. | For the whole run, one closed afternoon would leave months of verdicts unpinned. |
| how an old folder is mended | Entries `--from-records`, credits to a mint and all that an audit reads do not wait. | Under the keeper's word members could spend before the lost debits were repeated. |
| whether a payout waits for the pin | No, only for the confirmation. The ledger has a lost one made again. | A receipt that the ledger lacks halts the guardians, who would then never pin it. |
| whether `recover` keeps running | At a terminal, or with `--wait`. It locks the key file, so that it cannot sign again what `withdraw` has taken back. | Always: a script that runs the operators one after another would hang at the first. |
| room for refusals | It is never freed, and each transfer earns its payer one more place. | A refusal is now a line, and expiry counts lines. Had expiry still freed a place, a key without money could have grown the journal for ever. |

## What it costs

- A transfer or credit takes one round of ordering more, and a row.
- After a start while the mint is closed, members reach their accounts only on the keeper's word. If the mint closes while the reserve runs, verdicts wait for it too.
- Approvals that are not upheld by a running command must be repeated after a restart of the reserve.
- A guardian of an earlier release sends no report, so the reserve waits until they are upgraded.

## What cannot be done

- A movement whose only disk is gone cannot be rebuilt from its hash. The loss is noticed, the mint pauses, and the keeper's records mend it.
- "The reserve was off" and "it ran on its keeper's word, and went back" leave the same bits everywhere. So what it tells on that word can be lost unnoticed.
- Strangers can sign more transfers than a disk can tell apart. Some "rejected, funded, sent again" then looks like "funded, sent", which must be made. Such a transfer is *undecided* until it expires, and [no refusal is signed](bugs/bug-230-rejected-transfer-is-made.md) for it.

## The keeper's amounts

Tried as a new user would, `reserve credit A 50 --reference r` credited 0.50 EUR, and the repeat with 5000 made it 50.50.
A reference now names one credit and one debit, whatever the account or amount, so a corrected account is caught too.
Reading `50` as a wallet does would have had every existing script credit a hundred times as much. So a bare whole number is refused where the unit has decimals, and scripts add `--smallest-unit`.

**The tests.** reserve-server: the suites `witnesses` and `backup`, `after_a_flood_an_overdraft_is_undecided_until_it_expires`, `a_corrected_entry_is_refused_beside_the_first`. federation: `reserve_copies`, `keeper`.
