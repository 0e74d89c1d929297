"""The table of all runs, in the order in which they were made. None is left out, and nothing is averaged."""

import json
import math
from bisect import bisect_left
from itertools import accumulate

import breakdown
from gauges import STATES, WAITS

# What a report has in place of a wait that never ended.
FOREVER_MS = 3_600_000
LEGEND = """\
Waits are in ms. CPU, packets, writes and bytes are for each task, and the last three are between nodes. The round trip,
the sync and the commit are means, and so are a packet's waits in nodes: handoff, outbox, reader and inbox.
Stolen time is the servers' mean and their worst, and then the worst loader's. The floor's busy tasks are those that
it never answered."""


def figure(value, digits=0):
    return "-" if value is None else "∞" if value >= FOREVER_MS else f"{value:,.{digits}f}"


def report_of_waits(waits: list[list[int]], seconds: int) -> dict[str, float]:
    """The few figures that the floor has. Each wait is microseconds, with a count."""
    micros, counts = zip(*sorted(waits))
    so_far = list(accumulate(counts))
    p50_ms, p99_ms = (micros[bisect_left(so_far, share * so_far[-1])] / 1000 for share in (0.5, 0.99))
    unanswered = sum(count for wait_us, count in waits if wait_us >= 1000 * FOREVER_MS)
    return {"committed_per_s": (so_far[-1] - unanswered) / seconds, "refused": unanswered, "p50_ms": p50_ms, "p99_ms": p99_ms}


def cells(plan, row):
    report, machines = row.get("report", {}), row.get("machines", {})
    servers, loaders = ([machines[host] for host in hosts if machines.get(host)]
                        for hosts in (plan.server_hosts, plan.loader_hosts))

    def kind(name, field):
        return figure(report.get("kinds", {}).get(name, {}).get(field), 1)

    def mean_ms(name):
        seconds, count = (sum(it.get(f"{name}_{part}", 0) for it in servers) for part in ("sum", "count"))
        return figure(1000 * seconds / count if count else None, 1)

    def stolen(machines):
        return [100 * it.get("stolen", 0) / sum(it.get(state, 0) for state in STATES) for it in machines]

    def mean(values):
        return sum(values) / len(values) if values else None

    cpu = [node["cpu_us"] for node in report.get("nodes", [])]
    shares = [mean(stolen(servers)), max(stolen(servers), default=None), max(stolen(loaders), default=None)]
    return {
        "run": row["run"],
        "checked": "FAILED" if "failure" in row else "-" if row["build"] == "floor" else "passed",
        "in tick": {True: "yes", False: "NO", None: "-"}[report.get("within_tick")],
        "tasks/s": figure(report.get("committed_per_s")),
        "p50": figure(report.get("p50_ms"), 1),
        "p99": figure(report.get("p99_ms"), 1),
        "craft p50": kind("craft", "p50_ms"),
        "bid p99": kind("bid", "p99_ms"),
        "busy": figure(report.get("refused")),
        "CPU µs": figure(report.get("server_cpu_us_per_task")),
        "max/mean": figure(max(cpu) / mean(cpu) if any(cpu) else None, 2),
        "waited": figure(report.get("per_commit", {}).get("crossings"), 2),
        "packets": figure(report.get("peer_packets_per_task"), 2),
        "writes": figure(report.get("peer_writes_per_task"), 2),
        "bytes": figure(report.get("peer_bytes_per_task")),
        "round trip": mean_ms("round_trip"),
        "in nodes": " ".join(map(mean_ms, WAITS)),
        "sync": mean_ms("sync"),
        "commit": mean_ms("commit"),
        "stolen %": " ".join(map(figure, shares)),
        "loader lag p99": figure(report.get("generator_lateness", {}).get("p99_ms"), 1),
    }


def recovery(run: str, outage: dict) -> str:
    took_ms = outage["time_to_recover_ms"]
    refused = sum(outage[group]["refused"] + outage[group]["unavailable"] for group in ("affected", "others"))
    back = "never got back within the tick" if took_ms is None else f"was back within the tick after {took_ms:,} ms"
    return f"{run} {back}. Its players waited {figure(outage['affected']['max_ms'])} ms at most, and {refused:,} tasks were refused."


def text(plan, rows):
    title = (f"{', '.join(plan.acts)}, {plan.players:,} players, {plan.seconds} s timed after {plan.warm_up} s. "
             f"Servers: {plan.servers}. Loaders: {len(plan.loader_hosts)}. Seeds from {plan.seed}.")
    notes = [f"{row['run']} failed at {row['failure']}" for row in rows if "failure" in row]
    notes += [f"In {row['run']}, {remark}." for row in rows for remark in row.get("remarks", [])]
    if (factor := math.gcd(plan.servers, len(plan.loader_hosts))) > 1:
        notes.append(f"Until they move, a loader's players are on only 1 in {factor} of the servers. That flatters a network "
                     "which merges packets: choose numbers of servers and loaders that have no common factor.")
    notes += [recovery(row["run"], row["report"]["recovery"]) for row in rows if row.get("report", {}).get("recovery")]
    notes += [f"{row['run']} had simulated delays: {row['report']['simulated']}."
              for row in rows if row.get("report", {}).get("simulated")]
    return "\n\n".join([title, breakdown.markdown([cells(plan, row) for row in rows]), LEGEND, *notes]) + "\n"


def save(plan, rows, folder):
    """After each run, so that a series that is cut short still leaves its table."""
    folder.mkdir(parents=True, exist_ok=True)
    (folder / "table.md").write_text(text(plan, rows), encoding="utf-8")
    tables = [breakdown.text(row, plan.server_hosts, plan.loader_hosts) for row in rows if "machines" in row]
    (folder / "time.md").write_text("\n\n".join([breakdown.LEGEND, *tables]) + "\n", encoding="utf-8")
    runs = [{name: value for name, value in row.items() if name != "report"} for row in rows]
    (folder / "runs.json").write_text(json.dumps({"flags": plan.flags(), "runs": runs}, separators=(",", ":")) + "\n")
