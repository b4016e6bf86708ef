"""The mark for a test that is expected to fail."""

import unittest

from known_bug import fails


class Marks(unittest.TestCase):
    def test_a_marked_test_that_passes_fails(self):
        self.assertRaisesRegex(AssertionError, "no longer shows", fails(0, "")(lambda: None))

    def test_a_marked_test_that_fails_in_another_way_fails(self):
        self.assertRaisesRegex(AssertionError, "by zero", fails(0, "paid twice")(lambda: 1 / 0))
