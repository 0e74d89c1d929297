#!/usr/bin/env python3
"""Takes the steps of reshape.sh, and says when each ended and how even the nodes' loads were."""

import argparse
import json
import os
import subprocess
import threading
import time
import urllib.request

WORLD = os.environ["WORLD"]


def nodes():
    with open(f"{WORLD}/cluster.json") as file:
        return json.load(file)["nodes"]


def ask(node, page):
    try:
        return json.load(urllib.request.urlopen(f"{node['admin']}/{page}", timeout=1))
    except OSError:
        return None


def committed():
    statuses = filter(None, (ask(node, "status") for node in nodes()))
    return {status["name"]: status["counters"].get("tasks_committed", 0) for status in statuses}


def cluster(verb, *words):
    command = [nodes()[0]["command"][0], "cluster", verb, "--dir", WORLD, *words]
    done = subprocess.run(command, capture_output=True, text=True)
    assert done.returncode == 0, done.stderr


def is_in_shape():
    world = ask(nodes()[0], "map")
    is_open = all(cell["stage"] == "open" for cell in world["cells"].values())
    shares = sum(node["profile"]["share"] for node in world["nodes"])
    return is_open and not world["moves"] and len(world["cells"]) == shares


def watch_balance(busiest):
    while True:
        before = committed()
        time.sleep(10)
        rates = [max(count - before.get(name, 0), 0) for name, count in committed().items()]
        busiest.append(max(rates) * len(rates) / sum(rates) if sum(rates) else 0)


def main():
    parser = argparse.ArgumentParser(allow_abbrev=False)
    parser.add_argument("steps")
    parser.add_argument("--players", type=int, required=True)
    parser.add_argument("--warm-up", type=float, default=10)
    options, _ = parser.parse_known_args()
    while sum(ask(node, "status")["sessions"] for node in nodes()) < options.players:
        time.sleep(0.1)
    time.sleep(options.warm_up + 1)

    start, busiest, founders, ends = time.time(), [], len(nodes()), []
    threading.Thread(target=watch_balance, args=[busiest], daemon=True).start()
    for step in options.steps.split():
        verb, _, number = step.partition(":")
        if verb == "add":
            cluster("add", "--nodes", number)
            while not is_in_shape():
                time.sleep(0.2)
        elif verb == "drain":
            cluster("drain", *(node["name"] for node in nodes()[founders:]))
        elif verb == "restart":
            cluster("restart")
        else:
            time.sleep(float(number))
        ends.append(f"{step} at {time.time() - start:.0f} s")
    print("  ended:", ", ".join(ends))
    print("  busiest node over the mean, each 10 s:", *(f"{it:.2f}" for it in busiest))


main()
