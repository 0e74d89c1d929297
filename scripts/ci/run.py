"""Usage: run.py quick | all [MAKE_TARGET...]. This is `make quick` and `make test`: what runs beside what.

Tests on real processes have leases and timeouts, so they are never starved. Nothing is compiled in bulk while they
run, the programs that start many clusters take turns, and what needs no clock gets only the cores that are idle.
"""

import os
import shutil
import sys
import tempfile
from concurrent.futures import ThreadPoolExecutor
from dataclasses import replace
from pathlib import Path

import programs
from stages import Runner, Stage, cores

# Packages whose tests never wait for a real clock, so that starving them does no harm. The longest come first.
CLOCKLESS = [
    "unzoned-sim",
    "unzoned-model",
    "unzoned-api",
    "unzoned-cell",
    "unzoned-replica",
    "unzoned-wire",
    "unzoned-check",
    "unzoned-gateway",
    "unzoned-host",
    "unzoned-backup",
    "unzoned-base",
    "unzoned-protocol",
    "unzoned-recording",
]

# Each of these starts a cluster for every core, and so has the machine to itself.
CROWDS = ["unzoned-e2e cluster", "unzoned-chaos faults", "unzoned-node process", "tidefall-load cluster"]

# Their tests take turns, so each needs many minutes and about one core. They begin first, beside all the others.
SERIAL = ["unzoned-store failures"]

# What the clusters of a crowd need of the disk, for each core. Most is etcd's.
CLUSTER_BYTES = 180_000_000

TARGET = Path(os.environ.get("CARGO_TARGET_DIR", "target")).resolve()
WORKSPACE = ["--workspace", "--locked"]
WHEN_IDLE = ["chrt", "--idle", "0"] if shutil.which("chrt") else ["nice", "-n", "19"]


def package(program: Stage) -> str:
    return program.name.split()[0]


def lint_rust(runner: Runner) -> None:
    # Cargo locks a target folder, so with one of their own these need not wait for the build.
    env = {**os.environ, "CARGO_TARGET_DIR": str(TARGET / "lints"), "CARGO_INCREMENTAL": "0", "RUSTDOCFLAGS": "-D warnings"}
    documented = ["-p", "unzoned", "-p", "unzoned-api", "-p", "unzoned-client"]
    runner.run(Stage("clippy", ["cargo", "clippy", *WORKSPACE, "--all-targets", "--", "-D", "warnings"], env=env))
    runner.run(Stage("rustdoc", ["cargo", "doc", "--no-deps", "--locked", *documented], env=env))


def check_the_rest(runner: Runner) -> None:
    runner.run(Stage("rustfmt", ["cargo", "fmt", "--all", "--check"]))
    # Here and once, since two stages must not install tools at the same time.
    runner.run(Stage("tools", ["scripts/tools.sh", "--node", "--deploy", "--scripts", "true"]))
    runner.run(Stage("scripts", ["make", "--no-print-directory", "lint-scripts"]))
    runner.run(Stage("licences", [sys.executable, "scripts/ci/licences.py"]))
    runner.run(Stage("links", [sys.executable, "scripts/ci/links.py"]))


def run_tests(runner: Runner, found: list[Stage], suites: list[Stage], beside: ThreadPoolExecutor, after: list[Stage]) -> None:
    clockless = [it for name in CLOCKLESS for it in found if package(it) == name]
    crowds = [it for it in found if it.name in CROWDS]
    serial = [it for it in found if it.name in SERIAL]
    others = [it for it in found if it not in clockless + crowds + serial]
    idle = [replace(it, command=WHEN_IDLE + it.command) for it in clockless + after]
    background = beside.submit(runner.run_all, idle, 1 + cores() // 8)
    runner.run_all(serial + suites + others, len(serial) + max(1, cores() // 8))
    runner.run_all(crowds)
    background.result()


def quick(runner: Runner, beside: ThreadPoolExecutor) -> None:
    cargo_test = ["cargo", "test", *WORKSPACE, "--lib", "--bins", "--test", "scenarios"]
    if runner.run(Stage("build", [*cargo_test, "--no-run"])):
        run_tests(runner, programs.find(cargo_test), [], beside, [])


def everything(runner: Runner, beside: ThreadPoolExecutor, targets: list[str]) -> None:
    def make(target: str) -> Stage:
        return Stage(target, ["make", "--no-print-directory", target])

    compiling = [
        beside.submit(lint_rust, runner),
        beside.submit(check_the_rest, runner),
        beside.submit(runner.run_all, [make("test-new-project")]),
    ]
    is_built = runner.run(Stage("build", ["cargo", "build", *WORKSPACE, "--bins", "--tests", "--examples"]))
    for job in compiling:
        job.result()
    if is_built:
        doctests = Stage("doctests", ["cargo", "test", *WORKSPACE, "--doc", "--no-fail-fast"])
        found = programs.find(["cargo", "test", *WORKSPACE, "--tests"])
        run_tests(runner, found, [make(target) for target in targets], beside, [doctests])
        runner.run(make("test-open-bugs"))  # It starts many clusters, and so has the machine to itself.


def main() -> int:
    runner = Runner(TARGET / "test-logs")
    with ThreadPoolExecutor() as beside:
        try:
            if sys.argv[1] == "quick":
                quick(runner, beside)
            else:
                everything(runner, beside, sys.argv[2:])
        except KeyboardInterrupt:
            runner.stop()
            return 130
    if runner.conclude():
        return 0
    free, needed = shutil.disk_usage(tempfile.gettempdir()).free, CLUSTER_BYTES * cores()
    print(f"{tempfile.gettempdir()} has {free / 1e9:.1f} GB free. With under {needed / 1e9:.1f}, the tests' nodes stop for lack of it.")
    return 1


if __name__ == "__main__":
    sys.exit(main())
