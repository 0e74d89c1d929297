import unittest
from itertools import repeat
from unittest.mock import patch

import lockstep


class Reading(unittest.TestCase):
    def read(self, answers):
        with patch("lockstep.Board"), patch("lockstep.get", side_effect=answers):
            return lockstep.Lockstep(["first", "second"], 1, 0, "plan").read("first", "start/all")

    def test_a_machine_waits_for_the_first_to_leave_an_earlier_series(self):
        self.assertEqual(self.read([(409, b""), OSError(), (404, b""), (200, b"note")]), b"note")

    def test_a_machine_gives_up_if_the_first_keeps_to_another_plan(self):
        with patch("lockstep.LINGERS_FOR_S", 0.1), self.assertRaisesRegex(lockstep.OutOfStep, "other runs"):
            self.read(repeat((409, b"")))
