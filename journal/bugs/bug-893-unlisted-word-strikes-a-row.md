# Bug 893: a payroll paid a row that an unlisted word struck out

**How it showed.** A row whose `status` cell said `storniert` was paid. One that said `cancelled` was refused.

**The cause.** The program skipped every column that it did not read, and compared its cells only with lists of words and marks.

**The fix** turns that round. A clerk who has written something beside a wage expects it to be heeded, or to be asked. So a row is paid only if the program understands all its cells.
Any other column stops the payroll until `--ignore-column` names it. The message shows its rarest entry, and the options to add.

| option | outcome |
|---|---|
| A longer list | Leaves the kind. |
| Refuse only a cell that differs from the rest of its column | Pays a file of one row, or one whose rows are all cancelled. Refuses a column of departments all the same. |
| Let numbers pass | `active` has a 0, and `paid already` has an amount. Only a column that is headed as the rows' numbers passes. |
| Skip the row | A wage would be left out unseen. |

**What it costs.** A file with further columns needs its options once. A wrong guess about a heading now refuses a file, where it used to pay one.

**What no program can tell.** A name or a memo is free text, so `storniert` there reads the same as `Mai`. A row that begins with any mark in such a cell is refused. The old words are still refused there and in ignored columns, since to drop them would only pay more rows. Colours and lines that a spreadsheet draws are not in a CSV file at all.

**The test.** harbormint: `a_row_is_not_paid_whatever_word_in_another_cell_strikes_it_out`.
