"""Marks a test as expected to fail, because it shows a bug that is still open.

`lab/known-bug` says how such tests are counted.
"""

import functools
import os


def fails(bug, symptom):
    """For a deterministic test that must fail, with `symptom` in its message."""

    def judge(message):
        assert message is not None, f"bug {bug} no longer shows: remove this test's mark"
        assert symptom in message, f"bug {bug} should say {symptom!r}, but: {message}"

    return _mark(bug, judge)


def may_fail(bug):
    """For a test whose failure depends on chance or on real time. It never fails."""
    return _mark(bug, lambda _: None)


def _mark(bug, judge):
    def decorate(test):
        @functools.wraps(test)
        def marked(*arguments):
            message = None
            try:
                test(*arguments)
            except Exception as error:
                message = str(error)
            judge(message)
            outcome = "passed by chance" if message is None else "failed as expected"
            if path := os.environ.get("HARBORMINT_KNOWN_BUGS_FILE"):
                with open(path, "a") as file:
                    file.write(f"bug {bug} {outcome}: {test.__name__}\n")

        return marked

    return decorate
