# Bug 1327: smaller untruths of commands and screens

**Open.** Separate tests of the screens, the reserve and the operators' tools found these. None moves money by itself.

| where | what is wrong | its test, which is expected to fail |
|---|---|---|
| the dashboard | It counts fees that [a loss has used up](bug-1156-spent-fees-are-paid-out.md). Only an audit knows of those. | `test_the_dashboard_counts_no_fees_that_have_covered_a_loss` |
| `wallet history` | Rows that release 0.5 wrote for a restore [do not add up](bug-1127-history-does-not-add-up.md). | none: only the program of 0.5 writes such rows |

That test is in `lab/blackbox/test_open_commands.py`.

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
| `amend list` | It had the next fee's notice, but not its date. | Guardians give the time of the announcement in a header of `/ballots`, and it believes f+1 of them. | `test_the_list_of_amendments_has_the_day_of_the_next_fee` |
| `wallet account` | After a restore it left out cash that waits at the counter. | A wallet that began with a restore asks the reserve for that address once, and so does `--all`. | `test_a_restored_wallets_account_shows_the_cash_that_waits_at_the_counter` |
| the web wallet's **Taken** | It counted a token that a member had locked to her own address. | The line of its receipt records that the wallet has made it. Older lines lack that. | `a token that a member locks to her own address is no sale` |
| **Put it in reach of my words** | It stayed for ever for an account that holds no more than the reserve's fee, and said that the words will not find the money. | It leaves such accounts out, and says "may not". | `an account that holds no more than the fee is not offered for gathering` |
| a payment's screen in the web wallet | It left out the fee for its change. | The payment records that, and the screen shows it. | `a payment knows what its change has cost` |
| the till | At 375×660 its error banner covered half of **Cancel**. | A sale scrolls to its end when an error comes. | `shows an error below a sale's buttons, and not over them` |
