#!/usr/bin/env python3
"""Starts many real nodes and a real etcd on this machine, and times what an operator does to them. See docs/reference/scale.md."""

import argparse
import collections
import contextlib
import http.client
import json
import os
import re
import resource
import signal
import subprocess
import sys
import tempfile
import time
from collections.abc import Callable, Iterable, Iterator
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from typing import Any

ZONES = 3
# Each node listens on an address of its own, in a part of the loopback network that this process's id chooses.
NETWORK = f"127.{os.getpid() % 200 + 20}"
ETCD = f"{NETWORK}.250.1:2379"
POOL = ThreadPoolExecutor(16)


def get(address: str, page: str) -> str:
    """Empty unless the answer is 200."""
    with contextlib.closing(http.client.HTTPConnection(address, timeout=5)) as connection:
        try:
            connection.request("GET", page)
            answer = connection.getresponse()
            return answer.read().decode() if answer.status == 200 else ""
        except (OSError, http.client.HTTPException):
            return ""


def total(metrics: str, name: str) -> float:
    return sum(float(value) for value in re.findall(rf"^{name}(?:{{.*}})? (\S+)$", metrics, re.M))


def busy_s() -> float:
    """Of the whole machine."""
    user, nice, system, _, _, irq, soft_irq = map(int, Path("/proc/stat").read_text().split()[1:8])
    return (user + nice + system + irq + soft_irq) / os.sysconf("SC_CLK_TCK")


def address(node: int, port: int = 7002) -> str:
    return f"{NETWORK}.{node // 200}.{node % 200 + 1}:{port}"


class Cluster:
    def __init__(self, options: argparse.Namespace, folder: Path) -> None:
        self.options, self.folder = options, folder
        self.running: dict[int, subprocess.Popen[bytes]] = {}
        self.packets_by_pid: dict[int, float] = {}
        self.start_etcd()

    def spawn(self, name: str, command: list[str]) -> "subprocess.Popen[bytes]":
        with open(self.folder / f"{name}.log", "a") as log:
            return subprocess.Popen(command, stdout=log, stderr=log)

    def start_etcd(self) -> None:
        command = ["etcd", f"--data-dir={self.folder}/etcd", f"--listen-peer-urls=http://{NETWORK}.250.1:2380"]
        command += [f"--listen-client-urls=http://{ETCD}", f"--advertise-client-urls=http://{ETCD}"]
        self.etcd = self.spawn("etcd", command)
        self.until("etcd", lambda: bool(get(ETCD, "/health")))

    def start(self, nodes: Iterable[int], build: str = "first") -> None:
        for node in nodes:
            # A real etcd has machines of its own, so here it goes before the nodes.
            command = ["nice", self.options.game, "node", f"--name=n{node}", f"--zone=z{node % ZONES}", "--insecure"]
            command += [f"--data={self.folder}/n{node}", f"--proof-dir={self.folder}/proofs", f"--etcd=http://{ETCD}"]
            command += [f"--listen={address(node, 7001)}", f"--admin-listen={address(node)}"]
            command += [f"--peer-listen={address(node, 7003)}", f"--cells-per-node={self.options.cells}"]
            command += ["--memory=128MiB", "--gateways=1", f"--build={build}", *self.options.flags.split()]
            self.running[node] = self.spawn(f"n{node}", command)

    def stop(self, nodes: Iterable[int], how: signal.Signals) -> None:
        processes = [self.running.pop(node) for node in list(nodes)]
        for process in processes:
            process.send_signal(how)
        for process in processes:
            process.wait()

    def command(self, *words: str) -> str:
        return subprocess.run([self.options.game, *words], check=True, stdout=subprocess.PIPE, text=True).stdout

    def until(self, what: str, is_done: Callable[[], bool]) -> None:
        give_up = time.monotonic() + self.options.patience
        while not is_done():
            if time.monotonic() > give_up:
                raise TimeoutError(f"gave up waiting for {what} after {self.options.patience} s")
            time.sleep(0.25)

    def until_ready(self, nodes: Iterable[int]) -> None:
        late = collections.deque(nodes)

        def have_all_been_ready() -> bool:
            while late and get(address(late[0]), "/readyz"):
                late.popleft()
            return not late

        self.until("the nodes to be ready", have_all_been_ready)

    def until_map(self, what: str, is_done: Callable[[Any], bool]) -> None:
        self.until(what, lambda: bool(page := get(address(1), "/map")) and is_done(json.loads(page)))

    def counts(self) -> dict[str, float]:
        """Totals so far. A process's packets count up to the last call before it was stopped."""
        pages = POOL.map(lambda node: get(address(node), "/metrics"), self.running)
        for process, page in zip(self.running.values(), pages, strict=True):
            if page:
                self.packets_by_pid[process.pid] = total(page, "unzoned_peer_packets_sent_total")
        etcd = get(ETCD, "/metrics")
        return {
            "packets": sum(self.packets_by_pid.values()),
            "KiB from etcd": total(etcd, "etcd_network_client_grpc_sent_bytes_total") / 1024,
            "KiB to etcd": total(etcd, "etcd_network_client_grpc_received_bytes_total") / 1024,
            "leases": total(etcd, "etcd_debugging_lease_granted_total"),
            "ms of etcd's CPU": total(etcd, "process_cpu_seconds_total") * 1000,
            "ms of CPU": busy_s() * 1000,
        }

    @contextlib.contextmanager
    def measure(self, what: str) -> Iterator[None]:
        before, began = self.counts(), time.monotonic()
        yield
        seconds, nodes = time.monotonic() - began, self.options.nodes
        each = ", ".join(f"{(count - before[name]) / nodes:.1f} {name}" for name, count in self.counts().items())
        print(f"{nodes} nodes, {what}: {seconds:.1f} s; for each node {each}", flush=True)


def leads(world: Any) -> "collections.Counter[int]":
    return collections.Counter(cell["seats"][0] for cell in world["cells"].values() if cell["stage"] == "open")


def found(cluster: Cluster) -> None:
    with cluster.measure("found"):
        cluster.start([1])
        cluster.command("found", f"--nodes={cluster.options.nodes}", f"--data={cluster.folder}/n1")
        cluster.start(range(2, cluster.options.nodes + 1))
        cluster.until_ready(cluster.running)


def idle(cluster: Cluster) -> None:
    with cluster.measure("idle"):
        time.sleep(5)


def join(cluster: Cluster) -> None:
    """Until the new node's cells are open, and have their slots."""
    node, cells = max(cluster.running) + 1, cluster.options.cells
    with cluster.measure("join"):
        cluster.start([node])
        cluster.until_map("its cells", lambda world: leads(world)[node] == cells and not world["moves"])


def kill(cluster: Cluster) -> None:
    """A node dies, leaves its cells' rolls, and is started again."""
    with cluster.measure("kill and start"):
        cluster.stop([2], signal.SIGKILL)
        cluster.until_map("the rolls", lambda world: all(2 not in it["roll"]["nodes"] for it in world["cells"].values()))
        cluster.start([2])
        cluster.until_ready([2])


def zone(cluster: Cluster) -> None:
    """A zone stays away until it is replaced. Timed from its return, until each of its nodes really leads its share."""
    lost, cells = {node for node in cluster.running if node % ZONES == 0}, cluster.options.cells

    def leads_its_share(node: int) -> bool:
        replicas = json.loads(get(address(node), "/status") or "{}").get("replicas", [])
        return bool(sum(replica["role"] == "leader" for replica in replicas) >= cells)

    with cluster.measure("a zone is replaced"):
        cluster.stop(lost, signal.SIGKILL)
        cluster.until_map(
            "the rebuilds", lambda world: all(lost.isdisjoint(it["seats"] + it["leaving"]) for it in world["cells"].values())
        )
    with cluster.measure("its leads are back"):
        cluster.start(lost)
        cluster.until_map("the plan", lambda world: lost <= {it for it, led in leads(world).items() if led >= cells})
        cluster.until("the leads", lambda: all(map(leads_its_share, lost)))


def restart(cluster: Cluster) -> None:
    """With a new build, so that every node changes the map."""
    waiting = [f"n{node}" for node in sorted(cluster.running)]
    with cluster.measure("rolling restart"):
        while waiting:
            names = cluster.command("next-turn", f"--cluster={address(1)}", *waiting).split()
            waiting, turn = [name for name in waiting if name not in names], [int(name[1:]) for name in names]
            cluster.counts()
            cluster.stop(turn, signal.SIGTERM)
            cluster.start(turn, build="second")
            cluster.until_ready(turn)


def power(cluster: Cluster) -> None:
    """Everything is killed, and starts as after a reboot. One node in fifty, and two at least, never come back."""
    nodes = sorted(cluster.running)
    lost = sorted({*nodes[1::50], nodes[-1]})
    cluster.etcd.kill()
    cluster.stop(nodes, signal.SIGKILL)
    cluster.etcd.wait()
    for proof in (cluster.folder / "proofs").rglob("*"):
        if proof.is_file():
            proof.unlink()
    cluster.start_etcd()
    with cluster.measure(f"a power cut that {len(lost)} do not survive"):
        cluster.start(node for node in nodes if node not in lost)
        cluster.until("the nodes", lambda: all(get(address(node), "/world/version") for node in cluster.running))
        names = ",".join(f"n{node}" for node in lost)
        cluster.command("recover", f"--cluster={address(1)}", f"--lost={names}", "--accept-data-loss")
        cluster.until_ready(cluster.running)


STEPS = {step.__name__: step for step in [idle, join, kill, zone, restart, power]}


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("nodes", type=int)
    parser.add_argument("--steps", nargs="*", choices=STEPS, default=list(STEPS), help="what to do after the founding")
    parser.add_argument("--game", default="target/release/bank")
    parser.add_argument("--cells", type=int, default=1, help="how many each node leads")
    parser.add_argument("--flags", default="", help="more flags for every node")
    parser.add_argument("--under", default="/dev/shm", help="where the data goes: one disk cannot sync for so many")
    parser.add_argument("--patience", type=int, default=300, help="the longest wait, in seconds")
    options = parser.parse_args()
    _, files = resource.getrlimit(resource.RLIMIT_NOFILE)
    resource.setrlimit(resource.RLIMIT_NOFILE, (files, files))
    signal.signal(signal.SIGTERM, lambda *_: sys.exit(1))
    with tempfile.TemporaryDirectory(dir=options.under, prefix="nodes-") as folder:
        Path(folder, "proofs").mkdir(mode=0o700)
        cluster = Cluster(options, Path(folder))
        try:
            for step in [found, *(STEPS[name] for name in options.steps)]:
                step(cluster)
        except (TimeoutError, subprocess.CalledProcessError) as error:
            logs = "".join(log.read_text() for log in Path(folder).glob("n*.log"))
            warnings = (re.sub(r"\d+", "N", line)[:120] for line in re.findall(r"(?:WARN|ERROR|error:).*", logs))
            for warning, count in collections.Counter(warnings).most_common(4):
                print(count, warning)
            sys.exit(str(error)[:100])
        finally:
            cluster.etcd.kill()
            cluster.stop(cluster.running, signal.SIGKILL)
            cluster.etcd.wait()


if __name__ == "__main__":
    main()
