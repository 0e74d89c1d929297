#!/usr/bin/env python3
"""Seeds a large world of Tidefall on this machine, restarts it with nothing cached, and plays `peak`. See docs/reference/scale.md."""

import argparse
import contextlib
import json
import os
import re
import select
import shutil
import signal
import subprocess
import tempfile
import threading
import time
from collections.abc import Iterator
from pathlib import Path
from typing import Any

LINE = Path(__file__).with_name("line.py")


def run(*command: object) -> None:
    done = subprocess.run([*map(str, command)], stdout=subprocess.PIPE, stderr=subprocess.STDOUT, text=True)
    if done.returncode != 0:
        raise RuntimeError(f"`{command[1]}` failed: {done.stdout[-1000:]}")


class World:
    def __init__(self, options: argparse.Namespace, folder: Path) -> None:
        self.options, self.folder = options, folder

    def up(self) -> None:
        flags = [f"--nodes={self.options.nodes}", "--", f"--memory={self.options.memory}", *self.options.flags.split()]
        run(self.options.bin / "tidefall", "cluster", "up", f"--dir={self.folder}", "--timeout-s=900", *flags)

    def down(self) -> None:
        run(self.options.bin / "tidefall", "cluster", "down", f"--dir={self.folder}")

    def load(self, command: str, *flags: str) -> None:
        """As the only one of several machines, since such a run does not read the world first."""
        share = [f"--cluster={self.folder}", "--part=1/1", f"--summary={self.folder}/{time.time_ns()}.summary"]
        run(self.options.bin / "tidefall-load", command, *share, *flags)

    def nodes(self) -> list[Any]:
        return list(json.loads((self.folder / "cluster.json").read_text())["nodes"])

    def evict(self) -> None:
        """Takes the files of objects out of the kernel's cache."""
        for path in [*self.folder.rglob("*.heads"), *self.folder.rglob("*.bulks")]:
            with contextlib.suppress(FileNotFoundError), open(path, "rb") as file:
                os.posix_fadvise(file.fileno(), 0, 0, os.POSIX_FADV_DONTNEED)

    @contextlib.contextmanager
    def with_no_free_memory(self) -> Iterator[None]:
        """The kernel would otherwise cache the whole world in memory that the nodes were not given."""
        ended = threading.Event()

        def keep_evicting() -> None:
            while not ended.wait(2):
                self.evict()

        self.evict()
        threading.Thread(target=keep_evicting, daemon=True).start()
        yield
        ended.set()

    @contextlib.contextmanager
    def measure(self, what: str) -> Iterator[None]:
        """The memory and the reads are each node's, since it started."""
        began = time.monotonic()
        yield
        text = "".join(Path(f"/proc/{node['pid']}/{it}").read_text() for node in self.nodes() for it in ("status", "io"))
        peaks = "/".join(str(int(kib) >> 10) for kib in re.findall(r"VmHWM:\s*(\d+)", text))
        reads = "/".join(str(int(count) >> 20) for count in re.findall(r"read_bytes: (\d+)", text))
        print(f"{what}: {time.monotonic() - began:.1f} s; at most {peaks} MiB; read {reads} MiB", flush=True)


def seed(world: World) -> None:
    options = world.options
    world.up()
    with world.measure("seeding"):
        world.load("seed", f"--players={options.players}", f"--accounts={options.accounts}", *["--shrunk"] * options.shrunk)
    world.down()
    files = Path(world.nodes()[0]["data"]).rglob("objects/*")
    print(f"objects on the first node: {sum(path.stat().st_size for path in files) / 1e9:.1f} GB", flush=True)


def play(world: World) -> int:
    """Returns the run's name."""
    options = world.options
    world.down()
    with world.with_no_free_memory():
        with world.measure("start"):
            world.up()
        start_s = int(time.time() + 4 + options.players / 4000)
        with world.measure("peak"):
            times = [f"--start-at={start_s}", f"--warm-up={options.warm_up}", f"--seconds={options.seconds}"]
            world.load("run", "--scenario=peak", f"--seed={start_s}", *times)
    return start_s


def rebuild(world: World) -> None:
    """The last node loses its disk."""
    node = world.nodes()[-1]
    with open(os.pidfd_open(node["pid"])) as process:
        os.kill(node["pid"], signal.SIGKILL)
        select.select([process], [], [])
    shutil.rmtree(node["data"])
    world.evict()
    with world.measure("rebuild"):
        world.up()


def report(world: World, start_s: int) -> None:
    path = world.folder / f"{start_s}.json"
    summaries = world.folder.glob("*.summary")
    run(world.options.bin / "tidefall-load", "combine", f"--report={path}", f"--start-at={start_s}", *summaries)
    subprocess.run([LINE, path], check=True)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--players", type=int, default=6000)
    parser.add_argument("--accounts", type=int, required=True, help="each has four objects")
    parser.add_argument("--shrunk", action="store_true", help="offline accounts take about 1 KB, and not 20")
    parser.add_argument("--nodes", type=int, default=3)
    parser.add_argument("--memory", default="2GiB", help="of each node")
    parser.add_argument("--flags", default="", help="more flags for every node")
    parser.add_argument("--runs", type=int, default=3, help="each begins with a restart")
    parser.add_argument("--warm-up", type=int, default=0)
    parser.add_argument("--seconds", type=int, default=20)
    parser.add_argument("--rebuild", action="store_true", help="then empty a node's folder, and time its return")
    parser.add_argument("--bin", type=Path, default=Path("target/release"))
    parser.add_argument("--under", default="/var/tmp", help="where the data goes. It must be on a real disk")
    options = parser.parse_args()
    with tempfile.TemporaryDirectory(prefix="cold.", dir=options.under) as folder:
        world = World(options, Path(folder))
        try:
            seed(world)
            starts = [play(world) for _ in range(options.runs)]
            if options.rebuild:
                rebuild(world)
            with world.measure("audit"):
                world.load("audit")
            for start_s in starts:
                report(world, start_s)
        finally:
            world.down()


if __name__ == "__main__":
    main()
