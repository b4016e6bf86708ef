# Bug 891: `pay_many` made bearer tokens of notes that an image had too

**How it showed.** A disk image of the wallet holds the same notes. `pay_many` put notes that the image had spent in a token, and called that paid. Only the Rust library was affected: a payroll's file has no bearers.

**The first fix** asked the mint whether the notes were spent. The image could still spend them afterwards, or put them in a token of its own.

**The fix.** We had planned to buy all bearers' notes in the last round of change. That became needless with [892](bug-892-restore-forgets-keys.md): a keyed token is now the outputs of the request under its key's tag, so its notes are always new.

**The tests.** wallet: `no_wage_is_a_token_that_an_image_has_spent`, and `an_image_puts_no_note_of_an_unclaimed_wage_in_another`.
The second gave both wallets the same key. That is now one wage, for which both rightly show one token, so each wallet has its own key.
