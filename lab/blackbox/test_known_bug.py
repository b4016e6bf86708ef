"""The mark for an open bug lets only that bug's failure pass."""

import os
import tempfile
import unittest
from unittest.mock import patch

from known_bug import fails


class Mark(unittest.TestCase):
    def test_only_the_named_failure_passes_and_is_listed(self) -> None:
        notes = self.enterContext(tempfile.NamedTemporaryFile("r"))
        self.enterContext(patch.dict(os.environ, HARBORMINT_KNOWN_BUGS_FILE=notes.name))
        with self.assertRaisesRegex(AssertionError, "no longer shows"), fails(0, "", "a"):
            pass
        with self.assertRaisesRegex(AssertionError, "but: taken"), fails(0, "twice", "b"):
            self.fail("taken")
        with fails(0, "twice", "c"):
            self.fail("paid twice")
        self.assertEqual(notes.read(), "bug 0 failed as expected: c\n")
