"""What is read off machines and nodes from outside. It works with any build, so all rows of a table are measured alike."""

import json
import os
import re
import threading
import time
from collections import defaultdict
from collections.abc import Iterable
from concurrent.futures import ThreadPoolExecutor
from contextlib import suppress
from pathlib import Path

from lockstep import get

# Each only grows. Times are in seconds.
Totals = dict[str, float]

# The histograms of /metrics whose means are taken. An old build lacks some.
WAITS = ("handoff", "outbox", "reader", "inbox")
LATENCIES = ("task", "round_trip", "sync", "commit", *WAITS)
METRICS = {f"unzoned_{name}_latency_seconds_{part}": f"{name}_{part}" for name in LATENCIES for part in ("sum", "count")}
METRICS["unzoned_tasks_committed_total"] = "committed"
# The columns of /proc/stat. Those after these are counted within the first two.
STATES = ("user", "nice", "system", "idle", "iowait", "irq", "softirq", "stolen")
OUR_PROGRAMS = ("tidefall", "tidefall-load", "peers")
TICKS_PER_S = os.sysconf("SC_CLK_TCK")
# Several times as long as an election, during which a cell is still without being at rest.
STILL_FOR_S = 3
REST_WITHIN_S = 600


def processor_time(folder: Path) -> tuple[str, float, float]:
    """The name of a process or thread in /proc, without any number, and its time outside and inside the kernel."""
    name, _, rest = (folder / "stat").read_text().partition("(")[2].rpartition(")")
    user, system = (int(word) / TICKS_PER_S for word in rest.split()[11:13])
    return re.sub(r"-?\d+$|/.*", "", name), user, system


def processors(found: Totals) -> None:
    ticks = Path("/proc/stat").read_text().split()[1:]
    found.update((state, int(word) / TICKS_PER_S) for state, word in zip(STATES, ticks, strict=False))
    for process in Path("/proc").glob("[0-9]*"):
        # It may end while it is read.
        with suppress(OSError):
            program, user, system = processor_time(process)
            if program not in OUR_PROGRAMS:
                found[f"other/{program}"] += user + system
                continue
            for thread in process.glob("task/*"):
                name, user, system = processor_time(thread)
                found[f"user/{name}"] += user
                found[f"system/{name}"] += system
                found["waited_for_a_core"] += int((thread / "schedstat").read_text().split()[1]) / 1e9


def network(found: Totals) -> None:
    names, counts = (line.split() for line in Path("/proc/net/snmp").read_text().splitlines() if line.startswith("Tcp:"))
    found["segments_repeated"] = int(counts[names.index("RetransSegs")])
    for line in Path("/proc/net/dev").read_text().splitlines()[2:]:
        device, _, columns = line.strip().partition(":")
        if device == "lo":
            continue
        bytes_out, packets_out, _, dropped = map(int, columns.split()[8:12])
        found[f"bytes/{device}"], found[f"packets/{device}"] = bytes_out, packets_out
        found["dropped"] += dropped


def totals(host: str, admin_ports: Iterable[int]) -> Totals:
    """Of this machine and its nodes, since they started."""
    found: Totals = defaultdict(float, at=time.time())
    processors(found)
    network(found)
    for port in admin_ports:
        # A node that is down costs the tables its figures, and the report says the rest.
        with suppress(OSError):
            for line in get(host, port, "/metrics", 5)[1].decode().splitlines():
                metric, _, value = line.partition(" ")
                if metric in METRICS:
                    found[METRICS[metric]] += float(value)
    return {name: round(total, 3) for name, total in found.items() if total}


class Watch:
    """Reads the totals at both ends of the timed part."""

    def __init__(self, host: str, admin_ports: list[int], from_s: float, seconds: float):
        self.readings: list[Totals] = []
        self.cancelled = threading.Event()
        # A little early, since the players' threads end with the last answer.
        self.thread = threading.Thread(target=self.read, args=(host, admin_ports, [from_s, from_s + seconds - 0.5]))

    def __enter__(self) -> "Watch":
        self.thread.start()
        return self

    def __exit__(self, *_: object) -> None:
        self.cancelled.set()

    def read(self, host: str, admin_ports: list[int], times_s: list[float]) -> None:
        for at_s in times_s:
            if self.cancelled.wait(at_s - time.time()):
                return
            self.readings.append(totals(host, admin_ports))

    def finish(self) -> Totals:
        """How much each total grew."""
        self.thread.join()
        before, after = self.readings
        return {name: round(total - before.get(name, 0), 3) for name, total in after.items() if total > before.get(name, 0)}


def await_rest(nodes: list[tuple[str, int]]) -> None:
    """Returns once no task has run or waited on any node for a while.

    An overloaded cluster goes on with its backlog after the players have given up. An audit reads one batch at a
    time, so its sums would be wrong.
    """
    def activity(address: tuple[str, int]) -> tuple[int, int]:
        status = json.loads(get(*address, "/status", 10)[1])
        finished = sum(status["counters"].get(name, 0) for name in ("tasks_committed", "tasks_rejected"))
        return finished, sum(replica["waiting"] for replica in status["replicas"])

    give_up, last, still_since = time.monotonic() + REST_WITHIN_S, None, time.monotonic()
    with ThreadPoolExecutor(32) as pool:
        while time.monotonic() < give_up:
            try:
                now = list(pool.map(activity, nodes))
            except TimeoutError:
                now = None
            except OSError as error:
                raise OSError(f"a node has stopped ({error}): see the servers' logs") from error
            if now is None or now != last or any(waiting for _, waiting in now):
                last, still_since = now, time.monotonic()
            elif time.monotonic() - still_since >= STILL_FOR_S:
                return
            time.sleep(0.5)
    raise TimeoutError(f"the nodes still run tasks {REST_WITHIN_S} s after the players left, so no audit would be fair")
