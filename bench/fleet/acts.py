"""What happens in a world, one act after another: a scenario, or `peak` while something is done to the servers.

Each server does its own part, at a time that all have agreed on.
"""

import json
import time
from collections.abc import Callable
from contextlib import suppress
from typing import TYPE_CHECKING, Any

from lockstep import get
from plan import DOWN_FOR_S

if TYPE_CHECKING:
    from machine import Machine

# An "outage" is when the harm was done and, if it was, undone. A "remark" is for the table.
Outcome = dict[str, Any]

# The default is for a small world, and would outlast the act.
BACKUP_MIB_PER_S = 256


def stop_for_a_while(machine: "Machine", signal: str, resume: Callable[[], object]) -> Outcome:
    stopped_at_s = float(machine.script("signal.sh", machine.index, signal))
    time.sleep(DOWN_FOR_S)
    back_at_s = round(time.time(), 3)
    resume()
    return {"outage": [stopped_at_s, back_at_s]}


def kill(machine: "Machine", _: float) -> Outcome:
    return stop_for_a_while(machine, "KILL", machine.start_nodes) if machine.host == machine.up[-1] else {}


def silence(machine: "Machine", _: float) -> Outcome:
    if machine.host != machine.up[-2]:
        return {}
    return stop_for_a_while(machine, "STOP", lambda: machine.script("signal.sh", machine.index, "CONT"))


def grow(machine: "Machine", until_s: float) -> Outcome:
    plan = machine.plan
    if machine.host in plan.newcomers:
        machine.start_nodes()
    nodes = plan.servers * plan.nodes_per_server

    def has_grown(world: dict[str, Any]) -> bool:
        leaders = {cell["seats"][0] for cell in world["cells"].values()}
        return len(leaders) == nodes and not world["moves"] and is_settled(world)

    return time_until(machine, f"each of the {nodes} nodes had a cell and its homes", has_grown, until_s)


def zone(machine: "Machine", until_s: float) -> Outcome:
    lost = machine.plan.last_zone
    if machine.host in lost:
        killed_at_s = float(machine.script("signal.sh", machine.index, "KILL"))
        machine.empty_server()
        return {"outage": [killed_at_s]}

    def is_rebuilt(world: dict[str, Any]) -> bool:
        gone = {node["id"] for node in world["nodes"] if node["profile"]["peer"].rpartition(":")[0] in lost}
        return is_settled(world) and not any(gone & {*cell["seats"], *cell["holders"]} for cell in world["cells"].values())

    return time_until(machine, "every cell had all its replicas on the other servers", is_rebuilt, until_s)


def backup(machine: "Machine", _: float) -> Outcome:
    if machine.host != machine.plan.etcd_host:
        return {}
    began_s = time.time()
    machine.script("backup.sh", "take", "--mib-per-s", BACKUP_MIB_PER_S)
    return {"remark": f"the backup took {time.time() - began_s:.0f} s"}


def is_settled(world: dict[str, Any]) -> bool:
    return all(cell["stage"] == "open" and {*cell["seats"]} == {*cell["holders"]} for cell in world["cells"].values())


def time_until(machine: "Machine", what: str, is_so: Callable[[dict[str, Any]], bool], until_s: float) -> Outcome:
    """The first server watches the cluster map, for as long as players play."""
    if not machine.is_first:
        return {}
    began_s = time.time()
    while time.time() < until_s:
        with suppress(OSError, ValueError):
            if is_so(json.loads(get(machine.host, machine.plan.admin_ports[0], "/map", 5)[1])):
                return {"remark": f"{what} after {time.time() - began_s:.0f} s"}
        time.sleep(1)
    return {"remark": f"the act ended BEFORE {what}"}


# Each is given the time at which the players stop.
DEEDS: dict[str, Callable[["Machine", float], Outcome]] = {deed.__name__: deed for deed in (kill, silence, grow, zone, backup)}
