# Bug 1035: the reserve showed a balance that it then lost

**Mended.** Found by a separate review, and shown on real programs by a separate test.

**How it showed.** With the guardians down, a payee saw a transfer in a signed balance. The disk was lost, and after a whole restore the money was not there.

**The cause.** A balance waited only until the folder had been confirmed since the start.

**The fix.** The book notes the last line that changed each account, in 65,536 slots that accounts share. A balance or a list of transfers waits until that line is pinned. Waiting for the whole journal would have slowed every balance of a busy reserve, and let one unconfirmed transfer lock all accounts of a closed mint.

**What it costs.** Half a MiB of memory. A balance that has just changed waits for up to one round of ordering, and gets `unpinned` while the mint is closed. Others are answered at once. The public journal and a mint's own balance still never wait, since an audit must read any folder.

**The tests.** harbormint: `reserve_confirmed::a_balance_waits_until_all_that_has_changed_it_is_pinned_and_others_do_not`.
