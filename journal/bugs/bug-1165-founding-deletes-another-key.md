# Bug 1165: `setup run` deletes another key than its own

A separate test of the operator's tools found it on `8c260d9b`. A founder was killed at the last step, and its operator ran `setup run --service --finished` from the reserve's folder. The founding ended well, and deleted the reserve's only `identity.key`.

**Cause.** The last step removes the founder's identity, which the key file has by then. On this path it had never read the file that it removed.

**Fix.** It removes the file only if that holds the key which is in the key file.

**Test.** `a_founder_that_died_after_all_had_signed_finishes_alone_and_tells_the_fingerprint`.
