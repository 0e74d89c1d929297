#!/usr/bin/env python3
"""Runs the cases of the bugs in bugs.txt, each of which is expected to show its bug. See README.md."""

import argparse
import os
import subprocess
import sys
import tempfile
import time
from concurrent.futures import ThreadPoolExecutor
from dataclasses import dataclass
from pathlib import Path

HERE = Path(__file__).resolve().parent
GAME = Path(os.environ.get("CARGO_TARGET_DIR", HERE.parents[1] / "target")).resolve() / "debug/open-bugs"
LIMIT_S = 200
CORES_FOR_EACH = 2

# When the case's first process ends, the kernel ends all the others, and frees their hosts and files.
APART = ["unshare", "--net", "--mount", "--pid", "--kill-child", "--mount-proc"]
IN_MEMORY = ["sh", "-c", 'mount -t tmpfs none "$TMPDIR" && cd "$TMPDIR" && exec "$@"', "sh"]


@dataclass(frozen=True)
class Bug:
    name: str
    is_certain: bool
    message: str


def listed() -> list[Bug]:
    rows = [line.split(maxsplit=2) for line in (HERE / "bugs.txt").read_text().splitlines() if line and line[0] != "#"]
    bugs = [Bug(name, {"certain": True, "timing": False}[kind], message) for name, kind, message in rows]
    if odd := {it.name for it in bugs} ^ {it.stem for it in HERE.glob("cases/*.py")}:
        sys.exit(f"error: these need both a line in bugs.txt and a script in cases/: {', '.join(sorted(odd))}")
    return bugs


def play(bug: Bug, is_control: bool) -> str:
    """All that its case prints."""
    case = [sys.executable, "-Bu", str(HERE / f"cases/{bug.name}.py"), *["--control"] * is_control]
    path = os.pathsep.join(filter(None, [str(HERE), os.environ.get("PYTHONPATH")]))
    env = {**os.environ, "OPEN_BUGS_GAME": str(GAME), "PYTHONPATH": path}
    command = [*APART, *IN_MEMORY, "timeout", "--foreground", "--verbose", str(LIMIT_S), *case]
    return subprocess.run(command, env=env, stdout=subprocess.PIPE, stderr=subprocess.STDOUT, errors="replace").stdout


def check(bug: Bug, is_control: bool) -> bool:
    began = time.monotonic()
    printed = play(bug, is_control)
    expected = "DOES NOT SHOW:" if is_control else f"SHOWS {bug.message}:"
    title = f"{bug.name} ({time.monotonic() - began:.0f} s)"
    if lines := [it for it in printed.splitlines() if it.startswith(expected)]:
        print(f"as expected: {title} {lines[0]}", flush=True)
        return True
    outcome = "FAILED" if bug.is_certain else "not this time, which passes since it depends on timing"
    print(f"{outcome}: {title} did not print `{expected}`. If the bug is fixed, delete its case. It printed:\n{printed}", flush=True)
    return not bug.is_certain


def main() -> int:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("names", nargs="*", help="only these bugs")
    parser.add_argument("--control", action="store_true", help="leave each trigger out, and expect no bug")
    parser.add_argument("--jobs", type=int, default=max(1, len(os.sched_getaffinity(0)) // CORES_FOR_EACH), help="cases at once")
    options, bugs = parser.parse_args(), listed()
    if unknown := set(options.names) - {it.name for it in bugs}:
        parser.error(f"not in bugs.txt: {', '.join(sorted(unknown))}")
    if subprocess.run([*APART, *IN_MEMORY, "true"]).returncode:
        print("The cases of open bugs are skipped: this machine does not let them make namespaces.")
        return 0
    chosen = [it for it in bugs if it.name in options.names or not options.names]
    with ThreadPoolExecutor(options.jobs) as pool:
        return not all(list(pool.map(lambda bug: check(bug, options.control), chosen)))


if __name__ == "__main__":
    with tempfile.TemporaryDirectory(prefix="open-bugs-") as mount_point:
        os.environ["TMPDIR"] = mount_point
        sys.exit(main())
