"""A runner that took a failure for a pass, or a check that allowed anything, would hide every other fault."""

import contextlib
import io
import tempfile
import unittest
from pathlib import Path

from licences import is_allowed
from links import broken_links, unlisted_bugs
from stages import Runner, Stage


class Checks(unittest.TestCase):
    def test_a_licence_is_allowed_only_if_one_choice_is_wholly_permissive(self):
        for allowed in ["MIT", "GPL-2.0-only OR MIT", "Apache-2.0 / MIT", "(MIT OR GPL-3.0) AND Unicode-3.0"]:
            self.assertTrue(is_allowed(allowed), allowed)
        for refused in ["", "GPL-3.0", "MIT AND GPL-3.0", "(MIT OR ISC) AND MPL-2.0", "(GPL-3.0 OR MPL-2.0) AND MIT"]:
            self.assertFalse(is_allowed(refused), refused)

    def test_a_stage_that_fails_stops_no_other_and_fails_the_run(self):
        with tempfile.TemporaryDirectory() as logs, contextlib.redirect_stdout(io.StringIO()) as printed:
            runner = Runner(Path(logs))
            runner.run_all([Stage("first", ["false"]), Stage("gone", [f"{logs}/gone"]), Stage("last", ["echo", "its output"])])
            self.assertFalse(runner.conclude())
        self.assertIn("first FAILED: see", printed.getvalue())
        self.assertIn("gone FAILED: see", printed.getvalue())
        self.assertIn("its output", printed.getvalue())

    def test_a_link_is_broken_if_its_file_or_its_heading_is_missing(self):
        with tempfile.TemporaryDirectory() as folder:
            page = Path(folder, "page.md")
            page.write_text("\ufeff# A `cell`, lost\r\n[a](#a-cell-lost) [b](page.md#found) [c](gone.md) [d](https://x.y) `f[0](x)`")
            self.assertEqual(list(broken_links(page)), ["page.md#found", "gone.md"])

    def test_an_open_bug_needs_a_link_from_the_limits_and_a_fixed_one_does_not(self):
        bugs = "# Bugs\n## Open\n| [a](bugs/a.md#left) | x |\n| [b](bugs/b.md) | x |\n## Fixed\n| [c](bugs/c.md) | x |\n"
        self.assertEqual(unlisted_bugs(bugs, "[it](../journal/bugs/a.md)"), ["bugs/b.md"])
