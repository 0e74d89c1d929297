#!/usr/bin/env python3
"""Plays one checked run of a world that must not fall behind, on six local nodes with delays of 2 and 1 ms, and prints a line.

    peak      100,000 tasks a second, for a minute after 30 s of warm-up
    slow      the same, but after 20 s the busiest node runs for only half of the time
    cold      the same, timed from the moment at which all players start
    surge     three times --capacity for 20 s, from players who give a task up after a second
    ramp      the default placement and four cores for each node. Players come in over a minute, up to 200,000 tasks a second
    packed    the default placement, at 100,000 a second
    untidy roaming celebrities fickle friends bursts plunder decrees boss auction thrash      that scenario, for 20,000 players

The placement is `even` unless the row says otherwise. GAME names another build of the server, and BIN the folder of the load
generator. See also play.sh. Build first: cargo build --release.

Seconds count from the start of the timed part, or from the end of a surge. A late one has over 1% of its tasks over the tick.
The warm-up is a cold start, so the line has its late seconds and refusals too.
"""

import argparse
import json
import os
import shlex
import subprocess
import sys
import tempfile
from dataclasses import dataclass
from pathlib import Path
from typing import Any

ROOT = Path(__file__).resolve().parent.parent
TASKS_PER_PLAYER = 5


@dataclass(frozen=True)
class Row:
    scenario: str = "peak"
    players: int = 20_000
    warm_up: int = 20
    seconds: int = 30
    placement: str = "even"


STORMS = "untidy roaming celebrities fickle friends bursts plunder decrees boss auction thrash".split()
ROWS = {
    "peak": Row(warm_up=30, seconds=60),
    "slow": Row(),
    "cold": Row(warm_up=0, seconds=20),
    "surge": Row("surge"),
    "ramp": Row(players=40_000, warm_up=0, seconds=70, placement="packed"),
    "packed": Row(placement="packed"),
    **{name: Row(name) for name in STORMS},
}


def pin_nodes(options: argparse.Namespace, folder: Path, env: dict[str, str]) -> None:
    """A node sizes itself by the cores that it starts with. So all start on the first's, and are then moved to their own."""
    cores, each = sorted(os.sched_getaffinity(0)), options.cores_per_node
    if len(cores) <= options.nodes * each:
        sys.exit(f"{options.nodes} nodes and the players need over {options.nodes * each} cores: lower --cores-per-node, or give 0")
    shares = [",".join(map(str, cores[nth * each:][:each])) for nth in range(options.nodes)]
    (folder / "game").write_text(f'#!/bin/sh\nexec taskset -c {shares[0]} {shlex.quote(env["GAME"])} "$@"\n')
    (folder / "game").chmod(0o755)
    (folder / "pin.py").write_text(f"""import json, os, subprocess
for node, cores in zip(json.load(open(os.environ["WORLD"] + "/cluster.json"))["nodes"], {shares}):
    subprocess.run(["taskset", "-apc", cores, str(node["pid"])], stdout=subprocess.DEVNULL, check=True)
""")
    env.update(GAME=str(folder / "game"), DURING=shlex.join([sys.executable, str(folder / "pin.py")]))
    os.sched_setaffinity(0, cores[options.nodes * each:])


def play(options: argparse.Namespace, folder: Path) -> Any:
    row = ROWS[options.row]
    players, seconds = options.players or row.players, options.seconds or row.seconds
    warm_up = row.warm_up if options.warm_up is None else options.warm_up
    report = (options.report or folder / "report.json").resolve()
    env = {**os.environ, "REPORT": str(report), "UNZONED_PLACEMENT": row.placement}
    programs = Path(env.get("BIN") or ROOT / env.get("CARGO_TARGET_DIR", "target") / "release").resolve()
    env.update(BIN=str(programs), GAME=str(Path(env.get("GAME") or programs / "tidefall").resolve()))
    env["UP_FLAGS"] = f"--cells-per-node 1 --round-trip-ms 2 --sync-ms 1 {env.get('UP_FLAGS', '')}"
    flags = [f"--scenario={row.scenario}", f"--players={players}", f"--warm-up={warm_up}", f"--seconds={seconds}"]
    if options.row == "slow":
        env.update(FAULT=str(folder / "fault.json"), DURING=f"bench/fault.py slow {warm_up} {seconds}")
    elif options.row == "surge":
        flags += [f"--storm-rate={max(1, 3 * options.capacity - TASKS_PER_PLAYER * players)}", "--give-up-after=1"]
    elif options.row == "ramp":
        flags.append(f"--ramp={seconds * 6 / 7}")
        if options.cores_per_node:
            pin_nodes(options, folder, env)
    report.unlink(missing_ok=True)
    subprocess.run([ROOT / "bench/play.sh", str(options.nodes), *flags, *options.flags], env=env, stdout=sys.stderr)
    if not report.exists():
        sys.exit("the run left no report")
    if options.row == "slow" and not Path(env["FAULT"]).exists():
        sys.exit("no node was slowed to the end, so the run has no result")
    return json.loads(report.read_text())


def figure(value: float | None, digits: int = 0) -> str:
    return "-" if value is None else "X" if value >= 3.6e6 else f"{value:.{digits}f}"


def until(seconds: list[bool]) -> str:
    """How many there are, and by when they have ended."""
    last = max((nth + 1 for nth, it in enumerate(seconds) if it), default=0)
    return f"{sum(seconds)} s" + ("" if not last else " to the end" if last == len(seconds) else f" until {last}")


def troubles(seconds: list[Any]) -> str:
    late = until([100 * it["over_tick"] > it["offered"] for it in seconds])
    return f"late {late}, refused {sum(it['refused'] for it in seconds)} in {until([it['refused'] > 0 for it in seconds])}"


def line(row: str, report: Any) -> str:
    warm_up = report["timeline"][:round(report["warm_up_s"])]
    seconds = report["timeline"][len(warm_up):][:round(report["seconds"])]
    per_s = f"{report['committed_per_s']:.0f}/s of {report['offered_per_s']:.0f}"
    if row == "surge":
        during, seconds = seconds[:round(len(seconds) * 2 / 3)], seconds[round(len(seconds) * 2 / 3):]
        per_s = "/s of ".join(f"{sum(it[name] for it in during) / len(during):.0f}" for name in ("commits_answered", "offered"))
        per_s += " in the surge, and the seconds below are after it"
    counts = report["per_commit"]
    repeats = [count for name, count in counts.items() if name.startswith("repeated_")]
    return "; ".join([
        f"{row} P={report['players']}: {per_s}",
        f"p50/99 {figure(report['p50_ms'])}/{figure(report['p99_ms'])} {'IN TICK' if report['within_tick'] else 'LATE'}",
        troubles(seconds),
        *([f"warm-up {troubles(warm_up)}"] if warm_up else []),
        f"{figure(report['server_cpu_us_per_task'])} us",
        f"waited {figure(counts['crossings'], 2)} loans {figure(counts['loans'], 2)} packets {figure(counts['packets'], 2)} "
        f"repeats {figure(None if None in repeats else sum(repeats), 4)} moved {report['most_moved_per_s']}/s",
        "checked" if is_right(report) else "CHECK OR AUDIT FAILED",
    ])


def is_right(report: Any) -> bool:
    return bool(report["check"] == report["audit"] == "passed")


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("row", choices=ROWS, metavar="ROW")
    parser.add_argument("--players", type=int, help="in place of the row's")
    parser.add_argument("--warm-up", type=int, help="likewise")
    parser.add_argument("--seconds", type=int, help="likewise. A ramp takes six sevenths of them, and a surge two thirds")
    parser.add_argument("--nodes", type=int, default=6)
    parser.add_argument("--cores-per-node", type=int, default=4, help="in `ramp`. With 0, nothing is pinned")
    parser.add_argument("--capacity", type=int, default=160_000, help="the most tasks a second that the world commits, for `surge`")
    parser.add_argument("--report", type=Path, help="keep the load generator's report here")
    parser.epilog = "Other flags, such as --seed=1, go to `tidefall-load run`."
    options, flags = parser.parse_known_args()
    options.flags = flags
    with tempfile.TemporaryDirectory(prefix="spread.") as folder:
        report = play(options, Path(folder))
    print(line(options.row, report))
    sys.exit(not is_right(report))


if __name__ == "__main__":
    main()
