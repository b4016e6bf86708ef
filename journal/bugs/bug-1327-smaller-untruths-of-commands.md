# Bug 1327: smaller untruths of commands and screens

**Open.** Separate tests of the screens, the reserve and the operators' tools found these. None moves money.

| where | what is wrong |
|---|---|
| the dashboard | It counts fees that [a loss has used up](bug-1156-spent-fees-are-paid-out.md). |
| `amend propose` | It does not warn of a successor at another reserve, although wallets [refuse to pay there](bug-1201-successor-at-another-reserve.md). |
| `amend list` | It has the next fee's notice, but not its date. |
| `reserve statement --balances` | After a lost key it calls the mint's account a member's, until the next deposit. It knows a mint only by its deposits. |
| `wallet account` | It leaves out cash that waits at the counter. `cash-out --cash` shows that. |
| `wallet history` | Rows that release 0.5 wrote for a restore [do not add up](bug-1127-history-does-not-add-up.md). |
| the web wallet's **Taken** | It counts a token that a member has locked to her own address with no request. |
| **Put it in reach of my words** | With a `--transfer-fee` it stays for ever if an account holds no more than the fee, and then fails. It says that the words will not find that money, although [they mostly do](bug-1203-earlier-payout-accounts.md). |
| a payment's screen in the web wallet | It leaves out the fee for its change. A refused payment showed a fee of 0.03, and had cost 0.38. |
| the till | At 375×660 its error banner covers half of **Cancel**. |
| the till | It says that a removed code stops working for good, but the same memo and price make it again. |
| `setup invite` | If the mint does not answer, it silently prints the founders' addresses. |
| the shop's API | A path that is not UTF-8 gets plain text, and not error 750. An unknown order has an empty list of refunds, and not error 752. |

**The tests.** These are expected to fail. The first five are in `lab/blackbox/test_open_commands.py`, and the last is in `web/test/own-locks.test.ts`.

- `test_the_dashboard_counts_no_fees_that_have_covered_a_loss`, which reads the status that the page shows
- `test_a_proposal_warns_of_a_successor_at_another_reserve`
- `test_the_list_of_amendments_has_the_day_of_the_next_fee`
- `test_the_balances_name_a_mints_account_at_a_reserve_that_has_taken_over`
- `test_a_wallets_account_shows_the_cash_that_waits_at_the_counter`
- `a token that a member locks to her own address is no sale`

`wallet history` has none, since only the program of 0.5 writes such rows, and the fixtures' restores are unfinished. Nor have the rows after **Taken**.

These are suspected from reading, and nobody has run them:

- A teller cannot withdraw an entry that they confirmed during an outage. It is sent whenever the page next opens.
- **Use other 12 words** may be offered between a bank payout's export and its return, when no account holds the money.
- The till's **Takings** reads the whole day every 2 s, which may be slow with tens of thousands of sales. It was tried with 600.
