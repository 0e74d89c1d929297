"""Fails if a crate or an npm package that we depend on would oblige a game to more than naming it."""

import json
import re
import subprocess
import sys
from collections.abc import Iterator
from pathlib import Path

ALLOWED = {"0BSD", "Apache-2.0", "BSD-2-Clause", "BSD-3-Clause", "BSL-1.0", "ISC", "MIT", "Unicode-3.0", "Zlib"}
# Of the list of root certificates. It asks only that its text go with the data.
ALLOWED |= {"CDLA-Permissive-2.0"}


def is_allowed(expression: str) -> bool:
    """Takes an SPDX expression. Old crates write `/` for OR."""
    inner = re.search(r"\(([^()]*)\)", expression)
    if inner:
        return is_allowed(expression.replace(inner[0], "MIT" if is_allowed(inner[1]) else "none"))
    choices = re.split(" OR |/", expression)
    return any(all(term.strip() in ALLOWED for term in choice.split(" AND ")) for choice in choices)


def dependencies() -> Iterator[tuple[str, str | None]]:
    metadata = json.loads(subprocess.check_output(["cargo", "metadata", "--locked", "--format-version", "1"]))
    for crate in metadata["packages"]:
        yield f"the crate {crate['name']} {crate['version']}", crate["license"]
    for lock in subprocess.check_output(["git", "ls-files", "*package-lock.json"], text=True).splitlines():
        for path, package in json.loads(Path(lock).read_text())["packages"].items():
            if not package.get("link"):
                yield f"{path} in {lock}", package.get("license")


def main() -> int:
    found = list(dependencies())
    refused = [(name, licence) for name, licence in found if not is_allowed(licence or "")]
    for name, licence in refused:
        print(f"error: {name} has the licence {licence}. Do without it, or weigh adding that to {__file__}")
    print(f"{len(found) - len(refused)} of {len(found)} packages have a licence that is allowed.")
    return 1 if refused else 0


if __name__ == "__main__":
    sys.exit(main())
