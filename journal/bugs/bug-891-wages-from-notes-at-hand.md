# Bug 891: `pay_many` makes bearer tokens of notes that an image has too (open in part)

**How it shows.** A disk image of the wallet holds the same notes. `pay_many` put notes that the image had spent in a token, and called that paid. Only the Rust library is affected: a payroll's file has no bearers.

**What is mended.** It first asks the mint whether the notes are spent, as a single payment does when it cannot reissue them. It writes those off and fails, and a repeat pays from the others.

**What is left.** The image can spend the notes, or put them in a token of its own, until the bearer reissues them.
To reissue for each payment would make them wait for each other. The plan of change should buy all bearers' notes anew, quote that fee, and hand out just those. That has not been built.

**The way round.** Pay bearers with `pay_once`, which reissues.

**The tests.** wallet: `no_wage_is_a_token_that_an_image_has_spent`, and `an_image_puts_no_note_of_an_unclaimed_wage_in_another`, which is expected to fail.
