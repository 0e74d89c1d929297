#!/usr/bin/env python3
"""Plays against a new world on other machines, which you harm meanwhile, and judges the record. See machine.sh.

Exits with 0 if all is well, 1 if an answer was wrong, and 2 if only progress was lacking.
"""

import argparse
import asyncio
import gc
import itertools
import json
import logging
import multiprocessing
import os
import shutil
import sys
import time

import judge
from chores import Chores
from client import Record
from cluster import Cluster, Node
from features import Features
from looks import lookers
from losses import Losses
from run import ROOT, conclude, finishes, keep_count
from strains import Strains
from workload import ACCOUNTS, TIMER_PAUSE, Workload

TRICKLERS = 8


def parse():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("hosts", help="with commas, as they were given to machine.sh")
    parser.add_argument("--seconds", type=float, default=120, help="by then the harm must be over, and every node started")
    parser.add_argument("--seed", type=int, default=1)
    parser.add_argument("--crowds", type=int, default=2, help="further processes, each with 48 players and 8 who trickle")
    parser.add_argument("--features", action="store_true", help="for nodes that have INDEPENDENT_GRACE=3600")
    parser.add_argument("--moves", action="store_true", help="most sessions ask for hints; with --features none may come")
    parser.add_argument("--looks", action="store_true", help="add players whose tasks may run as remote reads")
    parser.add_argument("--chores", nargs="+", choices=["timers", "names"], default=[], help="add these players")
    parser.add_argument("--out", help="a new folder for the record")
    parser.set_defaults(grace=3600, replicas=3)
    options = parser.parse_args()
    options.out = options.out or str(ROOT / f"target/independent/{options.seed}-{int(time.time())}")
    return options


class FarNode(Node):
    def __init__(self, host):
        self.name, self.ip, self.process = host, host, True


class FarCluster(Cluster):
    def __init__(self, options):
        self.nodes, self.spare = [FarNode(host) for host in options.hosts.split(",")], None


async def inspect_world(options):
    """Tags begin anew in each run, so the world must too. What is asked here is not recorded."""
    cluster = FarCluster(options)
    if late := await cluster.ready(60):
        return f"the cluster did not start: {late}"
    with Workload(Record(os.devnull), cluster.nodes, options.seed).session("auditor") as session:
        if (await session.call("audit", {"name": "boss", "page": 0})).get("reply") != [0, []]:
            return "this world has been played in: start the cluster with empty folders"
        if ((await session.call("diaries", {"account": "nobody"}))["type"] == "committed") != options.features:
            return "give --features if, and only if, the nodes have INDEPENDENT_GRACE"


def share(options, start, number):
    """The workload of one process. All have the same clock, and no tag or connection's number in common."""
    record, processes = Record(f"{options.out}/part{number}"), options.crowds + 1
    record.start, record.moves, record.connections = start, options.moves, itertools.count(number + 1, processes)
    workload = Workload(record, FarCluster(options).nodes, f"{options.seed} {number}")
    workload.tags = itertools.count(2 * number + 2, 2 * processes)
    return workload


def usual_players(workload):
    return asyncio.gather(*(workload.player(f"p{i % ACCOUNTS}") for i in range(2 * ACCOUNTS)))


def close(record):
    record.add = lambda *_: None
    record.file.close()


async def crowd(options, start, number):
    """Plays for as long as the harm may last, and then waits for its answers."""
    workload = share(options, start, number)
    strains = Strains(FarCluster(options), workload, workload.record, options)
    players = usual_players(workload)
    jobs = [strains.trickler(f"trickler{number}-{i}") for i in range(TRICKLERS)]
    if options.looks and number == 1:
        jobs += strains.far_readers()
    others = [asyncio.create_task(job) for job in jobs]
    await asyncio.sleep(start + options.seconds - time.monotonic())
    workload.playing = False
    for other in others:
        if not other.cancel():
            other.result()
    if not await finishes(players, 40):
        workload.record.add("stall", "tasks had no answer 40 s after the last fault", None)
    with open(f"{options.out}/lists{number}", "w") as file:
        json.dump(sorted(workload.lists), file)
    close(workload.record)


async def observe(node, record):
    """Notes when a node stops being ready, and when it is again. Nothing is judged by this."""
    was = 200
    while True:
        if (status := (await node.page("/readyz"))[0]) != was:
            record.add("seen", node.name, was := status)
            print(f"{time.monotonic() - record.start:.1f} s: {node.name} is", {0: "silent", 200: "ready"}.get(status, "not ready"))
        await asyncio.sleep(0.2)


async def lead(options, start, crowds):
    workload, cluster = share(options, start, 0), FarCluster(options)
    record = workload.record
    record.add("options", None, vars(options))
    faults, features, chores = Losses(cluster, workload, record, options), Features(workload, options), Chores(workload, options)
    observers = asyncio.gather(keep_count(faults), *(observe(node, record) for node in cluster.nodes))

    async def play_features():
        if options.features:
            await (await features.start())

    players = asyncio.gather(usual_players(workload), play_features(), chores.start(), *lookers(workload, options))
    print(f"playing for {options.seconds:.0f} s from {time.time() - (time.monotonic() - start):.1f}, in Unix time")
    await asyncio.sleep(start + options.seconds - time.monotonic())
    await faults.settle()
    await faults.goes_on("the harm")
    await asyncio.sleep(TIMER_PAUSE)  # Any timer may have waited for a lost cell. Those that are set from now on have not.
    for number, process in enumerate(crowds, 1):
        await asyncio.to_thread(process.join)
        with open(path := f"{options.out}/lists{number}") as file:
            workload.lists.update(json.load(file))
        os.remove(path)
    await conclude(workload, players, features, chores, options)
    observers.cancel()
    await asyncio.gather(observers, return_exceptions=True)
    close(record)


def main(options):
    if wrong := asyncio.run(inspect_world(options)):
        sys.exit(wrong)
    os.makedirs(options.out)
    start, fork = time.monotonic(), multiprocessing.get_context("fork")
    crowds = [fork.Process(target=lambda n=n: asyncio.run(crowd(options, start, n + 1)), daemon=True) for n in range(options.crowds)]
    for process in crowds:
        process.start()
    asyncio.run(lead(options, start, crowds))
    with open(f"{options.out}/record.jsonl", "wb") as record:
        for number in range(options.crowds + 1):
            with open(path := f"{options.out}/part{number}", "rb") as part:
                shutil.copyfileobj(part, record)
            os.remove(path)


if __name__ == "__main__":
    options = parse()
    sys.stdout.reconfigure(line_buffering=True)
    logging.getLogger("asyncio").setLevel(logging.ERROR)
    main(options)
    gc.disable()  # It would spend most of the time walking the history.
    sys.exit(judge.report(f"{options.out}/record.jsonl"))
