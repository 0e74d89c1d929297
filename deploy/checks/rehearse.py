"""Runs what the manifests say, as an operator would, with real nodes, etcd, players and Prometheus.

`make rehearse` runs it, in about six minutes. ../README.md says what it shows, and what it does not.
"""

import json
import os
import re
import shutil
import subprocess
import sys
import tempfile
import time
from pathlib import Path

import kubernetes_validate
import yaml

import specs
from specs import DEPLOY
from stage import HTTP, Stage, address, answers, run, until

BINARIES = Path(os.environ["BINARIES"]).resolve()
ADMIN = "https://node-0.nodes:7002"
FOUNDERS = ",".join(f"https://node-{ordinal}.nodes:7002" for ordinal in range(3))
PROMETHEUS = "http://127.0.0.1:9090"


def render(folder):
    """Makes the secrets with the README's own commands, and has kubectl put the objects together."""
    shutil.copytree(DEPLOY / "kubernetes", folder / "kubernetes", ignore=shutil.ignore_patterns("secrets"))
    os.chdir(folder / "kubernetes")
    for words in re.findall(r"^ +tidefall (certs .*)$", (DEPLOY / "README.md").read_text(), re.M):
        run(BINARIES / "tidefall", *words.split())
    hosts = ",".join(f"node-{ordinal}.nodes" for ordinal in range(5))
    run(BINARIES / "tidefall", "certs", "etcd", "--dir", "secrets", "players", "--host", hosts)
    objects = list(yaml.safe_load_all(run("kubectl", "kustomize", ".")))
    for manifest in objects:
        kubernetes_validate.validate(manifest, "1.35", strict=True)
    return objects


class Players:
    """They come with signed tokens, over TLS, and all their answers are checked."""

    def __init__(self, *flags):
        urls = ",".join(f"wss://node-{ordinal}.nodes:7001" for ordinal in range(3))
        command = [BINARIES / "tidefall-load", "run", "--cluster", urls, "--warm-up=0", *flags]
        command += ["--token-secret-file=secrets/login.secret", "--ca-file=secrets/ca.pem"]
        self.log = Path("../players.log")
        self.process = subprocess.Popen(command, stdout=self.log.open("w"), stderr=subprocess.STDOUT)

    def __enter__(self):
        until("the players are in", lambda: "connecting" in self.log.read_text() or self.process.poll() is not None)

    def __exit__(self, failure, *_):
        if not failure:
            until("the players are done", lambda: self.process.poll() is not None)
            assert self.process.returncode == 0, self.log.read_text()
            print("          the check and the audit passed")


def peak(seconds):
    return Players("--scenario=peak", "--players=100", f"--seconds={seconds}")


def start(pods):
    for pod in pods:
        pod.start()
    until(f"ready: {', '.join(pod.name for pod in pods)}", lambda: all(pod.passes("readiness") for pod in pods))


def start_prometheus(pod, folder):
    """With the files as they are, but for DNS, which there is none of here."""
    config = yaml.safe_load((DEPLOY / "prometheus/prometheus.yml").read_text().replace("/etc/", f"{pod.root}/etc/"))
    [job] = config["scrape_configs"]
    del job["dns_sd_configs"]
    job["static_configs"] = [{"targets": [f"node-{ordinal}.nodes:7002" for ordinal in range(3)]}]
    (folder / "prometheus.yml").write_text(yaml.safe_dump(config))
    shutil.copy(DEPLOY / "prometheus/alerts.yml", folder)
    flags = [f"--config.file={folder}/prometheus.yml", f"--storage.tsdb.path={folder}/tsdb"]
    subprocess.Popen(["prometheus", *flags, "--web.listen-address=127.0.0.1:9090"], stderr=subprocess.DEVNULL)
    until("Prometheus is up", lambda: answers(f"{PROMETHEUS}/-/ready"))
    until("it has scraped every node", lambda: len(ask("query?query=unzoned_ready")["result"]) == 3)


def ask(path):
    return json.load(HTTP.open(f"{PROMETHEUS}/api/v1/{path}"))["data"]


def expect_alerts(*names, **patience):
    """The alerts about room tell of the machine that this runs on, so they may do as they like."""

    def firing():
        groups = [group for group in ask("rules")["groups"] if group["name"] != "unzoned-room"]
        rules = [rule for group in groups for rule in group["rules"]]
        assert all(rule["health"] != "err" for rule in rules), rules
        return {rule["name"] for rule in rules if rule["state"] == "firing"}

    try:
        until(f"firing: {', '.join(names) or 'nothing'}", lambda: firing() == set(names), **patience)
    except AssertionError:
        sys.exit(f"error: {firing() or 'no alerts'} are firing, and not {names}")


def found(stage, nodes):
    """A node starts before etcd, with nothing changed, and then the world is made"""
    nodes[0].start(listens_at="0.0.0.0")
    until("it is alive", lambda: nodes[0].passes("liveness"))
    assert not nodes[0].passes("readiness")
    nodes[0].stop()
    start([stage.pod(f"etcd-{ordinal}") for ordinal in range(3)])
    nodes[0].exec("game", "found", "--nodes", "3")
    start(nodes)
    start_prometheus(nodes[0], stage.folder)
    assert "3 of 3 nodes are ready" in nodes[0].exec("game", "status", "--cluster", FOUNDERS)


def update(stage, nodes):
    """A rolling update"""
    with peak(45):
        for node in reversed(nodes):
            node.stop()
            start([node])
            time.sleep(specs.find(stage.objects, "StatefulSet", "node")["spec"]["minReadySeconds"])
    expect_alerts()


def copy(_, nodes):
    """A recording and a backup, from within a pod"""
    volume = "/var/lib/unzoned"
    with peak(10):
        said = nodes[0].exec("game", "record", "--cluster", ADMIN, "--seconds=2", f"--out={volume}/trace")
        assert re.search("Recording 3 of 3.*Wrote [1-9].*Nothing was lost", said, re.S), said
        nodes[0].exec("game", "backup", "--cluster", ADMIN, f"--to={volume}/backup")


def scale(stage, nodes):
    """A pod and a machine with the systemd unit's command join, and are drained"""
    pod, machine = stage.pod("node-3"), stage.pod("node-4")
    machine.launch = specs.unit("node-4.nodes")
    settings = (DEPLOY / "systemd/node.toml").read_text().replace("0.0.0.0", address(machine.name))
    (machine.root / "etc/unzoned/node.toml").write_text(settings)
    with peak(40):
        start([pod, machine])
        until("both lead cells", lambda: leaders(nodes[0]) >= {pod.name, machine.name})
        nodes[0].exec("game", "drain", "--cluster", ADMIN, pod.name, machine.name)
        until("both have exited with 0", lambda: [pod.process.poll(), machine.process.poll()] == [0, 0])
        # As the kubelet would, until `replicas` is lowered.
        pod.start()
        until("the drained pod stays out", lambda: pod.process.poll() is not None)
    assert leaders(nodes[0]) == {node.name for node in nodes}
    expect_alerts()


def leaders(pod):
    status = json.loads(pod.exec("game", "status", "--json", "--cluster", FOUNDERS))
    return {cell["leader"] for cell in status["cells"]}


def break_down(_, nodes):
    """A node is killed, and then another"""
    with peak(10):
        nodes[1].kill()
    expect_alerts("UnzonedNodeDown")
    nodes[2].kill()
    # The third of these holds off for a minute longer than any other.
    outage = "UnzonedNodeDown", "UnzonedCellsWithoutLeader", "UnzonedCellNeedsOperator", "UnzonedNodeCutOff"
    expect_alerts(*outage, patience_s=240)
    start(nodes[1:])
    # This one tells of the last ten minutes.
    expect_alerts("UnzonedNodeCutOff")
    with peak(2):
        pass


def rehearse(folder):
    etcd = os.environ.get("UNZONED_ETCD_BIN") or shutil.which("etcd")
    stage = Stage(folder, render(folder), {"game": BINARIES / "tidefall", "etcd": etcd})
    nodes = [stage.pod(f"node-{ordinal}") for ordinal in range(3)]
    for act in [found, update, copy, scale, break_down]:
        print(act.__doc__)
        act(stage, nodes)
    print("All went as it should.")


def main():
    if len(sys.argv) > 1:
        return rehearse(Path(sys.argv[1]))
    if os.geteuid() != 0 or not shutil.which("kubectl"):
        sys.exit("error: the rehearsal needs root, for its namespaces, and kubectl, to read the manifests")
    # Every process and mount ends with the namespaces, and none can be seen from here.
    with tempfile.TemporaryDirectory(dir=BINARIES.parent) as folder:
        namespaces = ["unshare", "--net", "--pid", "--fork", "--kill-child", "--mount-proc"]
        sys.exit(subprocess.run([*namespaces, sys.executable, "-u", __file__, folder]).returncode)


if __name__ == "__main__":
    main()
