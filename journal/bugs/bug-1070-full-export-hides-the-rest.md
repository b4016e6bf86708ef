# Bug 1070: a full export did not tell that more waited

**Mended.** Found by a separate test of the keeper's tools.

**How it showed.** Of 1,100 cash-outs, `export` paid 999 and said nothing of the rest, nor did `unmatched`. That listed 1,000 of 1,100 open payouts with no word of the others.

**The cause.** Both limits were silent. The order of payees was fixed, so the same ones could be left out each day.

**The fix.** Each command says what it has left out. If one file cannot take all, those come first whose last payout is longest ago.

**The test.** reserve-server: `a_full_export_tells_how_many_wait_and_does_not_leave_out_the_same_ones_each_time`.
