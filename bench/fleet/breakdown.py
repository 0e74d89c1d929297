"""Where one run's time went: in each step, on each machine, and in each task."""

import math
from collections.abc import Callable
from typing import Any

from gauges import STATES, Totals

Rows = list[dict[str, str]]
Measure = Callable[[Totals], float]

# By how the names of a node's threads begin.
NETWORK_THREADS = ("peers-", "send", "gateway", "door", "greeter")
DISK_THREADS = ("store-", "file")
LEGEND = """\
Cores are means over the timed part. Sending is a node's time in the kernel for its players and peers, the disk's is that of the
store's threads, and computing is the rest. Other programs include the kernel's workers and any tunnel. Packets are those of the
busiest device. Half, 90% and most are ranked in each row by itself. The last three columns are the servers whose players waited longest."""


def markdown(body: Rows) -> str:
    """Aligned for a terminal."""
    widths = {title: max(len(title), *(len(row[title]) for row in body)) for title in body[0]}
    head = [{title: title for title in widths}, {title: "-" * (width - 1) + ":" for title, width in widths.items()}]
    return "\n".join("| " + " | ".join(row[title].rjust(width) for title, width in widths.items()) + " |" for row in head + body)


def ranks(values: list[float], digits: int) -> dict[str, str]:
    ordered = sorted(values)
    shares = {"half": 0.5, "90%": 0.9, "most": 1}
    return {name: f"{ordered[math.ceil(share * len(ordered)) - 1]:,.{digits}f}" for name, share in shares.items()}


def per_s(*beginnings: str) -> Measure:
    return lambda totals: sum(total for name, total in totals.items() if name.startswith(beginnings)) / totals["at"]


def threads(mode: str, names: tuple[str, ...]) -> Measure:
    return per_s(*(f"{mode}/{name}" for name in names))


def mean_ms(name: str) -> Measure:
    return lambda totals: 1000 * totals.get(f"{name}_sum", 0) / totals.get(f"{name}_count", 1)


def busy(totals: Totals) -> float:
    return sum(totals.get(state, 0) for state in STATES if state not in ("idle", "iowait", "stolen")) / totals["at"]


def most_per_s(beginning: str) -> Measure:
    def measure(totals: Totals) -> float:
        return max((total for name, total in totals.items() if name.startswith(beginning)), default=0) / totals["at"]

    return measure


def sending(totals: Totals) -> float:
    return threads("system", NETWORK_THREADS)(totals)


def disk(totals: Totals) -> float:
    return threads("user", DISK_THREADS)(totals) + threads("system", DISK_THREADS)(totals)


def ours(totals: Totals) -> float:
    return per_s("user/", "system/")(totals)


# Each with its digits.
OF_ANY_MACHINE: dict[str, tuple[Measure, int]] = {
    "cores busy": (busy, 2),
    "in our program": (ours, 2),
    "in other programs": (per_s("other/"), 2),
    "in the busiest of those": (most_per_s("other/"), 2),
    "cores stolen": (per_s("stolen"), 2),
    "cores idle": (per_s("idle", "iowait"), 2),
    "threads that wait for a core": (per_s("waited_for_a_core"), 2),
    "packets out, a second": (most_per_s("packets/"), 0),
    "bytes out, a second": (most_per_s("bytes/"), 0),
    "segments sent again, a second": (per_s("segments_repeated"), 0),
    "packets dropped, a second": (per_s("dropped"), 0),
}
OF_A_NODE: dict[str, tuple[Measure, int]] = {
    "task, ms": (mean_ms("task"), 1),
    "commits a second": (per_s("committed"), 0),
    "cores computing": (lambda totals: ours(totals) - sending(totals) - disk(totals), 2),
    "of those, in cells": (per_s("user/cell", "system/cell"), 2),
    "cores sending": (sending, 2),
    "cores for the disk": (disk, 2),
    "round trip, ms": (mean_ms("round_trip"), 1),
    "commit, ms": (mean_ms("commit"), 1),
    "sync, ms": (mean_ms("sync"), 1),
}


def machines(title: str, by_host: dict[str, Totals], has_nodes: bool) -> Rows:
    last = sorted(by_host, key=lambda host: mean_ms("task")(by_host[host]))[-3:] if has_nodes else []
    return [
        {title: name, **ranks([measure(it) for it in by_host.values()], digits),
         **{host: f"{measure(by_host[host]):,.{digits}f}" for host in last}}
        for name, (measure, digits) in ((OF_A_NODE if has_nodes else {}) | OF_ANY_MACHINE).items()
    ]


def steps(took_s: dict[str, dict[str, float]]) -> Rows:
    return [{"step, s": step, **ranks(list(by_host.values()), 1), "the last": max(by_host, key=by_host.__getitem__)}
            for step, by_host in took_s.items() if len(by_host) > 1]


def tasks(report: dict[str, Any]) -> Rows:
    """Each kind of task counts by how many were sent."""
    spent, sent = report["time_spent"], {kind: figures["offered"] for kind, figures in report["kinds"].items()}

    def mean(by_kind: dict[str, Any], nth: int) -> str:
        kinds = sent.keys() & by_kind
        return f"{sum(sent[it] * by_kind[it]['parts_ms'][nth] for it in kinds) / max(1, sum(sent[it] for it in kinds)):.1f}"

    return [{"in the cluster, ms": title, **{part: mean(spent[name], nth) for nth, part in enumerate(spent["parts"])}}
            for name, title in (("median", "each kind's median"), ("slowest", "its slowest 1%"))]


def text(row: dict[str, Any], servers: list[str], loaders: list[str]) -> str:
    totals, report = row["machines"], row.get("report", {})
    tables = [
        # Servers only wait for the players.
        steps({step: {host: by_host[host] for host in loaders} if step.startswith("playing") else by_host
               for step, by_host in row["took_s"].items()}),
        machines("servers", {host: totals[host] for host in servers}, row["build"] != "floor"),
        machines("loaders", {host: totals[host] for host in loaders}, False),
        tasks(report) if report.get("time_spent") else [],
    ]
    return "\n\n".join([f"## {row['run']}", *map(markdown, filter(None, tables))])
