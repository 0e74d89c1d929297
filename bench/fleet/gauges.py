"""What is read off machines and nodes from outside. It works with any build, so all rows of a table are measured alike."""

import json
import threading
import time
from collections import Counter
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

from lockstep import get

# The histograms of /metrics whose means are taken. An old build lacks some.
WAITS = ("handoff", "outbox", "reader", "inbox")
LATENCIES = ("round_trip", "sync", "commit", *WAITS)
# Several times as long as an election, during which a cell is still without being at rest.
STILL_FOR_S = 3
REST_WITHIN_S = 600


def totals(host, admin_ports):
    """This machine's processor time, and its nodes' latencies, since they started."""
    # The columns after the eighth are counted within the first two.
    ticks = [int(word) for word in Path("/proc/stat").read_text().split()[1:9]]
    found = Counter(all_ticks=sum(ticks), idle_ticks=ticks[3] + ticks[4], stolen_ticks=ticks[7])
    wanted = {f"unzoned_{name}_latency_seconds_{part}": f"{name}_{part}" for name in LATENCIES for part in ("sum", "count")}
    for port in admin_ports:
        for line in get(host, port, "/metrics", 5)[1].decode().splitlines():
            metric, _, value = line.partition(" ")
            if metric in wanted:
                found[wanted[metric]] += float(value)
    return found


class Watch:
    """Reads the totals at both ends of the timed part."""

    def __init__(self, host, admin_ports, from_s, seconds):
        self.readings, self.cancelled = [], threading.Event()
        self.thread = threading.Thread(target=self.read, args=(host, admin_ports, [from_s, from_s + seconds]))

    def __enter__(self):
        self.thread.start()
        return self

    def __exit__(self, *_):
        self.cancelled.set()

    def read(self, host, admin_ports, times_s):
        for at_s in times_s:
            if self.cancelled.wait(at_s - time.time()):
                return
            try:
                self.readings.append(totals(host, admin_ports))
            except OSError:
                # A node that has died costs the table these figures, and the report says the rest.
                return

    def finish(self):
        """How much each total grew."""
        self.thread.join()
        return dict(self.readings[1] - self.readings[0]) if len(self.readings) == 2 else {}


def await_rest(plan):
    """Returns once no task has run or waited on any node for a while.

    An overloaded cluster goes on with its backlog after the players have given up. An audit reads one batch at a
    time, so its sums would be wrong.
    """
    def activity(address):
        status = json.loads(get(*address, "/status", 10)[1])
        finished = sum(status["counters"].get(name, 0) for name in ("tasks_committed", "tasks_rejected"))
        return finished, sum(replica["waiting"] for replica in status["replicas"])

    nodes = [(host, port) for host in plan.server_hosts for port in plan.admin_ports]
    give_up, last, still_since = time.monotonic() + REST_WITHIN_S, None, None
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
