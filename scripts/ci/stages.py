"""Runs commands side by side, keeps each one's output together, and times them."""

import os
import subprocess
import sys
import threading
import time
from collections.abc import Iterable, Mapping
from concurrent.futures import ThreadPoolExecutor
from dataclasses import dataclass
from pathlib import Path


@dataclass(frozen=True)
class Stage:
    name: str
    command: list[str]
    folder: str | None = None
    env: Mapping[str, str] | None = None


@dataclass(frozen=True)
class Result:
    name: str
    passed: bool
    began_s: float
    took_s: float
    log: Path


class Runner:
    def __init__(self, logs: Path) -> None:
        logs.mkdir(parents=True, exist_ok=True)
        for old in logs.glob("*.log"):
            old.unlink()
        self._logs = logs
        self._started = time.monotonic()
        self._results: list[Result] = []
        self._printing = threading.Lock()
        self._stopped = False

    def run(self, stage: Stage) -> bool:
        """Whether it passed. Its output is printed when it ends, and can be followed in its log."""
        if self._stopped:
            return False
        log = self._logs / f"{stage.name.replace(' ', '.')}.log"
        began = time.monotonic()
        self._print(f"== {stage.name} has begun\n")
        # Not a pipe, which a server that the stage has left behind would keep open.
        with log.open("wb") as output:
            try:
                code = subprocess.call(
                    stage.command, cwd=stage.folder, env=stage.env, stdin=subprocess.DEVNULL, stdout=output, stderr=output
                )
            except OSError as error:
                output.write(f"error: cannot start it: {error}\n".encode())
                code = 127
        result = Result(stage.name, code == 0, began - self._started, time.monotonic() - began, log)
        self._results.append(result)
        verdict = "passed" if result.passed else f"FAILED with status {code}"
        self._print(f"== {stage.name} {verdict} in {clock(result.took_s)}\n{log.read_text(errors='replace')}\n")
        return result.passed

    def run_all(self, stages: Iterable[Stage], at_once: int = 1) -> None:
        """In this order. One that fails does not stop the others."""
        with ThreadPoolExecutor(at_once) as pool:
            try:
                list(pool.map(self.run, stages))
            except KeyboardInterrupt:
                self.stop()
                raise

    def stop(self) -> None:
        """Begins no more stages."""
        self._stopped = True

    def conclude(self) -> bool:
        """Prints each stage's time, and says whether all have passed."""
        width = max(len(result.name) for result in self._results)
        lines = [f"{'stage':{width}}  began   took"]
        for it in sorted(self._results, key=lambda result: result.began_s):
            lines.append(f"{it.name:{width}} {clock(it.began_s):>6} {clock(it.took_s):>6}{'' if it.passed else '  FAILED'}")
        failed = [result for result in self._results if not result.passed]
        lines.append(f"\n{len(self._results)} stages took {clock(time.monotonic() - self._started)} on {cores()} cores.")
        lines += [f"{result.name} FAILED: see {result.log}" for result in failed] or ["All of them passed."]
        self._print("\n".join(lines) + "\n")
        return not failed

    def _print(self, text: str) -> None:
        with self._printing:
            sys.stdout.write(text)
            sys.stdout.flush()


def clock(seconds: float) -> str:
    return "{}:{:02}".format(*divmod(round(seconds), 60))


def cores() -> int:
    return len(os.sched_getaffinity(0)) if sys.platform == "linux" else os.cpu_count() or 1
