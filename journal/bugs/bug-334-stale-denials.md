# Bug 334: a gateway denied a deposit that the reserve had made

**Found by** a separate test of the core, from a lead.

**How it showed.** A client asked `/attest-deposit` about a transfer, made the transfer, and asked again. With four guardians 100 ms from the gateway, the second call got 115 too, in ten tries of ten.
A client that takes 1xx as final would give up a deposit that was made.

**Cause.** A guardian's "no such deposit" names only the transfer. The first poll ended at f+1 of them, and the second counted the late ones. A caller that joined an open poll also inherited its denials.

**Fix.** The client counts the answers that each guardian owes about each transfer, for as long as its session lasts, and skips that many denials for new callers. Those who come while a question is out get a round of their own.
A nonce in the question would need no counting, but guardians of `c2d3a44` would not understand it.

**A first fix was wrong twice,** as a second test of the core showed. It kept the count in the poll, which is forgotten 3 s after its answer, so later denials still counted.
And only denials lowered it, so after twenty answers of "paused" a true 115 took 200 s.

**What it costs.** A true 115 may take one more round trip, or the next renewal, 10 s later, if it crosses another kind of answer. Reissues do not use polls.

**Tests.** In the client's `quorum` suite: `late_denials_of_an_earlier_question_do_not_deny_a_deposit`, `nor_do_the_denials_of_a_question_that_is_still_open`, `denials_that_outlive_their_poll_do_not_deny_a_deposit` and `a_denial_comes_at_once_after_a_pause`.
