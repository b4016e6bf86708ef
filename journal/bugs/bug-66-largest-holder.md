# Bug 66: strangers at hundreds of addresses can have a busy HTTP client hung up on

**Mended.**

**How it showed.** A separate review of [bug 46](bug-46-http2-burst.md) had idle connections cut off a gateway's busiest ones. One of [bug 47](bug-47-payouts.md) had unfinished bodies cut off long deliveries of payouts.
Whoever was cut off lost all its calls, and got no error's number.

**The cause.** When a server's memory is full, the address that holds most makes way. Strangers who spread their holdings over enough addresses each hold less than an honest proxy does. And the only way to make way was to be hung up on.

**A first fix** excused what a connection with earnings had grown by, up to half of the room. That left out its calls, and connections without earnings. The first comer could also take the whole half.

**The fix.**

- An HTTP/2 call makes way alone, and its connection goes on. It gets error 301 or 624 if it has done nothing, and 302 or 640 if it may have.
- A connection that must go answers its calls in that way first.
- All that a connection with earnings holds is excused: its calls, answers, buffers and seat. Any connection's growth is excused too, in a quarter of the room of its own.
- If too much is claimed, the source that is excused most loses some. So k claimants each keep at least 1/2k of that part.

**The tests** are in transport. Each was seen to fail with its part taken out:

| test | fails if |
|---|---|
| `nor_one_that_has_no_earnings` | growth is excused only with earnings |
| `the_largest_holder_is_told_of_each_call_that_makes_way_and_keeps_its_connection` | a call takes its connection with it |
| `a_connection_that_loses_its_seat_has_its_calls_answered_first` | it is closed at once |
| `the_calls_of_one_that_does_useful_work_do_not_make_way_for_strangers` | calls are not excused |
| `a_source_that_is_excused_cannot_keep_newcomers_out` | excuses have no bound |
| `nor_can_it_keep_others_from_being_excused` | the first comer keeps its excuse |
| `wear_that_strangers_claim_takes_nothing_from_useful_work` | both kinds share one part |

In the probe's `crowds_at_the_reserve` and `crowds_at_the_gateways`, a proxy with no earnings lost no call to any flood from 250 addresses. It keeps only 8 calls under way, and the program from before did not hang up on it either, in the four floods that we tried on that.

A separate review followed each way in which a call is turned out. Only a call that reads, or whose handler has not seen the end of its body, is told that it did nothing, and the wallet takes only a signed refusal as the end of a transfer.

**What it cost.** A call takes a few more locks. A connection that is turned out with calls under way keeps its socket 2 ms longer. We did not measure the peak rate again.

**What is left** are limits of the design. A client without earnings sends nothing that a stranger could not, so it gets one address's part of a full server, and errors for the rest. Strangers who earn, or who wear out
hundreds of connections, share the excused parts with it. A call whose head was not yet read when its connection went cannot be answered, nor can a caller that does not read.
