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

**No test** is expected to fail for these.
