# Bug 31: Smaller untruths

**Mended.**

| | fix | test |
|---|---|---|
| One error for a token that was paid, had failed or was pending | [Earlier work](../what-wallets-know.md#a-token-that-comes-twice): error 715 carries the first operation. | `a_repeated_receive_is_no_payment…` |
| A backup that lacks the invite | Earlier work: `words` prints it. | `the_backup_has_all_that_a_restore_needs…` |
| `join` ignores `--gateway` | Earlier work. | `joining_goes_by_the_gateway_that_is_given…` |
| `12 50` | The command line refuses it. | The probe's `wallet_words` |
| A pipe between two commands on one wallet hangs | The token is read before the wallet is locked. | `a_command_that_waits_for_its_token…` got error 703 before the fix. |
| "At most 1%" on a stock of small notes | See below. | `a_stock_costs_at_most_a_hundredth_more…` left 969 of 1,044 before the fix, and now 1,024. |
| A history that does not add up | Seen in the web wallet. The Rust one dropped spent notes in a restore without a line, and now adds one. | The [random test](bug-21-counted-twice.md#the-tests) adds up the history after each step, until a device is restored. |

The limit of 1% counted the stock's own notes, and not the pieces into which the rest then falls. Now the wallet buys fewer small notes until the whole
costs at most 1% more than the fewest notes would. At a mint with a fee, a wallet thus sometimes gets fewer small notes, and needs change sooner.
[`wallet-vectors.txt`](../../docs/wallet-vectors.txt) pins the rule for both wallets.

## The web wallet

**Mended.**

The [earlier work](../what-wallets-know.md) mended `12 50`, the backup without an invite, the warning for a locked payment, and the one error for a token that comes twice. Each has a test in Chromium, in `web/browser-test/outcomes.test.ts`, and all pass.

A link with another invite now says so, and offers to use it if the mint has moved (`mishaps.test.ts`). A restore that finds nothing leaves a line that says so, and its form says that it looks under this wallet's own words only, and how to use others (`web/test/restores.test.ts`). Both tests failed before the fix. A stock now costs at most 1% more than the fewest notes, by the same rule as in the command-line wallet (`web/test/change.test.ts`).

The history could add up to more than the balance in three ways: a restore dropped spent notes without a line, a failed operation did not count the notes that it lost, and a restore counted a request in flight a second time. We did not trace the run that was 26 over. The random histories now require the lines to add up to the balance whenever nothing is pending.
