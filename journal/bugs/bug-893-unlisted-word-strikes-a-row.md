# Bug 893: a payroll pays a row that an unlisted word strikes out (open)

**How it shows.** A row whose `status` cell says `storniert` is paid. One that says `cancelled` is refused.

**The cause.** The payee's cell must hold an address and nothing else, so any word or mark there puts the row in doubt. Other cells are free text, and are only compared with lists of words and marks.

**Options.** None has been built. A longer list leaves the kind. To refuse every column that is not read would refuse most real files, and still miss a word beside a name.

**The way round.** Remove the row, or make its amount zero.

**The test** is expected to fail. harbormint: `a_row_is_not_paid_whatever_word_in_another_cell_strikes_it_out`.
