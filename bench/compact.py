#!/usr/bin/env python3
"""Usage: compact.py REPORT...

Prints each of tidefall-load's reports as one line, which is all that plot.py needs. That is how bench/results keeps runs.
"""

import json
import sys
from pathlib import Path

MARK = '{"tidefall":'
STEP_MS, STEPS, STEPS_BEFORE = 100, 350, 50


def rounded(value):
    if not isinstance(value, float):
        return value
    return round(value) if value >= 100 else float(f"{value:.3g}")


def pick(source, names):
    return {name: rounded(source[name]) for name in names.split()}


def coarse(values):
    return [None if it is None else round(float(f"{it:.2g}")) for it in values]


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
        "commits": coarse(it["commits_answered"] * 1000 / STEP_MS for it in steps),
        "affected": coarse(it["affected_p99_ms"] for it in steps),
        "others": coarse(it["others_p99_ms"] for it in steps),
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
