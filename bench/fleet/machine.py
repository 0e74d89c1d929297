"""One machine's way through the runs: the scripts beside this one, with a meeting of all machines after each step."""

import json
import os
import shutil
import signal
import socket
import subprocess
import sys
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import gauges
import table
from acts import DEEDS
from lockstep import Lockstep
from plan import DEED_AT_S

SCRIPTS = Path(__file__).resolve().parent
# Where scripts/tools.sh puts an etcd that is not installed.
TOOLS = SCRIPTS.parents[1] / ".tools/usr/bin"
# Each holds all summaries in memory.
MERGES_AT_ONCE = 4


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
        # The servers whose nodes run, and how long each machine took over each step of this run.
        self.up, self.took_s = [], {}

    def go_through_all(self):
        """Returns whether every run passed."""
        self.lockstep.meet("start")
        rows = []
        for self.run in self.plan.schedule():
            self.took_s, played = {}, []
            try:
                self.make_run(played)
            except Failed as error:
                # One audit judges all acts, so none of them stands.
                for row in played or [self.add_row(played, "peak")]:
                    row["failure"] = str(error)
            finally:
                self.end_world()
            rows += played
            if self.is_first:
                table.save(self.plan, rows, self.results)
            self.lockstep.meet(f"{self.run.name}/over")
        self.lockstep.part()
        if self.is_first:
            print("\n" + table.text(self.plan, rows))
        return not any("failure" in row for row in rows)

    def add_row(self, rows: list[dict], act: str) -> dict:
        run = self.run
        name = run.name if len(self.plan.acts) == 1 or run.build.is_floor else f"{run.name}/{act}"
        rows.append({"run": name, "build": run.build.name, "seed": run.seed, "act": act, "took_s": self.took_s})
        return rows[-1]

    def make_run(self, rows: list[dict]) -> None:
        self.step("clearing", True, self.clear)
        if self.run.build.is_floor:
            return self.play_on_the_floor(self.add_row(rows, "peak"))
        self.begin_world()
        for act in self.plan.acts:
            self.play_act(self.add_row(rows, act))
        self.check_world(rows)
        if "backup" in self.plan.acts:
            self.restore_world(next(row for row in rows if row["act"] == "backup"))

    def begin_world(self) -> None:
        plan = self.plan
        size = ["--players", plan.players, *(["--accounts", plan.accounts] if plan.accounts else [])]
        size += ["--shrunk"] if plan.shrunk else []
        self.up = [host for host in plan.server_hosts if host not in plan.newcomers]
        self.step("etcd", self.host == plan.etcd_host, self.script, "etcd.sh", 0)
        self.step("nodes", self.host in self.up, self.start_nodes)
        self.step("seeding", self.is_loader, self.script, "seed.sh", self.loader, *size)

    def schedule(self, act: str) -> int:
        """When the players begin."""
        plan = self.plan
        login_s = plan.login_s or 8 + (0 if plan.ramp and not self.run.build.is_floor else plan.players // 4000)
        return int(self.step(f"scheduling-{act}", self.is_first, time.time)[0]) + login_s

    def play_act(self, row: dict) -> None:
        plan, act = self.plan, row["act"]
        if act == "grow":
            self.up = plan.server_hosts
        row["start_s"] = self.schedule(act)
        outcomes, totals = zip(*self.step(f"playing-{act}", True, self.play, act, row["start_s"]))
        row["machines"] = dict(zip(plan.hosts, totals))
        row["remarks"] = [it["remark"] for it in outcomes if "remark" in it]
        if outages := [it["outage"] for it in outcomes if "outage" in it]:
            self.step(f"recovery-{act}", self.is_loader, self.script, "recovery.sh", self.loader, row["start_s"], *min(outages))
        if act == "zone":
            self.up = [host for host in self.up if host not in plan.last_zone]

    def check_world(self, rows: list[dict]) -> None:
        nodes = [(host, port) for host in self.up for port in self.plan.admin_ports]
        self.step("resting", self.is_first, gauges.await_rest, nodes)
        names = self.step("auditing", self.is_loader, self.audit)
        self.step("judging", self.is_first, self.judge, rows, names)

    def restore_world(self, row: dict) -> None:
        """On all servers, with new disks. No history ends where the backup does, so only the audit applies."""
        self.up = self.plan.server_hosts
        self.step("emptying", self.is_server, self.empty_server)
        self.step("new-nodes", self.is_server, self.script, "nodes.sh", self.index, *self.node_flags,
                  "--cluster-name", "restored", "--await-restore")
        self.step("restoring", self.host == self.plan.etcd_host, self.script, "backup.sh", "restore")
        self.step("auditing-restored", self.is_first, self.script, "audit.sh", "whole")
        row["remarks"].append(f"it was restored in {max(self.took_s['restoring'].values()):.0f} s, and passed the audit")

    def play_on_the_floor(self, row: dict) -> None:
        """It has `peak`'s rate whatever the acts, and nothing to check."""
        plan, self.up = self.plan, self.plan.server_hosts
        self.step("nodes", self.is_server, self.script, "floor.sh", self.index, "serve", plan.players)
        row["start_s"] = start_s = self.schedule("peak")

        def play() -> tuple[list, dict]:
            with gauges.Watch(self.host, [], start_s + plan.warm_up, plan.seconds) as watch:
                flags = self.loader, "play", plan.players, start_s, plan.warm_up, plan.seconds
                return json.loads(self.script("floor.sh", *flags)) if self.is_loader else [], watch.finish()

        waits, totals = zip(*self.step("playing-peak", True, play))
        row["machines"] = dict(zip(plan.hosts, totals))
        row["report"] = table.report_of_waits(sum(waits, []), plan.seconds)

    def step(self, name, is_mine, work, *arguments):
        """Returns what each machine's work returned, once all are done. If one failed, it fails on all."""
        if self.is_first:
            print(f"{time.strftime('%H:%M:%S')} {self.run.name}: {name}", file=sys.stderr, flush=True)
        began_s = time.monotonic()
        try:
            note = {"value": work(*arguments), "took_s": round(time.monotonic() - began_s, 1)} if is_mine else {}
        except (Failed, OSError) as error:
            note = {"error": str(error)}
        notes = dict(zip(self.plan.hosts, self.lockstep.meet(f"{self.run.name}/{name}", note)))
        for host, note in notes.items():
            if "error" in note:
                raise Failed(f"{name}, on {host}: {note['error']}")
        self.took_s[name] = {host: note["took_s"] for host, note in notes.items() if note}
        return [note.get("value") for note in notes.values()]

    @property
    def is_loader(self) -> bool:
        return self.loader is not None

    @property
    def node_flags(self) -> list[str]:
        return [*self.plan.node_flags, *self.run.build.node_flags]

    @property
    def folder(self):
        return self.results / self.run.name

    def script(self, name, *arguments, start_s=""):
        plan = self.plan
        # A server's place in the list must not change, and a loader is not to call on one that is gone.
        servers = plan.server_hosts if self.is_server and name != "audit.sh" else self.up
        settings = {
            "SERVERS": " ".join(servers), "FOUNDERS": len(self.up), "ETCD": plan.etcd_host, "LOADERS": len(plan.loader_hosts),
            "NODES_PER_SERVER": plan.nodes_per_server, "PORT": plan.port, "SEED": self.run.seed, "START": start_s,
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
        self.script("nodes.sh", self.index, *self.node_flags)
        self.script("ready.sh", self.index)

    def play(self, act: str, start_s: int) -> tuple[dict, dict]:
        """Returns what came of this machine's part in the act, and its totals."""
        plan, outcome, seconds = self.plan, {}, self.plan.seconds_of(act)
        timed_from_s = start_s + plan.warm_up
        with gauges.Watch(self.host, plan.admin_ports if self.is_server else [], timed_from_s, seconds) as watch:
            if self.is_loader:
                self.script("play.sh", self.loader, start_s, "--scenario", "peak" if act in DEEDS else act,
                            "--warm-up", plan.warm_up, "--seconds", seconds, "--storm-rate", plan.storm_rate,
                            *(["--ramp", plan.ramp] if plan.ramp else []))
            elif act in DEEDS:
                time.sleep(max(0, timed_from_s + DEED_AT_S - time.time()))
                outcome = DEEDS[act](self, timed_from_s + seconds)
            return outcome, watch.finish()

    def audit(self) -> list[str]:
        """Posts all of this loader's summaries, and returns their names."""
        self.script("audit.sh", self.loader, "after")
        summaries = list(self.folder.glob(f"*-{self.loader}.summary"))
        for summary in summaries:
            self.lockstep.board.post(f"{self.run.name}/{summary.name}", summary.read_bytes())
        return [summary.name for summary in summaries]

    def judge(self, rows: list[dict], names: list[list[str] | None]) -> None:
        """With the run's own build, since summaries have no lasting format."""
        summaries = self.state / "summaries"
        summaries.mkdir()

        def fetch(host: str, names: list[str] | None) -> None:
            for name in names or []:
                (summaries / name).write_bytes(self.lockstep.read(host, f"{self.run.name}/{name}"))

        def merge(row: dict) -> None:
            report = self.folder / ("report.json" if len(rows) == 1 else f"report-{row['act']}.json")
            try:
                report.with_suffix(".txt").write_text(self.script("merge.sh", report, summaries, start_s=row["start_s"]))
            finally:
                if report.exists():
                    row["report"] = json.loads(report.read_text())

        with ThreadPoolExecutor(MERGES_AT_ONCE) as pool:
            list(pool.map(fetch, self.plan.hosts, names))
            # Not by `map`, which would drop the other acts' reports once one has failed.
            for merged in [pool.submit(merge, row) for row in rows]:
                merged.result()

    def empty_server(self) -> None:
        self.stop(f"s{self.index}-*.pid")
        for folder in filter(Path.is_dir, self.state.glob(f"s{self.index}-*")):
            shutil.rmtree(folder)

    def end_world(self):
        self.stop("*.pid")
        shutil.rmtree(self.state, ignore_errors=True)
        self.state.mkdir(parents=True, exist_ok=True)

    def stop(self, pid_files: str) -> None:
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

        pids = list(filter(is_ours, (int(file.read_text() or 0) for file in self.state.glob(pid_files))))
        for pid in pids:
            os.kill(pid, signal.SIGKILL)
        while not all(map(has_ended, pids)):
            time.sleep(0.05)
