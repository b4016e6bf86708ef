# Bug 1327: smaller untruths of commands and screens

**Open.** Separate tests of the screens, the reserve and the operators' tools found these. None moves money by itself.

| where | what is wrong | its test, which is expected to fail |
|---|---|---|
| the dashboard | It counts fees that [a loss has used up](bug-1156-spent-fees-are-paid-out.md). Only an audit knows of those. | `test_the_dashboard_counts_no_fees_that_have_covered_a_loss` |
| `amend list` | It has the next fee's notice, but not its date. No page that it reads has the time of the announcement. | `test_the_list_of_amendments_has_the_day_of_the_next_fee` |
| the web wallet's **Taken** | It counts a token that a member has locked to her own address with no request. The line of its receipt keeps no address. | `a token that a member locks to her own address is no sale` |
| `wallet history` | Rows that release 0.5 wrote for a restore [do not add up](bug-1127-history-does-not-add-up.md). | none: only the program of 0.5 writes such rows |
| `wallet account` | It leaves out cash that waits at the counter, until that wallet has run `cash-out --cash` or has asked how to pay in. That matters after a restore. | none |
| **Put it in reach of my words** | With a `--transfer-fee` it stays for ever if an account holds no more than the fee, and then fails. It says that the words will not find that money, although [they mostly do](bug-1203-earlier-payout-accounts.md). | none |
| a payment's screen in the web wallet | It leaves out the fee for its change. A refused payment showed a fee of 0.03, and had cost 0.38. | none |
| the till | At 375×660 its error banner covers half of **Cancel**. | none |

The tests are in `lab/blackbox/test_open_commands.py` and `web/test/own-locks.test.ts`.

These are suspected from reading, and nobody has run them:

- A teller cannot withdraw an entry that they confirmed during an outage. It is sent whenever the page next opens.
- **Use other 12 words** may be offered between a bank payout's export and its return, when no account holds the money.
- The till's **Takings** reads the whole day every 2 s, which may be slow with tens of thousands of sales. It was tried with 600.

## Mended

| where | what was wrong | the fix | its test |
|---|---|---|---|
| `amend propose` and `approve` | They did not warn of a successor at another reserve, although wallets [refuse to pay there](bug-1201-successor-at-another-reserve.md). | They ask the successor as wallets do, so its gateway sees the operator's network address. | `test_a_proposal_warns_of_a_successor_at_another_reserve` |
| `reserve statement --balances` | After a lost key it called the mint's account a member's, until the next deposit. | It also reads the mints from the reserve's folder, unless that has only the key. | `test_the_balances_name_a_mints_account_at_a_reserve_that_has_taken_over` |
| `wallet account` | It never showed cash that waits at the counter. | It makes one more call, if it knows that address. | `test_a_wallets_account_shows_the_cash_that_waits_at_the_counter` |
| `setup invite` | If the mint did not answer, it silently printed the founders' addresses. | It says so. An invite must still be possible before a mint runs. | `test_an_invite_says_if_the_mint_has_not_answered` |
| the shop's API | A path that is not UTF-8 got plain text, and an unknown order had an empty list of refunds. | They get errors 750 and 752. The list first looks the order up, so it may ask the mint. | `test_a_path_that_names_no_order_gets_the_shops_error` |
| the till | It said that a removed code stops working for good, but the same memo and price make it again. | It says that. | none |
