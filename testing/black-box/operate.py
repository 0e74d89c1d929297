#!/usr/bin/env python3
"""Operates a cluster under load and faults, restores its backups, and judges what the clients of each world saw.

Exits with 0 if all is well, 1 if an answer was wrong, and 2 if only progress was lacking.
"""

import argparse
import asyncio
import contextlib
import datetime
import logging
import os
import random
import re
import shutil
import signal
import sys
import tempfile
import time

import bucket
import judge_operations
from batches import crew
from chores import Chores
from client import Record
from features import Features
from fleet import Fleet, amended, run
from looks import lookers
from observers import LONGEST_TIMER, Observers, damaged_copies, repeat_ids, resume_sessions, sharing, source
from operations import BLOWS, OPERATIONS, Operations, Stuck
from run import ROOT, add_placement, finishes, isolate, keep_count
from strains import Strains
from workload import ACCOUNTS, Workload


def parse():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--seed", type=int, default=1)
    parser.add_argument("--seconds", type=float, default=120, help="no operation begins after this")
    parser.add_argument("--nodes", type=int, default=3)
    parser.add_argument("--replicas", type=int, default=3)
    parser.add_argument("--operations", nargs="+", choices=OPERATIONS, help="only these")
    parser.add_argument("--blows", nargs="+", choices=sorted(set(BLOWS)), help="only these faults, where any is allowed")
    parser.add_argument("--restores", type=int, default=1, help="how many of the backups are restored")
    parser.add_argument("--backups", choices=["command", "shared", "bucket", "cuts"], default="command", help="the nodes copy `shared` and `bucket`; `cuts` follow the world")
    parser.add_argument("--recover", choices=["in_turn", "at_once", "behind"], help="at the end, a majority is lost")
    parser.add_argument("--power", action="store_true", help="a reboot loses what was not synced; not with old or damaged disks")
    parser.add_argument("--chores", nargs="+", choices=["timers", "names", "calls", "events", "ranks"], default=[], help="in the first world")
    parser.add_argument("--secure", action="store_true", help="TLS between nodes, and tokens for the admin port")
    parser.add_argument("--looks", action="store_true", help="add players whose tasks may run as remote reads")
    parser.add_argument("--snapshot-rate", default="2MiB")
    parser.add_argument("--move-rate", default="512KiB")
    parser.add_argument("--grace", type=int, default=3600, help="seconds; up to 60, the audit waits for expiry")
    add_placement(parser)
    parser.add_argument("--binary", default=str(ROOT / "target/release/independent"))
    parser.add_argument("--restore-binary", help="another build, which restores the backups and runs their worlds")
    parser.add_argument("--out", help="a new folder for the records and the nodes' logs")
    parser.set_defaults(features=True, faults=None, lose_node=False, rebuild=False)
    options = parser.parse_args()
    options.out = options.out or str(ROOT / f"target/independent/{options.seed}-{int(time.time())}")
    return options


class World:
    """A record, and the players and faults of one world. One that follows another shares its clock and its tags."""

    def __init__(self, fleet, options, before=None):
        self.fleet, self.options, self.jobs = fleet, options, []
        self.record = Record(f"{options.out}/record.jsonl")
        self.workload = Workload(self.record, fleet.nodes, options.seed)
        if before:
            self.record.start, self.workload.tags = before.record.start, before.workload.tags
            self.workload.lists.update(before.workload.lists)
        self.record.add("options", None, vars(options))
        self.features = Features(self.workload, options)
        self.chores = Chores(self.workload, options)
        if before:
            self.chores.inherit(before.chores)
        self.operations = Operations(fleet, self.workload, self.record, options)

    def spawn(self, job):
        self.jobs.append(asyncio.ensure_future(job))
        return self.jobs[-1]

    async def __aenter__(self):
        self.spawn(self.fleet.supervise(self.record))
        return self

    async def __aexit__(self, *_):
        for job in self.jobs + self.features.audience:
            job.cancel()
        await asyncio.wait(self.jobs + self.features.audience)
        self.record.add = lambda *_: None
        self.record.file.close()
        for job in self.jobs:
            if not job.cancelled():
                job.result()

    def play(self, *more):
        async def features():
            await (await self.features.start())

        async def everybody():
            players = [self.workload.player(f"p{i % ACCOUNTS}") for i in range(8 if self.options.batches else 2 * ACCOUNTS)]
            await asyncio.gather(*players, features(), *more, *lookers(self.workload, self.options), *crew(self.workload, self.options))

        self.players = self.spawn(everybody())
        if (self.options.looks or self.options.batches) and not self.options.secure:
            self.spawn(keep_count(Strains(self.fleet, self.workload, self.record, self.options)))

    async def audit(self, timers=0):
        await self.operations.settle()
        self.workload.playing = False
        if not await finishes(self.players, 40):
            self.record.add("stall", "tasks had no answer 40 s after the last fault", None)
        await asyncio.sleep(timers)
        if self.options.chores and not (await finishes(self.chores.finish(), 400) and await finishes(self.chores.audit(), 60)):
            self.record.add("stall", "the audit of the chores did not finish", None)
        if await finishes(self.workload.audit(), 60):
            self.record.add("audited", None, None)
        else:
            self.record.add("stall", "the audit did not finish in 60 s", None)
        if not await finishes(self.features.audit(), 60 + self.options.grace * (self.options.grace <= 60)):
            self.record.add("stall", "the audit of the features did not finish", None)


def sequel_options(options, name, **changes):
    os.mkdir(f"{options.out}/{name}")
    changes.update(out=f"{options.out}/{name}", seed=f"{options.seed} {name}")
    return argparse.Namespace(**{**vars(options), **changes})


async def operate(world, observers):
    """Returns the nodes that were lost for good, and since when tasks may be lost with them."""
    options, operations = world.options, world.operations
    await observers.load_ballast()
    world.play(observers.set_timers(), observers.inspect(), world.chores.start())
    backups = [observers.follow(), observers.note_cuts()] if options.backups == "cuts" else [observers.back_up(0), observers.back_up(1)]
    watchers = [world.spawn(job) for job in (observers.record_traffic(), *backups)]
    await asyncio.sleep(6)
    end = time.monotonic() + options.seconds
    with contextlib.suppress(Stuck):
        await operations.run(lambda: time.monotonic() > end)
    observers.over = True
    await asyncio.gather(*watchers)
    if observers.backups:
        outcome = await world.fleet.tool("restore", *source(observers.backups[0]), seconds=30)
        operations.refused("a restore goes over a live world", outcome, "world")
    if not options.recover:
        return await world.audit(LONGEST_TIMER - 4)
    await operations.settle()
    await asyncio.sleep(-time.time() % 1)  # nftables tells the time in whole seconds.
    moment = round(time.time()) + 5
    loss = time.monotonic() + moment - time.time()
    safe = loss - 5 - world.record.start
    lost = operations.pick(max(operations.minority + 1, len(world.fleet.nodes) - operations.minority - 1))
    if options.recover == "behind":
        # The rules are in place beforehand, so all links go at one instant, which the judge knows.
        await operations.cut(operations.across(lost), f"meta time >= {moment}")
        world.record.add("severed", None, loss - world.record.start)
    await asyncio.sleep(loss - time.monotonic() + 1.5 * (options.recover == "behind"))
    for node in lost:
        node.departed = True
        node.send(signal.SIGKILL)
        node.dying, node.process = node.process, None
        if options.recover == "in_turn":
            await asyncio.sleep(1.5)
    await asyncio.sleep(1)
    await operations.cut([])
    for node in lost if options.recover == "behind" else []:
        world.record.add("elected", node.name, [loss - world.record.start + at - moment for at in began_to_lead(node) if at > moment])
    world.record.add("abandoned", [node.name for node in lost], None)
    return lost, safe


def began_to_lead(node):
    """The times of day. A node logs that before its new leader runs anything."""
    stamps = re.findall(r"^(\S+) +INFO cell\S+ leading term=", node.life(), re.MULTILINE)
    return [datetime.datetime.fromisoformat(stamp).timestamp() for stamp in stamps]


async def recover(first, past, lost, safe):
    fleet, options = first.fleet, sequel_options(first.options, "recovered")
    async with World(fleet, options, first) as world:
        world.record.add("origin", "recover", {"began": safe, "ended": None})
        await asyncio.sleep(7)
        words = ["recover", "--lost", ",".join(node.name for node in lost), "--accept-data-loss"]
        for seconds in (world.operations.rng.uniform(0.05, 8), 150):
            status, said = await fleet.tool(*words, seconds=seconds)
            world.record.add("command", "recover", [status, said[-1500:]])
        if status:
            salvage, advice = f"{fleet.data}/salvage", said.rpartition("--to DIR")[2].partition("`")[0]
            status, said = await fleet.tool("backup", "--to", salvage, *(advice.split() or ["--salvage"]))
            if not status:
                world.record.add("checked", salvage, await run([options.binary, "restore", "--check", "--from", salvage], 60))
            world.record.add("stall" if status else "note", "the world cannot go on, and is salvaged", said[-600:])
            return world.record.add("abandoned", None, None)
        world.play(repeat_ids(world, past, safe))
        for node in lost:
            if world.operations.rng.random() < 0.5:
                shutil.rmtree(node.data)
            node.departed = False
            node.start()
        await world.operations.settle()
        await asyncio.sleep(10)
        await world.operations.amid(asyncio.sleep(0), ["pause", "split", "kill"], least=6)
        await world.audit()


async def restore(first, past, backup, other, number):
    """Players knock from the start. Damaged copies are tried first, and the tool and the nodes crash as it loads."""
    rng = random.Random(f"restore {first.options.seed} {number}")
    nodes = rng.choice([n for n in (3, 4, 5, 6) if n != backup["nodes"]])
    options = sequel_options(first.options, f"restored-{number}", nodes=nodes, replicas=3)
    options.binary = options.restore_binary or options.binary
    fleet = Fleet(options, f"{first.fleet.data}-{number}", ["--await-restore"])
    try:
        await fleet.start()
        async with World(fleet, options, first) as world:
            operations, record = world.operations, world.record
            record.add("origin", "backup", backup)
            probes = resume_sessions(world, past, backup), repeat_ids(world, past, backup["began"])
            world.play(*probes)
            await asyncio.sleep(3)
            for name, folder in () if "at" in backup else damaged_copies(backup["folder"], other["folder"], rng):
                operations.refused(name, await fleet.tool("restore", "--from", folder, *sharing(options), seconds=30), "backup")
                operations.refused(name, await run([options.binary, "restore", "--check", "--from", folder], 30))
            record.add("restoring", None, None)
            crash = world.spawn(crash_soon(operations))
            for seconds in (rng.uniform(0.05, 0.6), 60, 60, 60):
                status, said = await fleet.tool("restore", *source(backup), *sharing(options), seconds=seconds)
                record.add("command", "restore", [status, said[-400:]])
                if status == 0 or "holds a world already" in said:
                    break
                if "no node answers" in said:
                    await crash  # Or all tries are used up while every node is down.
                    await asyncio.sleep(1)
            await crash
            await operations.settle()
            await asyncio.sleep(3)
            outcome = await fleet.tool("restore", *source(other), seconds=30)
            if other is not backup:
                operations.refused("a restore goes over a restored world", outcome, "world")
            node = fleet.nodes[0]
            if os.path.exists(folder := f"{first.fleet.data}/{node.name}/data") and os.listdir(folder):
                async with node.down():
                    outcome = await run(amended(node.command, data=folder), 15)
                    operations.refused("a node has the old world's folder", outcome)
                await operations.settle()
            await operations.back_up(fleet.nodes)
            await operations.amid(asyncio.sleep(0), least=6)
            await world.audit()
    finally:
        await fleet.stop()
        shutil.rmtree(fleet.data)


async def crash_soon(operations):
    await operations.wait(0, 1)
    await operations.strike(operations.rng.choice(["kill", "kill_all"]))


async def main(options):
    asyncio.get_running_loop().add_signal_handler(signal.SIGTERM, asyncio.current_task().cancel)
    os.makedirs(options.out)
    async with contextlib.AsyncExitStack() as stack:
        data = stack.enter_context(tempfile.TemporaryDirectory(prefix="independent-"))
        if options.backups == "bucket":
            (minio := bucket.server(data, options.out)).start()
            stack.push_async_callback(minio.stop)
        fleet, past = Fleet(options, f"{data}/world"), None
        try:
            await fleet.start()
            if late := await fleet.ready(60):
                sys.exit(f"the cluster did not start: {late}")
            async with World(fleet, options) as first:
                observers = Observers(first)
                loss = await operate(first, observers)
            if loss:
                past = judge_operations.read(f"{options.out}/record.jsonl")
                await recover(first, past, *loss)
        finally:
            await fleet.stop()
        past = past or judge_operations.read(f"{options.out}/record.jsonl")
        backups = sorted(observers.backups, key=lambda backup: -judge_operations.turmoil(past, backup))
        for number, backup in enumerate(backups[: options.restores]):
            await restore(first, past, backup, backups[number - 1], number)
    return past


if __name__ == "__main__":
    options = parse()
    isolate()
    logging.getLogger("asyncio").setLevel(logging.ERROR)
    sys.exit(judge_operations.report(options.out, asyncio.run(main(options))))
