"""One machine's way through the runs: the scripts beside this one, with a meeting of all machines after each step."""

import json
import os
import shutil
import signal
import socket
import subprocess
import sys
import time
from pathlib import Path

import gauges
import table
from lockstep import Lockstep
from plan import DOWN_FOR_S

SCRIPTS = Path(__file__).resolve().parent
# Where scripts/tools.sh puts an etcd that is not installed.
TOOLS = SCRIPTS.parents[1] / ".tools/usr/bin"


class Failed(Exception):
    """This run is lost. The next can still be made."""


class Machine:
    def __init__(self, plan, index, state, results):
        self.plan, self.index, self.host, self.results = plan, index, plan.hosts[index], results
        self.state = state / f"world-{index}"
        self.is_first, self.is_server = index == 0, self.host in plan.server_hosts
        self.loader = plan.loader_hosts.index(self.host) if self.host in plan.loader_hosts else None
        self.lockstep = Lockstep(plan.hosts, index, plan.lockstep_port, plan.fingerprint())
        self.run = None

    def go_through_all(self):
        """Returns whether every run passed."""
        self.lockstep.meet("start")
        rows = []
        for self.run in self.plan.schedule():
            row = {"run": self.run.name, "build": self.run.build.name, "seed": self.run.seed}
            try:
                self.make_run(row)
            except Failed as error:
                row["failure"] = str(error)
            finally:
                self.end_world()
            rows.append(row)
            if self.is_first:
                table.save(self.plan, rows, self.results)
            self.lockstep.meet(f"{self.run.name}/over")
        self.lockstep.part()
        if self.is_first:
            print("\n" + table.text(self.plan, rows))
        return not any("failure" in row for row in rows)

    def make_run(self, row):
        plan, is_loader = self.plan, self.loader is not None
        size = ["--players", plan.players, *(["--accounts", plan.accounts] if plan.accounts else [])]
        size += ["--shrunk"] if plan.shrunk else []
        login_s = plan.login_s or 8 + plan.players // 4000

        self.step("clearing", True, self.clear)
        if self.run.build.is_floor:
            return self.make_floor_run(row, login_s)
        self.step("etcd", self.host == plan.etcd_host, self.script, "etcd.sh", 0)
        self.step("nodes", self.is_server, self.start_nodes)
        self.step("seeding", is_loader, self.script, "seed.sh", self.loader, *size)
        start_s = int(self.step("scheduling", self.is_first, time.time)[0]) + login_s
        faults, totals = zip(*self.step("playing", True, self.play, start_s))
        row["machines"] = dict(zip(plan.hosts, totals))
        for fault in filter(None, faults):
            self.step("recovery", is_loader, self.script, "recovery.sh", self.loader, start_s, *fault)
        self.step("resting", self.is_first, gauges.await_rest, plan)
        self.step("auditing", is_loader, self.audit)
        try:
            self.step("judging", self.is_first, self.judge)
        finally:
            if self.is_first and (self.folder / "report.json").exists():
                row["report"] = json.loads((self.folder / "report.json").read_text())

    def make_floor_run(self, row: dict, login_s: int) -> None:
        """It has `peak`'s rate in any scenario, and nothing to check."""
        plan = self.plan
        self.step("nodes", self.is_server, self.script, "floor.sh", self.index, "serve", plan.players)
        start_s = int(self.step("scheduling", self.is_first, time.time)[0]) + login_s

        def play() -> tuple[list, dict]:
            with gauges.Watch(self.host, [], start_s + plan.warm_up, plan.seconds) as watch:
                flags = self.loader, "play", plan.players, start_s, plan.warm_up, plan.seconds
                return [] if self.loader is None else json.loads(self.script("floor.sh", *flags)), watch.finish()

        waits, totals = zip(*self.step("playing", True, play))
        row["machines"] = dict(zip(plan.hosts, totals))
        row["report"] = table.report_of_waits(sum(waits, []), plan.seconds)

    def step(self, name, is_mine, work, *arguments):
        """Returns what each machine's work returned, once all are done. If one failed, it fails on all."""
        if self.is_first:
            print(f"{time.strftime('%H:%M:%S')} {self.run.name}: {name}", file=sys.stderr, flush=True)
        try:
            note = {"value": work(*arguments) if is_mine else None}
        except (Failed, OSError) as error:
            note = {"error": str(error)}
        notes = self.lockstep.meet(f"{self.run.name}/{name}", note)
        for host, note in zip(self.plan.hosts, notes):
            if "error" in note:
                raise Failed(f"{name}, on {host}: {note['error']}")
        return [note["value"] for note in notes]

    @property
    def folder(self):
        return self.results / self.run.name

    def script(self, name, *arguments):
        plan = self.plan
        settings = {
            "SERVERS": " ".join(plan.server_hosts), "ETCD": plan.etcd_host, "LOADERS": len(plan.loader_hosts),
            "NODES_PER_SERVER": plan.nodes_per_server, "PORT": plan.port, "SEED": self.run.seed, "START": "",
            "STATE": self.state, "RESULTS": self.folder, "BIN": self.run.build.folder,
            "ZONES": plan.zones or plan.servers, "PATH": f"{os.environ['PATH']}:{TOOLS}",
        }
        environment = {**os.environ, **{name: str(value) for name, value in settings.items()}}
        command = ["bash", SCRIPTS / name, *map(str, arguments)]
        with subprocess.Popen(command, env=environment, stdin=subprocess.DEVNULL, stdout=subprocess.PIPE,
                              stderr=subprocess.STDOUT, text=True, start_new_session=True) as script:
            try:
                output = script.communicate()[0]
            except BaseException:
                os.killpg(script.pid, signal.SIGKILL)
                raise
        if script.returncode != 0:
            raise Failed(" / ".join(line.strip() for line in output.strip().splitlines()[-3:]))
        return output

    def clear(self):
        # What a run.py that was killed outright has left behind.
        self.end_world()
        self.folder.mkdir(parents=True, exist_ok=True)
        # The scripts would take whatever listens there for their own, and the world would not be fresh.
        for port in [self.plan.port, *self.plan.admin_ports]:
            with socket.socket() as probe:
                probe.settimeout(5)
                if probe.connect_ex((self.host, port)) == 0:
                    raise Failed(f"another program listens on port {port}: stop it, or change --port")

    def start_nodes(self):
        self.script("nodes.sh", self.index, *self.plan.node_flags, *self.run.build.node_flags)
        self.script("ready.sh", self.index)

    def play(self, start_s):
        """Returns the times of this machine's fault, if it had one, and its totals."""
        plan, fault = self.plan, None
        timed_from_s = start_s + plan.warm_up
        with gauges.Watch(self.host, plan.admin_ports if self.is_server else [], timed_from_s, plan.seconds) as watch:
            if self.loader is not None:
                self.script("play.sh", self.loader, start_s, "--scenario", plan.scenario, "--warm-up", plan.warm_up,
                            "--seconds", plan.seconds, "--storm-rate", plan.storm_rate,
                            *(["--ramp", plan.ramp] if plan.ramp else []))
            elif plan.kill_at and self.host == plan.server_hosts[-1]:
                fault = self.crash(timed_from_s + plan.kill_at)
            return fault, watch.finish()

    def crash(self, at_s: float) -> tuple[float, float]:
        """Returns when this server's nodes were killed, and when they were started again."""
        time.sleep(max(0, at_s - time.time()))
        killed_at_s = float(self.script("signal.sh", self.index, "KILL"))
        time.sleep(DOWN_FOR_S)
        back_at_s = round(time.time(), 3)
        self.start_nodes()
        return killed_at_s, back_at_s

    def audit(self):
        self.script("audit.sh", self.loader, "after")
        for step in "seed", "run", "audit":
            summary = max(self.folder.glob(f"{step}-*-{self.loader}.summary"))
            self.lockstep.board.post(f"{self.run.name}/{step}.summary", summary.read_bytes())

    def judge(self):
        """With the run's own build, since summaries have no lasting format."""
        summaries = self.state / "summaries"
        summaries.mkdir()
        for nth, host in enumerate(self.plan.loader_hosts):
            for step in "seed", "run", "audit":
                summary = self.lockstep.read(host, f"{self.run.name}/{step}.summary")
                (summaries / f"{step}-{nth}.summary").write_bytes(summary)
        (self.folder / "report.txt").write_text(self.script("merge.sh", self.folder / "report.json", summaries))

    def end_world(self):
        def is_ours(pid):
            """The number may have gone to another process since."""
            try:
                return bytes(self.state) + b"/" in Path(f"/proc/{pid}/cmdline").read_bytes()
            except OSError:
                return False

        def has_ended(pid):
            """Its command line goes before its ports do. They are closed once only a zombie is left."""
            try:
                status = Path(f"/proc/{pid}/status").read_text()
            except OSError:
                return True
            return "State:\tZ" in status and "Threads:\t1\n" in status

        pids = list(filter(is_ours, (int(file.read_text() or 0) for file in self.state.glob("*.pid"))))
        for pid in pids:
            os.kill(pid, signal.SIGKILL)
        while not all(map(has_ended, pids)):
            time.sleep(0.05)
        shutil.rmtree(self.state, ignore_errors=True)
        self.state.mkdir(parents=True, exist_ok=True)
