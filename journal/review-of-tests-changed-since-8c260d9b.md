# A review of the tests that have changed since `8c260d9b`

**The question.** Fixes since release 0.5 changed tests that were older than they. Is each as strict as before?
The reviewer wrote none of those changes. It read every changed or deleted line of the test files up to `017f9509`, and the later edits of the new tests of the screens, of cash-outs and of the shop's restores. It did not read the unit tests that stand inside source files, and planted no bugs in the product.

## Made strict again

| test | what it had lost | now |
|---|---|---|
| `a_shop_moves_to_a_new_gateway_by_itself` | It had made a sale through the new gateway. Since then it asked only that the shop opens a connection to it. | It waits for that connection, stops the old gateway, and makes the sale. |
| `a_tellers_entries_count_once…` | A removed key was tried on the old folder at once. Since then it was tried only after the journal had been adopted. | It is tried at both moments. |
| `a_slow_payment_is_overtaken_by_no_more_than_two_groups` | [An earlier review](review-of-the-bank-and-upgrades.md) found that it no longer checked what the payee got. | Each of its 150 payees has exactly 1. |
| the dashboard in `cashier.test.ts` | It looked for no invite just after a reload, when the page may still be empty. | It first waits for the page's figures. |

No test read the package's `gateway.toml` or `web-wallet.toml`. `a_gateway_and_a_web_wallet_serve_with_the_packages_options` now starts both servers with them, and fails if an option is misspelt.

## As strict as before

| test | change | why it is no laxer |
|---|---|---|
| certificates: `one_port_has_the_gateway…` | The restart keeps the authority's URL, and the authority is killed. | It still needs the same certificate, and one order in the log. Another URL now rightly asks anew, which has a test of its own. |
| `change_reserve` | It also deletes the sums of the tables. | Its callers all stand for a lost or earlier state, or a guardian's false row, and none expects the reserve to report damage. |
| the web tests' mint | A lost amendment comes with a signed restart, and `/head` may have a query. | The wallet reads restarts only for a lost seating, which no older test has. The three forged reports must still be asked for, and refused. |
| `endings.test.ts`, `books.test.ts`, `bank.test.ts` | Other words, another function, and the bank's alphabet. | The amounts are the same. Escaping is still asserted, for francs, in `crates/bank/tests/files.rs`. |
| `shop-server.test.ts` | The takings and the file no longer follow the search. | It asserts the whole day and the matches. |
| `screens.test.ts`, `reach.test.ts` | Amounts are read from JSON, and spaces may be of any kind. | The amounts are the same. |
| `cash_outs.rs` | Paused guardians hold the cash-out, in place of a dead gateway. | The export must still have exactly 30.00. |
| `reserve_copies.rs`, `reserve_files.rs` | One wait is gone, and a last commit is of another kind. | Without that wait the test could only fail. The second still needs an answered commit. |
| the reserve's `witnesses.rs`, `http.rs`, `rot.rs` | Guardians pin and mirror first. | The assertions are the same. `rot.rs` now compares its second answers with its third, and still needs the stop. |
| the shop's `books.rs`, `copies.rs`, `mod.rs` | A backup replaces only a backup. The rush waits out a merge. An empty shop refuses a refund. | `test_backups.py` has the refusal. The rush needs all 800 at once, spendable or pending. A payout now shows the status `failed`. |
| the wallet's `cashing.rs`, `keys.rs`, `restores.rs`, `random/judge.rs` | Other counts of records and moments, and a claimed lock with no token. | The counts are exact. Such locks may not outnumber those that payees have claimed. |
| `payrolls.rs`, and the probe's `restore_notices` | A copy's `send --key` exits with 3. | It is still error 727, and the balances are the same. |

## A limit that a pause could break

`a_failed_download_is_repeated…` wanted the log to say `59m 59s` of an hour's pause, so it would fail if the server stood still for a second before it wrote that line. This was found by reading, and never seen. It now wants an hour, less at most the time that has really passed.
