"""Finds the test programs, and how cargo would run each.

Cargo runs them one after another. So it is given this file as their runner, which only notes what it was asked.
"""

import json
import os
import subprocess
import sys
from pathlib import Path

from stages import Stage


def find(cargo_test: list[str]) -> list[Stage]:
    """Each is named after its package and its target, as in `unzoned-sim scenarios`."""
    runner = f"target.'cfg(all())'.runner={json.dumps([sys.executable, __file__])}"
    notes = subprocess.check_output([*cargo_test, "--quiet", "--config", runner], text=True)
    programs: dict[str, Stage] = {}
    for line in notes.splitlines():
        program, folder, env = json.loads(line)
        name = f"{env['CARGO_PKG_NAME']} {Path(program).name.rsplit('-', 1)[0]}"
        # A package's library and its binary may have one name. The library comes first.
        while name in programs:
            name += " main"
        programs[name] = Stage(name, [program], folder, env)
    return list(programs.values())


if __name__ == "__main__":
    print(json.dumps([sys.argv[1], os.getcwd(), dict(os.environ)]))
