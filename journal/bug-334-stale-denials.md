# Bug 334: a gateway denied a deposit that the reserve had made

**Found by** a separate test of the core, from a lead.

**How it showed.** A client asked `/attest-deposit` about a transfer, made the transfer, and asked again. With four guardians 100 ms from the gateway, the second call got 115 too, in ten tries of ten.
A client that takes 1xx as final would give up a deposit that was made.

**Cause.** A guardian's "no such deposit" names only the transfer. The first poll ended at f+1 of them, and the second counted the late ones. A caller that joined an open poll also inherited its denials.

**Fix.** A poll counts the denials that each guardian still owes, and skips that many for new callers. Those who come while a question is out get a round of their own.
A nonce in the question would need no counting, but guardians of `c2d3a44` would not understand it.

**What it costs.** A true 115 may take one more round trip. Reissues do not use polls.

**What is left.** A poll is forgotten 3 s after its answer. If f+1 denials are later than that, and meet a new poll for the same transfer, they still count.

**Tests.** `late_denials_of_an_earlier_question_do_not_deny_a_deposit` and `nor_do_the_denials_of_a_question_that_is_still_open`, in the client's `quorum` suite.
`denials_that_outlive_their_poll_do_not_deny_a_deposit` shows what is left, and is expected to fail.
