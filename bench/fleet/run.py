#!/usr/bin/env python3
"""Takes a list of machines through a fresh world, a run and its audit, for each build in turn, and prints a table.

From your own machine, over a remote shell. The builds and these scripts are copied, and the results brought home:

    run.py --via ssh --hosts a,b,c,d,e --servers 3 --players 6000 --runs 3 --build old=bin/old --build new=bin/new

With no remote shell, start the same command on every machine, with --index and its place in --hosts instead of --via.
They keep in step by themselves, and the first has the table and the reports.

It exits with 0 only if every run passed its check and its audit. bench/fleet/README.md has more.
"""

import argparse
import math
import re
import shlex
import signal
import sys
from pathlib import Path

import remote
from acts import DEEDS
from lockstep import OutOfStep
from machine import Machine
from plan import DEED_AT_S, DOWN_FOR_S, Build, Plan

# On rented machines, one loader's network gave out at about three times this.
TASKS_PER_LOADER_PER_S = 20_000


def build(text):
    name, _, rest = text.partition("=")
    if not re.fullmatch(r"\w[\w.-]*", name) or not rest.strip():
        raise argparse.ArgumentTypeError("write NAME=FOLDER, or 'NAME=FOLDER --node-flag ...'")
    folder, *flags = shlex.split(rest)
    return Build(name, Path(folder).expanduser().absolute(), flags)


def positive(text):
    if not text.isdigit() or int(text) == 0:
        raise argparse.ArgumentTypeError("write a whole number, from 1")
    return int(text)


def command_line():
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    add = parser.add_mutually_exclusive_group(required=True).add_argument
    add("--via", metavar="PREFIX", help="what runs a shell command on a host, such as 'ssh -i key'. "
        "The host goes in place of {}, or else after it")
    add("--index", type=int, metavar="I", help="this machine's place in --hosts, from 0")

    add = parser.add_argument_group("the machines").add_argument
    add("--hosts", required=True, type=lambda text: text.replace(",", " ").split(), metavar="A,B,...",
        help="their names or addresses, as they reach each other: first the servers, then the loaders")
    add("--servers", required=True, type=positive, metavar="N", help="how many of them are servers")
    add("--etcd-apart", action="store_true", help="give etcd the machine after the servers [it shares the first]")
    add("--nodes-per-server", type=positive, default=1, metavar="N", help="[1]")
    add("--zones", type=positive, metavar="N", help="how many the servers are dealt into, in turn [one for each]")
    add("--port", type=positive, default=7000, help="the first of about twenty to use [7000]")
    add("--state", type=Path, default="/var/tmp/tidefall", metavar="DIR",
        help="a folder on each machine, on the disk that is to be measured [/var/tmp/tidefall]")
    add("--results", type=Path, default="results", metavar="DIR", help="a new folder for reports and logs [results]")

    add = parser.add_argument_group("the runs").add_argument
    add("--build", type=build, action="append", metavar="NAME=FOLDER",
        help="a folder with tidefall and tidefall-load, and after it any flags for this build's nodes. "
        "Give several to have them take turns. One named floor is the floor, and needs only peers [target/release]")
    add("--runs", type=positive, default=1, metavar="N", help="how many of each build [1]")
    add("--acts", default=["peak"], type=lambda text: text.split(","), metavar="A,B,...",
        help=f"what is played in each world, in turn: scenarios, and peak with {', '.join(DEEDS)} [peak]")
    add("--players", required=True, type=positive, metavar="P")
    add("--accounts", type=positive, metavar="A", help="[4 for each player]")
    add("--shrunk", action="store_true", help="make each offline account about 1 KB, and not 20")
    add("--warm-up", type=int, default=30, metavar="S", help="[30]")
    add("--seconds", type=positive, default=60, metavar="S", help="the timed part [60]")
    add("--ramp", type=positive, metavar="S", help="players come in evenly over this long, and not all at once")
    add("--storm-rate", type=positive, default=30_000, metavar="N", help="the tasks a second that a storm adds [30000]")
    add("--seed", type=int, default=1, metavar="K", help="of each build's first run. The next has one more [1]")
    add("--login-s", type=positive, metavar="S", help="how long the players have to log in [8, and with no ramp 1 more for each 4,000]")
    add("--node-flags", type=shlex.split, default=[], metavar="FLAGS", help="for all builds: --node-flags='--memory 4GiB'")
    add("--loader-limit", type=positive, default=TASKS_PER_LOADER_PER_S, metavar="N",
        help="each loader must send fewer tasks a second than this [20000]")
    parser.add_argument("--until-input-ends", action="store_true", help=argparse.SUPPRESS)
    return parser


def main():
    parser = command_line()
    args = parser.parse_args()
    builds = args.build or [Build("this", Path(__file__).resolve().parents[2] / "target/release", [])]
    plan = Plan(builds=builds, **{name: getattr(args, name) for name in Plan.settings()})
    needed = math.floor(plan.most_tasks_per_s / args.loader_limit) + 1
    if len(plan.loader_hosts) < needed:
        parser.error(f"up to {plan.most_tasks_per_s:,.0f} tasks a second need {needed} loaders, to keep each below "
                     f"{args.loader_limit:,}, and --hosts leaves {len(plan.loader_hosts)}: add machines at its end")
    if DEEDS.keys() & plan.acts and (plan.servers - len(plan.newcomers) < 3 or plan.seconds <= DEED_AT_S + DOWN_FOR_S):
        parser.error(f"these --acts need three servers from the start, and --seconds over {DEED_AT_S + DOWN_FOR_S}")
    if len(set(plan.acts)) < len(plan.acts) or "grow" in plan.acts[1:]:
        parser.error("give each of the --acts once, and grow as the first")
    if len(set(plan.hosts)) < len(plan.hosts) or len({it.name for it in builds}) < len(builds):
        parser.error("a host or a build's name is given twice")
    if args.via is None and not 0 <= args.index < len(plan.hosts):
        parser.error(f"--index must be from 0 to {len(plan.hosts) - 1}")
    for program in (it.folder / name for it in builds for name in it.programs):
        if not program.is_file():
            parser.error(f"there is no {program}: run `cargo build --release`, or correct --build")
    if any((args.results / run.name).exists() for run in plan.schedule()):
        parser.error(f"{args.results} has the results of earlier runs: move it, or choose another --results")

    # As an exception, so that whatever was started is stopped.
    for stop in signal.SIGTERM, signal.SIGHUP, signal.SIGINT:
        signal.signal(stop, lambda number, _: sys.exit(128 + number))
    if args.via is not None:
        return remote.drive(plan, args.via, args.state, args.results, args.loader_limit)
    if args.until_input_ends:
        remote.stop_when_input_ends()
    try:
        return Machine(plan, args.index, args.state.resolve(), args.results.resolve()).go_through_all()
    except OutOfStep as error:
        sys.exit(f"error: {error}")


if __name__ == "__main__":
    sys.exit(0 if main() else 1)
