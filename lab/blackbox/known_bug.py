"""Marks a test as expected to fail, as `lab/known-bug` does in Rust."""

import os
from collections.abc import Iterator
from contextlib import contextmanager


@contextmanager
def fails(bug: int, symptom: str, name: str) -> Iterator[None]:
    """The block must fail an assertion, with `symptom` in its message. `name` is the test's."""
    try:
        yield
    except AssertionError as failure:
        if symptom not in str(failure):
            raise AssertionError(f"bug {bug} should say {symptom!r}, but: {failure}") from failure
    else:
        raise AssertionError(
            f"bug {bug} no longer shows: remove this test's mark, and the known issue"
        )
    if path := os.environ.get("HARBORMINT_KNOWN_BUGS_FILE"):
        with open(path, "a") as notes:
            notes.write(f"bug {bug} failed as expected: {name}\n")
