# Bug 53: two addresses switch off `/collect`, and the 33rd watch is dropped without a word

**Mended.**

**How it showed.** 4,096 collects of made-up requests held all of a gateway's places, and a member got error 301 for 30 s. Whoever had seen a request could take the 32 places to watch it, and its owner waited 10 s.

**The cause.** The gateway refused newcomers when it was full. A guardian said nothing when a watch found no place.

**The fix.** Since [the attack on the prices](../siege.md), the source with most waiting collects makes way. For the watch there is a new notice, "ask again", on which a client does so after 200 ms.
It is also sent when a flood pushes a watch out early, when a read or a deposit finds its queue full, and when the reserve does not answer. Those were all silent.

"Busy" would not do. It says that a request was not taken up, and a gateway takes it for overload. So a stranger who filled the watches of its own request could have throttled all of a gateway's members.

**The tests.** guardian: `a_session_is_told_when_its_watch_finds_no_place_or_is_pushed_out`; client: `a_watch_that_finds_no_place_is_soon_asked_again`. Both fail without the notice.
federation: `a_watch_is_kept_or_turned_away_however_many_others_watch`, `a_member_collects_past_a_stranger_who_waits_for_requests_that_do_not_exist`.
Both first cases were run again. The collect was served, and the owner of the watched request had its notes in 0.23 s.

**What it cost.** The protocol has a notice 7.
