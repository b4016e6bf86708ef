# Bug 1655: a `send` or `lock` that is killed and run again without `--key` pays twice

**Open.** It had been called a limit of the design. [A separate review](../review-of-the-tilt-and-the-limits.md) found that it is none.

**The cause.** The wallet does not record whether it has shown a token. Both tokens are in its history, and an open one can be taken back.

**What could mend it.** Recording that, and refusing an equal payment while one has not been shown. After the token is shown, a repeat is a second payment.

**The test,** which is expected to fail. wallet: `a_payment_whose_token_could_not_be_shown_is_not_made_again_by_a_repeat`.
