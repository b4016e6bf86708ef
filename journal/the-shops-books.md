# The shop's books, and files that pay wrongly

A review of what we rely on flipped one bit in the shop's write-ahead log. SQLite took that for a torn write and dropped the later commits. The same `Idempotency-Key` then paid again, and a removed API key worked.
A search of public bug reports found the rest: calls and wage files that moved money wrongly, and succeeded.

## Books that go back

| option | verdict |
|---|---|
| a rollback journal, so that there is no log to lose | Not built. A backup would then block every sale while it reads. |
| the reserve's watermark | Kept, and moved to `anchor`. It costs a second sync for each commit that writes. |
| going on after a loss, with a warning | No: the log may only be misplaced. The owner chooses that by deleting `commits`. |

The owner's commands write while the shop runs, and one process could lower the watermark that another had raised. So a lock on the folder covers each commit and its watermark.

A backup is old without being damaged. It is known by its anchor, which each opening replaces. We first meant to know it by the wallet's new address. But that shows only at the shop's start, and would have voided the keys that the owner had just made.
Numbers skip ahead by the clock, since a fixed step would repeat itself at a second restore from one backup.

A transfer's id follows from its idempotency key, so the wallet's memory is a second guard. A restored wallet has no such memory. Its pending transfers end as `unknown`, since `failed` would invite a repeat.
**Not built:** a request under a tag that follows from the key, before each transfer. That would survive the loss of both, for one more request and its fee.

A write lock that another program holds is waited for without limit. Reads wait too, since they share the writers' transaction.

## A refund with no amount

`{"amount": null}` refunded a whole order. Refusing `null` alone would have left `{}`, which JavaScript writes for `undefined`, an empty body, and an amount in the query. So all of an order must now be asked for by name.

## Wage files

The reader looked only at the cells that it needed. It now refuses what the rest of a file contradicts: another currency, a second column of addresses, a row that is struck out.
A commented row could have been skipped. But `#7` may be an employee's number, and a wage that is skipped in silence is a wrong answer too. A file that strikes a row out in a word that we do not list is still paid.

Of 73 variants of one file, as people and spreadsheets save it, 55 gave the same plan, 18 were refused with a reason, and none was misread. One of the 18 is `1.2505E+03`, which stays refused because spreadsheets round that form.
