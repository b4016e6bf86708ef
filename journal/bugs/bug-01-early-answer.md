# Bug 1: the HTTP/2 client dropped an answer that came early

**Mended.**

## How it showed

`every_call_works_in_both_versions_of_http` failed in two full runs of two, with "inactive stream".

## The cause

A call sent its head and its body in two steps. A gateway that answered from the head alone closed the stream in between.
Sending the body then failed, and that error was returned in place of the answer that had arrived.

## The fix

A call with no body ends with its head. If a body cannot be sent, the call still waits for its response, which shows any real failure.

## The test

`an_answer_that_overtakes_its_call_is_not_lost` in `gateway/tests/http.rs` calls from threads of the lowest priority, so that the gateway
gets in between. It fails without the fix. The first test then passed 200 runs in a row, and 200 more on one core.

## What it cost

Nothing.
