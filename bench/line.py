#!/usr/bin/env python3
"""Prints the main figures of tidefall-load's reports, a few lines for each. Fails if a check did.

A wait of X is that of a task that was refused, or never answered.
With DETAILS=1 in the environment, it also prints the nodes' counters and the slowest tasks.
"""

import collections
import json
import os
import sys


def figure(value, digits=0):
    return "-" if value is None else "X" if value >= 3.6e6 else f"{value:.{digits}f}"


def line(report):
    tasks = [node["counters"]["tasks_committed"] for node in report["nodes"] if node.get("counters")]
    worst = max(report["windows"], key=lambda window: window["p99_ms"] or float("inf"))
    parts = [
        f"{report['scenario']} P={report['players']} N={len(report['nodes'])}",
        f"{report['committed_per_s']:.0f}/s of {report['offered_per_s']:.0f}",
        "p50/99/99.9 " + "/".join(figure(report[name], 1) for name in ("p50_ms", "p99_ms", "p999_ms")),
        f"worst p99 {figure(worst['p99_ms'], 1)}",
        "IN TICK" if report["within_tick"] else "late",
        f"{figure(report['server_cpu_us_per_task'])}us {figure(report['log_bytes_per_task'])}B",
        f"waited {figure(report['waited_share'], 2)} moved {report['most_moved_per_s']}",
        f"beside {figure(report.get('beside_share'), 2)} after {report.get('player_moves')} moves",
        f"busiest {figure(max(tasks) * len(tasks) / sum(tasks), 2) if sum(tasks) else '-'}",
        f"busy {report['refused']}",
        f"lag {figure(report['generator_lateness']['p99_ms'], 1)} at {figure(report.get('generator_cpu_us_per_task'), 1)}us",
        f"check {report['check']} audit {report['audit']}",
    ]
    if report.get("settled_within_ms") is not None:
        parts.append(f"settled within {report['settled_within_ms']:.0f} ms")
    return "; ".join(parts) + start(report) + storm(report) + surge(report) + (recovery(report) if report.get("recovery") else "")


def start(report):
    seconds = [second for second in report["timeline"] if second["offered"]][:10]
    return ("\n  first seconds: p99 " + " ".join(figure(second["p99_ms"]) for second in seconds)
            + "; busy " + " ".join(str(second["refused"]) for second in seconds))


def storm(report):
    parts = [f"{name} {it['committed'] / report['seconds']:.0f}/s {figure(it['p50_ms'], 1)}/{figure(it['p99_ms'], 1)} busy {it['refused']}"
             for name in ("storm", "participants", "bystanders") if (it := report.get(name))]
    return "\n  p50/99: " + "; ".join(parts) if parts else ""


def surge(report):
    if report["scenario"] != "surge":
        return ""
    began = round(report["windows"][0]["from_s"])
    ended = began + round(report["seconds"] * 2 / 3)
    during, after = report["timeline"][began:ended], [it for it in report["timeline"][ended:] if it["offered"]]
    back = max((nth + 1 for nth, it in enumerate(after) if it["over_tick"] * 100 > it["offered"]), default=0)
    per_s = lambda name: sum(it[name] for it in during) / max(len(during), 1)
    return (f"\n  surge: {per_s('commits_answered'):.0f}/s of {per_s('offered'):.0f}, {per_s('given_up'):.0f}/s given up; "
            + (f"BACK after {back} s" if back < len(after) else "NOT BACK") + "; percent over the tick: "
            + " ".join(f"{100 * it['over_tick'] / it['offered']:.0f}" for it in after))


def recovery(report):
    it = report["recovery"]
    parts = [
        f"\n  {it['fault']} {it['node']}: {it['cells_led']} cells, {it['objects_owned']} objects"
        + (", the boss" if 0 in it["bosses_owned"] else "") if "fault" in it else f"\n  fault at {it['at_s']:.1f} s",
        f"affected {it['sessions_affected']}, of them connected {it['sessions_connected']}",
        f"moved in {figure(it['moved_ms'])} ms",
        f"RECOVERED in {it['time_to_recover_ms']} ms" if it["time_to_recover_ms"] is not None else "NOT RECOVERED",
        "p99 " + ", ".join(f"{part} {figure(it[part]['p99_ms'], 1)}"
                           for part in ("before", "affected", "others", "after_return")),
        "SECOND STALL" if it["second_stall"] else "no second stall",
        f"elections {it['elections']} handovers {it['handovers']} reconnections {report['resumes']}",
    ]
    return "; ".join(parts)


def details(report):
    counters = collections.Counter()
    for node in report["nodes"]:
        counters.update(node["counters"] or {})
    tasks = counters.pop("tasks_committed", 0) or 1
    rates = (f"{name} {1000 * count / tasks:.3g}" for name, count in counters.items() if 10_000 * count > tasks)
    brief = lambda figures: f"{figures['p99_ms']:.0f}" if figures["p99_ms"] < 1e6 else "X"
    return "\n".join([
        "  per 1,000 tasks: " + ", ".join(rates),
        "  p99 by second: " + " ".join(brief(second) for second in report["timeline"] if second["offered"]),
        "  p99 by task: " + ", ".join(f"{name} {brief(figures)}" for name, figures in report["kinds"].items()),
        "  MiB: " + " ".join(str(node["max_rss_bytes"] >> 20) for node in report["nodes"]),
    ])


reports = [json.load(open(path)) for path in sys.argv[1:]]
for report in reports:
    print(line(report))
    if os.environ.get("DETAILS"):
        print(details(report))
sys.exit(any(report["check"] != "passed" or report["audit"] != "passed" for report in reports))
