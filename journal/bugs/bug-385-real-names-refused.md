# Bug 385: names like "St. Mary’s" are refused

**Found by.** A separate test of the operators' tools.

**How it showed.** `setup code` refused a curly apostrophe, and Hindi.

**Cause.** Only letters, digits and a few ASCII marks passed.

**Fix.** Whatever is printable beyond ASCII passes. Two names that differ only in marks count as one.

**Test.** `real_names_are_taken_and_those_that_steer_a_terminal_or_borrow_another_are_not`.
