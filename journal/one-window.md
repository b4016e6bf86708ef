# One window rule for lanes, and credits for gateways

**This is a design. None of it is built or measured.** It comes from reading the code, the [rival rule](one-rule-for-the-limit.md) and the tests that a new rule must pass.

## The problem

A guardian tells a gateway only yes or no, and the gateway guesses a limit from that. Five rules decide who is turned away: the gateway's throttle,
two windows of bytes in ordering, and the guardian's doors for `cores` and `ordering`. The throttle's floor follows the rate down when the mint
becomes slower ([584](bugs/bug-584-limit-starves-a-cold-mint.md)). Balance and pacer exist only in the rival's patch.

## The rule

A *window* bounds the requests under way in one stage. The *path* is the least time that a request has taken there, and the *delay* is the age of the oldest, less the path.

| delay | the window |
|---|---|
| over the slack | is at most twice what the stage does in the path and half the slack, and falls towards that |
| under half the slack | is at least that, doubles each second, and is lifted at eight times that. It starts lifted |
| between | holds |

It follows the rate down only while something is late. If a batch that began 2 s into such a time is late too, the path has grown: the stage takes its time as the path, and lifts the window.

A lane's author runs it up to the t-th attestation, with a slack of 500 ms, and counts the wait for its own cores as delay. The leader cannot move that.
It runs it once more up to the ledger, with 800 ms, since a block needs one quorum that holds every lane ([full links](full-links.md)). A gateway runs it for its own workers and links.

**Credits.** A gateway asks for them once in each session. While its lane has a window, the author says every 20 ms how far the session's count of submits may go:
those that it has seen, and an equal part of the room. A lower mark, at half the window, is for later tries. The gateway hands requests to lanes with credit,
and turns a call away unless f+1 lanes have some. The f largest credits count as the next, so f cheats can neither shut nor flood it.

**Pauses** ([581](bugs/bug-581-overload-outlasts-its-burst.md)). The hint grows only while over a third of all calls are refused. A wallet's pause doubles from 2 s, where it now jumps to 20.
That is four or five tries in 30 s in place of three or four, so gateways refuse about a third more calls in a long burst.

## Options that we expect to fail

Each is reasoned, and none was run.

| option | why |
|---|---|
| A fixed target of 600 ms, with no path | A mint whose idle latency is above it is always late, and its window falls to nothing. That is 584 again. |
| The path is the least time of the last few seconds | A standing queue becomes part of it, and the target climbs. |
| No state: the window is the rate times the target | Credits spend a round trip on their way. If that is longer than the slack, each round grants less than the last. |
| The age of attestations alone | On uneven links each lane reaches its own quickest quorum in time. `so_do_full_links_of_uneven_speeds` should show it. |
| Gateways always hint 2 s | At three times the limit, they would refuse about twenty calls for each that they serve. |

## To build it

1. A crate without I/O for the window, the lane's two stages and the credits, with a queueing model for its tests. The throttle's tests move there, with their limits.
2. Ordering says how many of its own batches have t attestations, from the reports' tips. `replica/flow.rs` keeps only the links' meter, which timeouts need.
3. The guardian's `Backpressure` asks the window. A new query and a new notice carry the credits. The query needs a frame of its own, since released guardians would drop the whole frame.
4. The gateway narrows its choice of lane by credit. `handing_on.rs` also requires a limit when three guardians are busy or behind full links, which the gateway's own window gives.

It wants the author to name each batch's verifiers first, and a stand-in at most 300 ms after the second attestation. In a queueing model, credits without that were mostly worse than the throttle.
The likeliest failure is the first second of an overload on links where votes wait behind batches: the present windows act at 60 ms of queue, and this one at 500.
