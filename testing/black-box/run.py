#!/usr/bin/env python3
"""Runs a cluster under load and faults, records what its clients saw, and judges the record.

Exits with 0 if all is well, 1 if an answer was wrong, and 2 if only progress was lacking.
"""

import argparse
import asyncio
import logging
import os
import pathlib
import signal
import subprocess
import sys
import tempfile
import time

import judge
from batches import crew
from chores import CHORES, QUOTAS, Chores
from client import Record
from cluster import Cluster
from faults import EXTRAS, NAMES
from features import Features
from looks import lookers
from losses import LOSSES, Losses
from strains import STRAINS
from workload import ACCOUNTS, Workload

ROOT = pathlib.Path(__file__).resolve().parents[2]


def add_placement(parser):
    parser.add_argument("--placement", choices=["even", "default"], default="even", help="even makes the most loans; the nodes' default packs")
    parser.add_argument("--pack-to-percent", type=int, help="with --placement default; 5 or so makes cells split under a light load")
    parser.add_argument("--batches", action="store_true", help="slow handlers and more players, so that leaders run tasks in parallel")
    parser.add_argument("--one-cell", action="store_true", help="the world has no other, so that even a slow machine cannot spread the load")


def make_parser(description=__doc__):
    parser = argparse.ArgumentParser(description=description)
    parser.add_argument("--seed", type=int, default=1)
    parser.add_argument("--seconds", type=float, default=120)
    parser.add_argument("--nodes", type=int, default=3)
    parser.add_argument("--replicas", type=int, default=3)
    parser.add_argument("--faults", nargs="+", choices=sorted(set(NAMES + EXTRAS + STRAINS + LOSSES)), help="only these")
    parser.add_argument("--lose-node", action="store_true", help="half way, a node goes and others crash")
    parser.add_argument("--rebuild", action="store_true", help="replicas move as soon as a node is away")
    parser.add_argument("--power", action="store_true", help="a reboot loses what was not synced; not with old or damaged disks")
    parser.add_argument("--chores", nargs="+", choices=CHORES, default=[], help="add these players; not timers with quotas")
    parser.add_argument("--looks", action="store_true", help="add players whose tasks may run as remote reads")
    parser.add_argument("--moves", action="store_true", help="most sessions ask for hints, and follow them")
    parser.add_argument("--snapshot-rate", help="for the nodes, such as 512KiB, to make catching up take long")
    parser.add_argument("--open-files", type=int, default=512, help="each node's limit, in a run with `throng`")
    parser.add_argument("--features", action="store_true", help="add watches, messages, hooks, collections, tokens")
    parser.add_argument("--grace", type=int, default=3600, help="seconds; up to 60, the audit waits for expiry")
    add_placement(parser)
    parser.add_argument("--binary", default=str(ROOT / "target/release/independent"))
    parser.add_argument("--out", help="a new folder for the record and the nodes' logs")
    return parser


def parse(parser):
    options = parser.parse_args()
    options.out = options.out or str(ROOT / f"target/independent/{options.seed}-{int(time.time())}")
    return options


async def supervise(cluster, record):
    """Starts again any node that stops by itself, and notes the nodes' memory and the machine's load."""
    while True:
        await asyncio.sleep(1)
        for node in cluster.nodes:
            if node.process and node.may_leave and node.has_left():
                node.process = None
            elif node.process and node.process.poll() is not None:
                last_words = node.last_words()
                rightly = node.full and node.process.returncode == 1 and "No space left" in last_words
                rightly |= node.may_fail and node.process.returncode == 1 and "disk" in last_words
                is_refused = node.process.returncode == -signal.SIGABRT or node.process.returncode == 1 and "cannot start a thread" in last_words
                is_starved = node.may_starve and is_refused and "memory allocation of" in node.life()
                if node.may_be_killed and (node.process.returncode == -signal.SIGKILL or is_starved):
                    rightly, node.kills = True, node.kills + 1
                record.add("rotten", node.name, node.rotten_files())
                record.add("note" if rightly else "exit", node.name, [node.process.returncode, last_words])
                node.process = None
                node.start()
            elif node.process:
                record.add("gauge", node.name, {"MiB": node.megabytes(), "load": int(os.getloadavg()[0])})


async def keep_count(faults):
    """A node's counters die with its process, so they are read often."""
    while True:
        await faults.count()
        await asyncio.sleep(2)


async def finishes(job, seconds):
    try:
        await asyncio.wait_for(job, seconds)
        return True
    except asyncio.TimeoutError:
        return False


async def exercise(cluster, record, options):
    for node in cluster.nodes:
        node.command += QUOTAS * ("quotas" in options.chores)
    await cluster.start()
    if late := await cluster.ready(60):
        sys.exit(f"the cluster did not start: {late}")
    workload = Workload(record, cluster.nodes, options.seed)
    faults = Losses(cluster, workload, record, options)
    supervisor = asyncio.gather(supervise(cluster, record), keep_count(faults))
    players = asyncio.gather(*(workload.player(f"p{i % ACCOUNTS}") for i in range(8 if options.batches else 2 * ACCOUNTS)))
    features = Features(workload, options)
    if options.features:
        players = asyncio.gather(players, await features.start())
    chores = Chores(workload, options)
    players = asyncio.gather(players, chores.start(), *lookers(workload, options), *crew(workload, options))
    await asyncio.sleep(3)
    end = time.monotonic() + options.seconds
    await faults.run(lambda: time.monotonic() > end - options.lose_node * options.seconds / 2)
    if options.lose_node:
        lost = await faults.lose_node(lambda: time.monotonic() > end)
        if late := await cluster.ready(40):
            record.add("stall", f"the lost node {lost.name} had to come back for the audit", late)
            lost.start()
    await faults.settle()
    await conclude(workload, players, features, chores, options)
    await dismiss(supervisor, cluster)


async def dismiss(supervisor, cluster):
    """The audit itself may have met damage and stopped a node. That is first noticed, and the node is given time to start again."""
    await asyncio.sleep(1.5)
    await cluster.ready(10)
    supervisor.cancel()
    await asyncio.gather(supervisor, return_exceptions=True)


async def conclude(workload, players, features, chores, options):
    """Ends the play, and audits."""
    record = workload.record
    for node in workload.nodes:
        record.add("census", node.name, (await node.page("/census"))[1])
        record.add("status", node.name, (await node.page("/status"))[1])
    workload.playing = False
    if not await finishes(players, 40):
        record.add("stall", "tasks had no answer 40 s after the last fault", None)
    if options.chores and not (await finishes(chores.finish(), 400) and await finishes(chores.audit(), 60)):
        record.add("stall", "the audit of the chores did not finish", None)
    was_read = await finishes(workload.audit(), 60)

    async def audit_lists():
        if was_read and await finishes(workload.reread(), 60):
            record.add("audited", None, None)
        else:
            record.add("stall", "the audit did not finish in 60 s", None)

    async def audit_features():
        """Its tasks append to no list, so the later readings need no exception for them."""
        if options.features and not await finishes(features.audit(), 60 + options.grace * (options.grace <= 60)):
            record.add("stall", "the audit of the features did not finish", None)

    await asyncio.gather(audit_lists(), audit_features())
    if not await finishes(workload.look_for_missing_timers(), 90):
        record.add("stall", "the search for missing timers did not finish", None)


async def main(options, exercise=exercise):
    asyncio.get_running_loop().add_signal_handler(signal.SIGTERM, asyncio.current_task().cancel)
    os.makedirs(options.out)
    record = Record(f"{options.out}/record.jsonl")
    record.moves = options.moves
    record.add("options", None, vars(options))
    with tempfile.TemporaryDirectory(prefix="independent-") as data:
        cluster = Cluster(options, data)
        try:
            await exercise(cluster, record, options)
        finally:
            await cluster.stop()
            record.add = lambda *_: None
            record.file.close()


def isolate():
    """Starts this program again in a network and mounts of its own, unless it has them."""
    if not os.environ.get("INDEPENDENT_ISOLATED"):
        os.environ["INDEPENDENT_ISOLATED"] = "1"
        unshare = ["unshare", "-nm"] if os.geteuid() == 0 else ["unshare", "-rnm"]
        os.execvp("unshare", [*unshare, sys.executable, *sys.argv])
    subprocess.run("mount -t tmpfs none /dev/shm".split(), check=True)


if __name__ == "__main__":
    options = parse(make_parser())
    isolate()
    logging.getLogger("asyncio").setLevel(logging.ERROR)
    asyncio.run(main(options))
    sys.exit(judge.report(f"{options.out}/record.jsonl"))
