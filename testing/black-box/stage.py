#!/usr/bin/env python3
"""Like run.py, but stages one story in place of random faults. The stories are the methods in stages/, and runs.txt has their flags.

A variant called `control` differs from the others in one thing. It shows that a failure comes from that thing, and not from the staging.
Exits with 0 if all is well, 1 if a promise was broken, and 2 if only progress was lacking.
"""

import asyncio
import importlib
import logging
import sys

import judge
import run
from batches import crew
from chores import Chores
from features import Features
from fleet import amended
from looks import lookers
from stages import STAGES
from workload import ACCOUNTS, Workload


def parse():
    parser = run.make_parser(__doc__)
    parser.add_argument("stage", choices=sorted(STAGES))
    parser.add_argument("--how", default="", help="the variant")
    parser.add_argument("--players", type=int, default=24)
    parser.add_argument("--share", type=int, default=1, help="--cells-per-node, for `zones`")
    parser.add_argument("--msgpack", action="store_true", help="half of the connections speak MessagePack")
    parser.add_argument("--old-binary", help="the program of an earlier release, for `older_release` and `from_format_6`")
    parser.add_argument("--node-flags", default="", help="such as simulate_round_trip_ms=4,memory=1GiB")
    return run.parse(parser)


async def exercise(cluster, record, options):
    """A stage may have a `prepare_` method, for before the nodes start, and a `before_` one, for before the players do."""
    record.packer = options.msgpack and importlib.import_module("msgpack")
    for node in cluster.nodes:
        node.command = amended(node.command, **dict(flag.split("=") for flag in options.node_flags.split(",") if flag))
    workload = Workload(record, cluster.nodes, options.seed)
    stage = STAGES[options.stage](cluster, workload, record, options)
    getattr(stage, f"prepare_{options.stage}", lambda: None)()
    await cluster.start()
    if late := await cluster.ready(60):
        sys.exit(f"the cluster did not start: {late}")
    supervisor = asyncio.gather(run.supervise(cluster, record), run.keep_count(stage))
    if before := getattr(stage, f"before_{options.stage}", None):
        await before(options.how)
    players = asyncio.gather(*(workload.player(f"p{i % ACCOUNTS}") for i in range(options.players)))
    features, chores = Features(workload, options), Chores(workload, options)
    if options.features:
        players = asyncio.gather(players, await features.start())
    players = asyncio.gather(players, chores.start(), *lookers(workload, options), *crew(workload, options))
    with stage.watching("without faults"):
        await asyncio.sleep(4)
    if not await run.finishes(getattr(stage, options.stage)(options.how), 500):
        record.add("stall", "the stage did not come to its end", None)
    await stage.settle()
    await run.conclude(workload, players, features, chores, options)
    await run.dismiss(supervisor, cluster)


if __name__ == "__main__":
    options = parse()
    run.isolate()
    logging.getLogger("asyncio").setLevel(logging.ERROR)
    asyncio.run(run.main(options, exercise))
    sys.exit(judge.report(f"{options.out}/record.jsonl"))
