# Bug 17: four planted bugs passed every test

**Mended.**

## How it showed

A forged batch judged valid, an unsigned `Paid` believed, a refusal signed for a watch, and a stored key read as absent: each passed all tests and 200 simulator seeds.

## The cause

Each needs a coincidence or an attack that no whole federation in the tests met, and their crates had no test of their own for it.

## The fix

Each has one now, and `cargo xtask mutants` plants more by machine. See [mutants](../mutants.md).

## The test

With the four planted again, these four fail: `a_batch_gets_the_same_verdict_after_any_other`, `a_payout_counts_as_made_only_on_the_word_of_the_reserve`,
`a_watch_under_a_used_tag_draws_no_refusal_of_an_open_request` and `a_false_hint_hides_no_key_and_invents_none`.

## What it cost

Nothing.
