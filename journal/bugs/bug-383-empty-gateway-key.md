# Bug 383: an empty key file blocks a gateway for good

**Found by.** A separate review, and then a separate test.

**How it showed.** After a first start on a full disk, each start said "it must hold 64 hex digits".

**Cause.** The file was created in place.

**Fix.** It is written beside its name and then renamed. An empty one is replaced.

**Test.** `a_key_is_made_once_and_in_private_and_a_bad_file_is_named_and_kept`.
