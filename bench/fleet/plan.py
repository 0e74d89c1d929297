"""What is to be run, and on which machines. Every machine works this out for itself, from its own command line."""

import hashlib
import shlex
from dataclasses import dataclass, fields
from pathlib import Path

# As in games/tidefall-load/src/traffic.
TASKS_PER_PLAYER_PER_S = 5
RATE_IN_A_BURST = 3.25
STORMS = {"boss", "auction", "thrash", "roaming", "celebrities", "fickle", "untidy"}
BURSTS = {"bursts", "untidy"}
# How far into the timed part something is done to the servers, and how long one that is stopped stays down.
DEED_AT_S = 5
DOWN_FOR_S = 10
# What these acts last beyond --seconds. A lost node is only replaced after a minute.
LONGER_BY_S = {"grow": 20, "zone": 75}


@dataclass
class Build:
    name: str
    folder: Path
    node_flags: list

    @property
    def is_floor(self) -> bool:
        return self.name == "floor"

    @property
    def programs(self) -> list[str]:
        return ["peers"] if self.is_floor else ["tidefall", "tidefall-load"]


@dataclass
class Run:
    name: str
    build: Build
    seed: int


@dataclass
class Plan:
    builds: list
    hosts: list
    servers: int
    etcd_apart: bool
    nodes_per_server: int
    zones: int
    port: int
    runs: int
    acts: list[str]
    players: int
    accounts: int
    shrunk: bool
    warm_up: int
    seconds: int
    ramp: int | None
    storm_rate: int
    seed: int
    login_s: int
    node_flags: list

    @staticmethod
    def settings():
        """The fields that have a flag of the same name."""
        return [field.name for field in fields(Plan) if field.name != "builds"]

    def flags(self):
        """The command line that gives these settings, without the builds."""
        values = {name: getattr(self, name) for name in self.settings()}
        values.update(hosts=",".join(self.hosts), acts=",".join(self.acts), node_flags=shlex.join(self.node_flags))
        given = ((name.replace("_", "-"), value) for name, value in values.items())
        return [f"--{flag}" if value is True else f"--{flag}={value}"
                for flag, value in given if value is not None and value is not False]

    def fingerprint(self):
        """The same on two machines if they mean the same runs. Their folders may differ."""
        builds = [(build.name, build.node_flags) for build in self.builds]
        return hashlib.sha256(repr((self.flags(), builds)).encode()).hexdigest()[:16]

    def schedule(self):
        """The builds take turns, since a rented machine's speed drifts. Each gets the same seeds."""
        turns = [(build, self.seed + nth) for nth in range(self.runs) for build in self.builds]
        return [Run(f"{number}-{build.name}", build, seed) for number, (build, seed) in enumerate(turns, 1)]

    @property
    def server_hosts(self):
        return self.hosts[:self.servers]

    @property
    def newcomers(self) -> list[str]:
        """The servers that stay out until the act `grow`, and then make a third more."""
        return self.server_hosts[self.servers - self.servers // 4:] if "grow" in self.acts else []

    @property
    def last_zone(self) -> list[str]:
        zones = self.zones or self.servers
        return self.server_hosts[zones - 1::zones]

    def seconds_of(self, act: str) -> int:
        return self.seconds + LONGER_BY_S.get(act, 0)

    @property
    def etcd_host(self):
        """Never a loader: its network may be full, and the nodes would lose their leases."""
        return self.hosts[self.servers if self.etcd_apart else 0]

    @property
    def loader_hosts(self):
        return self.hosts[self.servers + self.etcd_apart:]

    @property
    def lockstep_port(self):
        """Between etcd's and the nodes': see common.sh."""
        return self.port + 2

    @property
    def admin_ports(self):
        return [self.port + 11 + 3 * nth for nth in range(self.nodes_per_server)]

    @property
    def most_tasks_per_s(self):
        ordinary = self.players * TASKS_PER_PLAYER_PER_S * (RATE_IN_A_BURST if BURSTS & {*self.acts} else 1)
        return ordinary + (self.storm_rate if STORMS & {*self.acts} else 0)
