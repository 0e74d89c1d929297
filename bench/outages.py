#!/usr/bin/env python3
"""Hits the busiest of six local nodes during one checked run of a row of spread.py, and prints how soon the tick was back.

    bench/outages.py packed stop kill pause      three faults in one run, each undone before the next
    bench/outages.py peak kill kill kill         in a world that is spread
    bench/outages.py boss kill                   the node that has the boss, in its storm

`kill` is SIGKILL, `pause` SIGSTOP, and `stop` SIGTERM, after which the node hands over. `slow` lets it run for SHARE (0.5) of the time.
`cut` parts it from the other nodes, and `lossy` drops 2% of its packets. Those two need nft and ss, and make a network namespace.
The waits are those of all tasks until the node is back.
"""

import argparse
import json
import os
import shlex
import sys
import tempfile
from pathlib import Path
from typing import Any

import spread


def first(events: list[tuple[int, str]]) -> str:
    return ", ".join(f"{node} after {ms} ms" for ms, node in events[:3]) or "nobody"


def line(outage: Any, fault: Any, by_step: bool) -> str:
    groups = outage["affected"], outage["others"]
    took_ms = outage["time_to_recover_ms"]
    steps = [step for step in outage["timeline"] if 0 <= step["from_ms"] < 1500]
    figures = " ".join(f"{it['commits_answered'] // 1000}k/{spread.figure(it['affected_p99_ms'])}" for it in steps)
    return "; ".join([
        f"{outage['fault']} {outage['node']} with {outage['objects_owned']} objects",
        "NOT BACK" if took_ms is None else f"back after {took_ms} ms",
        f"longest wait {spread.figure(max(it['max_ms'] for it in groups))} ms",
        f"late {sum(it['over_tick'] for it in groups)}",
        f"refused {sum(it['refused'] + it['unavailable'] for it in groups)}",
        f"elected {first(fault['elected'])}",
        *([f"shunned {first(fault['shunned'])}"] if fault["shunned"] else []),
        f"moved in {spread.figure(outage['moved_ms'])} ms",
        f"p99 before {spread.figure(outage['before']['p99_ms'])}, and after its return {spread.figure(outage['after_return']['p99_ms'])}",
        *([f"answers and p99 by 100 ms: {figures}"] if by_step else []),
    ])


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("row", choices=["peak", "packed", *spread.STORMS], metavar="ROW")
    parser.add_argument("faults", choices=["kill", "pause", "stop", "slow", "cut", "lossy"], nargs="+", metavar="FAULT")
    parser.add_argument("--calm", type=int, default=5, help="seconds from the warm-up until the first fault")
    parser.add_argument("--down-for", type=int, default=5, help="seconds from a fault until the node is back")
    parser.add_argument("--up-for", type=int, default=10, help="and from then until the next")
    parser.add_argument("--players", type=int, help="in place of the row's")
    parser.add_argument("--warm-up", type=int, default=15)
    parser.add_argument("--nodes", type=int, default=6)
    parser.add_argument("--by-step", action="store_true", help="also print each 100 ms that followed a fault")
    parser.add_argument("--report", type=Path, help="keep the load generator's report here")
    parser.epilog = "Other flags, such as --accounts=200000, go to `tidefall-load run`."
    options, flags = parser.parse_known_args()
    if {"cut", "lossy"} & set(options.faults) and not os.environ.get("OWN_NETWORK"):
        # Tools are fetched first, since the namespace reaches nothing.
        apart = ["unshare", "--map-root-user", "--net", "sh", "-c", 'ip link set lo up && OWN_NETWORK=1 exec "$@"', "-"]
        os.execv(spread.ROOT / "scripts/tools.sh", ["tools.sh", *apart, *sys.argv])
    period = options.down_for + options.up_for
    options.seconds = options.calm + period * len(options.faults)
    with tempfile.TemporaryDirectory(prefix="outages.") as folder:
        files = [f"{folder}/fault{nth}.json" for nth in range(len(options.faults))]
        aim = ["boss/0"] if options.row == "boss" else []
        harms = (
            ["env", f"FAULT={file}", "bench/fault.py", kind, str(options.warm_up + options.calm + nth * period), str(options.down_for), *aim]
            for nth, (kind, file) in enumerate(zip(options.faults, files, strict=True))
        )
        os.environ["DURING"] = "".join(f"{shlex.join(harm)} & " for harm in harms) + "wait"
        options.flags = [*flags, *(f"--fault={file}" for file in files)]
        report = spread.play(options, Path(folder))
        faults = [json.loads(Path(file).read_text()) for file in files]
    print(spread.line(options.row, report))
    for outage, fault in zip([report["recovery"], *report.get("later_recoveries", [])], faults, strict=True):
        print("  " + line(outage, fault, options.by_step))
    sys.exit(not spread.is_right(report))


if __name__ == "__main__":
    main()
