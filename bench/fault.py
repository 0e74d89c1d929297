#!/usr/bin/env python3
"""Usage: fault.py kill|pause|stop|cut|lossy|stutter|slow|sync AT_S FOR_S [KEY]

Does the harm for failover.sh, to the cluster in the folder WORLD, and says what it did in the file FAULT.
It hits the node that owns KEY, or else the one that commits the most.
`stop` is SIGTERM. `stutter` pauses it for 20 to 80 ms, three times a second. `sync` holds up every node's syncs: see storms.sh.
`slow` lets it run for only SHARE (0.5) of every 4 ms, as on a host that steals its time, and prints the share that it really had.
`lossy` drops LOSS (0.02) of the packets on its connections with other nodes, each way.
"""

import json
import os
import random
import re
import signal
import subprocess
import sys
import time
import urllib.request
from concurrent.futures import ThreadPoolExecutor
from datetime import datetime
from pathlib import Path
from typing import Any

WORLD = Path(os.environ["WORLD"])
NODES = json.loads((WORLD / "cluster.json").read_text())["nodes"]
SHARE = float(os.environ.get("SHARE", "0.5"))
LOSS = float(os.environ.get("LOSS", "0.02"))
HTTP = urllib.request.build_opener(urllib.request.ProxyHandler({}))


def now_us():
    return time.time_ns() // 1000


def await_start():
    """The load generator says "connecting" once its players are in, just before it starts."""
    log = WORLD / "load.log"
    while "connecting" not in (said := log.read_text() if log.exists() else ""):
        if "error:" in said:
            sys.exit("there was no run to disturb")
        time.sleep(0.05)


def census(key=None):
    """Each node's answer, unparsed, so that the fault can follow at once."""
    query = f"?key={key}" if key else ""
    with ThreadPoolExecutor(len(NODES)) as pool:
        return list(pool.map(lambda node: HTTP.open(f"{node['admin']}/census{query}", timeout=10).read(), NODES))


def owner(key):
    cells = [(index, cell, answer["home"])
             for index, answer in enumerate(map(json.loads, census(key))) for cell in answer["cells"]]
    hosts = [index for index, cell, _ in cells if key in cell["guests"]]
    return (hosts + [index for index, cell, home in cells if cell["cell"] == home])[0]


def busiest() -> int:
    def commits() -> list[int]:
        statuses = (json.load(HTTP.open(f"{node['admin']}/status", timeout=10)) for node in NODES)
        return [status["counters"].get("tasks_committed", 0) for status in statuses]

    before = commits()
    time.sleep(0.3)
    rises = [now - then for now, then in zip(commits(), before, strict=True)]
    return rises.index(max(rises))


def stutter(pid: int, for_s: float) -> None:
    for _ in range(round(3 * for_s)):
        stall_s = random.uniform(0.02, 0.08)
        os.kill(pid, signal.SIGSTOP)
        time.sleep(stall_s)
        os.kill(pid, signal.SIGCONT)
        time.sleep(1 / 3 - stall_s)


def slow(pid: int, for_s: float) -> None:
    period_s, stopped_s, began = 0.004, 0.0, time.monotonic()
    signal.signal(signal.SIGTERM, lambda *_: sys.exit(1))
    while (ran_s := time.monotonic() - began - stopped_s) + stopped_s < for_s:
        # Sleeps are late on a busy machine, so each stop makes up for what the earlier ones were off by.
        if (owed_s := ran_s * (1 - SHARE) / SHARE - stopped_s) > 0:
            stopped_at = time.monotonic()
            try:
                os.kill(pid, signal.SIGSTOP)
                time.sleep(min(owed_s, period_s))
            finally:
                os.kill(pid, signal.SIGCONT)
            stopped_s += time.monotonic() - stopped_at
        time.sleep(period_s * SHARE)
    print(f"the slow node ran for {ran_s / (ran_s + stopped_s):.0%} of the time", flush=True)


def has_ended(pid: int) -> bool:
    try:
        return not Path(f"/proc/{pid}/cmdline").read_bytes()
    except OSError:
        return True


def restart(index: int) -> None:
    """The new pid goes into cluster.json, for the next fault."""
    cluster = json.loads((WORLD / "cluster.json").read_text())
    node = cluster["nodes"][index]
    while not has_ended(node["pid"]):
        time.sleep(0.05)
    with open(WORLD / f"{node['name']}.log", "a") as log:
        node["pid"] = subprocess.Popen(node["command"], stdin=subprocess.DEVNULL, stdout=log, stderr=log, start_new_session=True).pid
    (WORLD / "cluster.json").write_text(json.dumps(cluster))


def port(node, flag):
    return node["command"][node["command"].index(flag) + 1].rsplit(":", 1)[1]


def rules_to_lose(node: Any) -> str:
    """A connection that stalls is replaced, so these hit all between nodes but those that the others have with each other."""
    peers, own = [port(each, "--peer-listen") for each in NODES], port(node, "--peer-listen")
    calls = subprocess.check_output(["ss", "-Htnp", " or ".join(f"dport = :{it}" for it in peers if it != own)], text=True)
    sound = ", ".join({line.split()[3].rsplit(":", 1)[1] for line in calls.splitlines() if f"pid={node['pid']}," not in line})
    drop = f"{{ {', '.join(peers)} }} numgen random mod 10000 < {round(10_000 * LOSS)} drop"
    return f"""table ip fault {{ chain input {{
        type filter hook input priority 0;
        tcp sport {{ {sound} }} accept;
        tcp dport {{ {sound} }} accept;
        tcp sport {drop};
        tcp dport {drop};
    }}; }}"""


def rules_to_cut(node):
    """All nodes share an address, so the node's own calls are known by their ports, and nobody may make new ones."""
    served = {port(node, "--listen"), port(node, "--admin-listen")}
    sockets = subprocess.check_output(["ss", "-Htnp", *(f"sport != :{p}" for p in served)], text=True)
    own = {re.search(r":(\d+)", line)[1] for line in sockets.splitlines() if f"pid={node['pid']}," in line}
    cut = ", ".join(own | {port(node, "--peer-listen")})
    called = ", ".join({port(each, flag) for each in NODES for flag in ("--peer-listen", "--etcd")})
    players = ", ".join(port(each, "--listen") for each in NODES)
    return f"""table ip fault {{ chain input {{
        type filter hook input priority 0;
        tcp dport {{ {players} }} accept;
        tcp sport {{ {players} }} accept;
        tcp sport {{ {cut} }} drop;
        tcp dport {{ {cut} }} drop;
        tcp dport {{ {called} }} tcp flags syn drop;
    }}; }}"""


def logged(words: str, since_us: int) -> list[tuple[int, str]]:
    """How many milliseconds later each node has logged these words."""
    lines = ((node["name"], it) for node in NODES for it in (WORLD / f"{node['name']}.log").read_text(errors="replace").splitlines())
    times = ((datetime.fromisoformat(line.split("Z")[0] + "+00:00").timestamp(), name) for name, line in lines if words in line)
    return sorted((round(1000 * at - since_us / 1000), name) for at, name in times if at * 1e6 >= since_us)


def main(kind, at_s, for_s, key=None):
    if kind == "slow" and not 0 < SHARE <= 1:
        sys.exit("SHARE must be over 0, and at most 1")
    await_start()
    time.sleep(max(0, float(at_s) - 0.5))
    index = owner(key) if key else busiest()
    node = json.loads((WORLD / "cluster.json").read_text())["nodes"][index]
    if kind in ("cut", "lossy"):
        # The rules are loaded asleep, so that waking them is quick.
        asleep = (rules_to_cut if kind == "cut" else rules_to_lose)(node).replace("{", "{ flags dormant;", 1)
        subprocess.run(["nft", "-f", "-"], input=asleep, text=True, check=True)
    time.sleep(0.5)

    fault = {"kind": kind, "node": node["name"], "index": index, "census_unix_us": now_us()}
    answers = census()
    fault["at_unix_us"] = now_us()
    if kind in ("cut", "lossy"):
        subprocess.run(["nft", "add table ip fault"], check=True)
    elif kind == "sync":
        Path(os.environ["HANG_WHILE"]).touch()
    elif kind == "stutter":
        stutter(node["pid"], float(for_s))
    elif kind == "slow":
        slow(node["pid"], float(for_s))
    else:
        os.kill(node["pid"], {"kill": signal.SIGKILL, "stop": signal.SIGTERM, "pause": signal.SIGSTOP}[kind])
    time.sleep(0 if kind in ("stutter", "slow") else float(for_s))

    fault["back_unix_us"] = now_us()
    if kind in ("cut", "lossy"):
        subprocess.run(["nft", "delete table ip fault"], check=True)
    elif kind == "pause":
        os.kill(node["pid"], signal.SIGCONT)
    elif kind == "sync":
        Path(os.environ["HANG_WHILE"]).unlink()
    elif kind in ("kill", "stop"):
        restart(index)
    fault["elected"] = logged(": leading term=", fault["at_unix_us"])
    fault["shunned"] = logged("is shunned as a leader", fault["at_unix_us"])
    Path(os.environ["FAULT"]).write_text(json.dumps({**fault, "census": [json.loads(it) for it in answers]}))


main(*sys.argv[1:])
