# Bug 333: a guardian panicked at a job with no order

**Found by** a run of the tests on real processes. It was [mended](../pooled-jobs.md#a-crash-that-the-simulator-cannot-see) before `c2d3a44`, with no test.

**Cause.** The queue saw that an order waited. Its caller then left, on another thread, and a second look dropped it.

**Test.** `no_job_starts_if_its_only_caller_leaves_while_it_is_being_chosen` has a waker play the other thread. With the mend taken out, it panics at `job.orders[0]`.
