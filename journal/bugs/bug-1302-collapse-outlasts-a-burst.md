# Bug 1302: gateways stay collapsed after a burst or a power cut

**Partly mended.** The benchmark `overload.toml` first showed it. Separate tests of `8c260d9b` repeated it at full size, and found its cause on one machine. No answer was wrong.

**How it shows.** Seven guardians and four gateways had 8 cores each. Each workload ran once.

| workload | what happened |
|---|---|
| [`long_overload.toml`](../../workloads/long_overload.toml), at nine tenths of its rates | A gateway accepted 3,400 a second before the burst, and 500 to 1,300 from 20 to 65 s after it. A guardian was 60% idle. |
| [`power_cut_at_peak.toml`](../../workloads/power_cut_at_peak.toml) | After the cuts the mint served 5,500 of 12,000 a second, until the load ended. |
| [`outage.toml`](../../workloads/outage.toml) | It recovered, after 27 s. |

**The cause** is a queue that the throttle cannot see, and that retries keep full.

1. A gateway that is behind does not refuse. It reads more slowly, as in [bug 1300](bug-1300-crowd-stops-a-gateway.md), and calls wait in the sockets.
2. A wallet backs off only after "try later". After 2 s of silence it asks the next gateway as well, and probes two. With four gateways, one request becomes four `/submit` and up to six `/ready`.
3. A call that its member has given up is still sent and paid for. After 20 of those in one read, `h2` closes the connection, and up to 1,024 sound calls break with it.

**What was tried,** with four gateways of a fifth of a core. Allowing any number of cancelled calls did not end the collapse, nor did holding back those that were given up. One gateway alone, at a quarter of the rate, recovered within 60 s.

**The fix in the wallets.** Both keep one call under way, and thin out their repeats. [One request, one call](../one-request-one-call.md) has the rules and their cost. `a_wallet_does_not_multiply_its_calls_to_gateways_that_are_behind` shows it, and so does its twin in the web wallet's `http.test.ts`.

**The fix in the gateway.** Calls wait at [the door](../one-door.md), which also counts the time for which a connection's socket has not been empty, and get "try later" after 200 ms. A connection may have as many cancelled calls as open ones.
In [the runs](../runs/real-wallets.md) the rate no longer fell after a burst or a power cut. But `long_overload.toml` still fails, on its waits, and `overload.toml` was not run.

**Starved gateways still recover slowly.** Four of a fifth of a core each, with shared connections, got 1,800 a second after a burst of 7,000. In one run on a busy machine the backlog was gone after 90 s.
In another, of `069d911b`, they fell to 262 a second, and served 909 from 70 to 90 s after the burst, with 45,000 members waiting. Their time goes into refusing calls that have queued in the connections.

**The tests.** transport: `calls_that_were_given_up_do_not_break_the_others_on_their_connection`, which failed before, and `most_but_not_all_who_have_waited_too_long_elsewhere_are_turned_away`. Only the workloads show the whole collapse.
