#!/usr/bin/env python3
"""Usage: compact.py REPORT...

Prints each of tidefall-load's reports as one line of under 1,900 characters, which is all that plot.py needs.
A failover's timeline takes one letter for each value, so its waits are good to 8% and its rates to 1% of the peak.
"""

import json
import math
import string
import sys
from pathlib import Path

MARK = '{"tidefall":'
LETTERS = string.digits + string.ascii_letters
TOP = len(LETTERS) - 1
NOTHING = "-"
LEAST_MS, MOST_MS = 1, 10_000
STEP_MS, STEPS, STEPS_BEFORE = 100, 350, 50


def rounded(value):
    if not isinstance(value, float):
        return value
    return round(value) if value >= 100 else float(f"{value:.3g}")


def pick(source, names):
    return {name: rounded(source[name]) for name in names.split()}


def pack_waits(waits_ms):
    def letter(ms):
        share = math.log(max(ms, LEAST_MS) / LEAST_MS, MOST_MS / LEAST_MS)
        return LETTERS[min(round(share * TOP), TOP)]
    return "".join(NOTHING if ms is None else letter(ms) for ms in waits_ms)


def unpack_waits(text):
    return [None if it == NOTHING else LEAST_MS * (MOST_MS / LEAST_MS) ** (LETTERS.index(it) / TOP) for it in text]


def unpack_rates(recovery):
    return [LETTERS.index(it) / TOP * recovery["most_per_s"] for it in recovery["commits"]]


def compact_recovery(recovery):
    steps = [it for it in recovery["timeline"] if it["from_ms"] >= -STEPS_BEFORE * STEP_MS][:STEPS]
    most = max(1, *(it["commits_answered"] for it in steps))
    return {
        # A run from many machines knows when the fault came, but not what it hit.
        **pick(recovery, "fault objects_owned" if "fault" in recovery else ""),
        **pick(recovery, "sessions_affected time_to_recover_ms second_stall elections"),
        "boss": 0 in recovery.get("bosses_owned", []),
        "down_s": rounded(recovery["back_s"] - recovery["at_s"]),
        "others_p99_ms": rounded(recovery["others"]["p99_ms"]),
        "from_ms": steps[0]["from_ms"],
        "most_per_s": most * 1000 // STEP_MS,
        "commits": "".join(LETTERS[round(it["commits_answered"] / most * TOP)] for it in steps),
        "affected": pack_waits(it["affected_p99_ms"] for it in steps),
        "others": pack_waits(it["others_p99_ms"] for it in steps),
    }


def compact(report):
    tasks = [(node["counters"] or {}).get("tasks_committed", 0) for node in report["nodes"]]
    run = {
        "tidefall": 1,
        **pick(report, "scenario seed players storm_per_s seconds offered_per_s committed_per_s within_tick"),
        **pick(report, "p50_ms p99_ms p999_ms server_cpu_us_per_task log_bytes_per_task waited_share"),
        **pick(report, "warm_up_s most_moved_per_s refused"),
        "busiest": rounded(max(tasks) * len(tasks) / sum(tasks)) if sum(tasks) else None,
        "max_rss_mib": max(node["max_rss_bytes"] for node in report["nodes"]) >> 20,
        "worst_kind_p99_ms": rounded(max(kind["p99_ms"] for kind in report["kinds"].values() if kind["offered"] >= 1000)),
        "settled_within_ms": rounded(report.get("settled_within_ms")),
        "nodes": len(report["nodes"]),
        "worst_p99_ms": rounded(max(window["p99_ms"] for window in report["windows"])),
        "passed": report["check"] == report["audit"] == "passed",
    }
    if report.get("recovery"):
        run["recovery"] = compact_recovery(report["recovery"])
    return run


def read(path):
    """The runs in a file: a report, or any text with compact lines in it."""
    text = Path(path).read_text()
    lines = [line[line.index(MARK):] for line in text.splitlines() if MARK in line]
    return [json.JSONDecoder().raw_decode(line)[0] for line in lines] or [compact(json.loads(text))]


if __name__ == "__main__":
    for path in sys.argv[1:] or sys.exit(__doc__):
        for run in read(path):
            print(json.dumps(run, separators=(",", ":")))
