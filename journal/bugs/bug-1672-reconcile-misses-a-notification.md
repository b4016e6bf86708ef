# Bug 1672: `reconcile` can misjudge the closing day until the next day's statement

**Open.** A separate test of the clients found it.

**How it shows.** A statement has a credit of 50.00. A notification of the same day then brings another 50.00, which is credited. `reconcile` of that statement says that the bank is 50.00 short. So it does for a notification with no booking date. The next statement ends it.

**The cause.** A notification of the closing day counts as later only if no entry of that day's statements could be the same one: see [bug 1065](bug-1065-reconcile-goes-by-days.md). That goes by the amount alone, which errs towards an alarm.

**What could mend it.** The import has already told the two transfers apart, by their members or ids. `at_bank` could use that verdict. It was not tried, since a mistake there would hide a true shortfall.

**A second case** is the rest of [bug 1666](bug-1666-reconcile-trusts-an-earlier-download.md). A day's statement is downloaded twice, the day nets to zero, and the second download has new entries at both ends. The first then counts as the later, which can hide a shortfall. To tell, a closing balance would have to keep all its statement's references.

**The tests.** federation: `a_notification_of_the_closing_day_counts_beside_an_equal_entry` and `a_second_download_with_new_entries_at_both_ends_is_the_later` are expected to fail.
