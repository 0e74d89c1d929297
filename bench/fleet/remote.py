"""--via: copies what is needed to each machine, starts run.py there with its index, and brings the results home."""

import os
import shlex
import shutil
import signal
import subprocess
import sys
import tarfile
import tempfile
import threading
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

from machine import SCRIPTS, TOOLS

# Fewer than the connections that an ssh server, such as a jump host, lets log in at once.
COPIES_AT_ONCE = 8


def drive(plan, via, state, results, loader_limit):
    """Returns whether every run passed."""
    def shell(index, command):
        prefix = shlex.split(via) + ([] if "{}" in via else ["{}"])
        return [word.replace("{}", plan.hosts[index]) for word in prefix] + [command]

    def home(index):
        return shlex.quote(str(state / f"fleet-{index}"))

    def send(index):
        with open(parcel.name, "rb") as source:
            unpack = f"rm -rf {home(index)} && mkdir -p {home(index)}/results && tar -xzf - -C {home(index)}"
            if subprocess.run(shell(index, unpack), stdin=source).returncode != 0:
                sys.exit(f"error: cannot copy the builds to {plan.hosts[index]}: check --via and --state")

    def start(index):
        builds = [f"--build={it.name}={shlex.join([f'builds/{it.name}', *it.node_flags])}" for it in plan.builds]
        command = ["python3", "scripts/run.py", f"--index={index}", "--state=..", "--until-input-ends",
                   f"--loader-limit={loader_limit}", *plan.flags(), *builds]
        line = f'cd {home(index)} && PATH="$PATH:$PWD/tools" exec {shlex.join(command)}'
        # Apart from the terminal's Ctrl-C, so that each can still stop its nodes and say so.
        return subprocess.Popen(shell(index, line), stdin=subprocess.PIPE, start_new_session=True)

    def fetch(index):
        pack = subprocess.run(shell(index, f"tar -czf - -C {home(index)}/results ."),
                              stdin=subprocess.DEVNULL, stdout=subprocess.PIPE)
        if pack.returncode != 0 or subprocess.run(["tar", "-xzf", "-", "-C", results], input=pack.stdout).returncode != 0:
            print(f"warning: the results of {plan.hosts[index]} are still in {home(index)} there", file=sys.stderr)

    everyone = range(len(plan.hosts))
    with tempfile.NamedTemporaryFile() as parcel, ThreadPoolExecutor(COPIES_AT_ONCE) as pool:
        pack(plan, parcel.name)
        list(pool.map(send, everyone))
    machines = [start(index) for index in everyone]
    try:
        # One that ends badly may be the first to hear of a failed run, so the others get a moment to follow.
        while not any(machine.poll() for machine in machines) and machines[0].poll() is None:
            time.sleep(0.2)
        machines[0].wait(5)
    except subprocess.TimeoutExpired:
        pass
    finally:
        for machine in machines:
            machine.stdin.close()
        for machine in machines:
            machine.wait()
        results.mkdir(parents=True, exist_ok=True)
        for index in everyone:
            fetch(index)
    return machines[0].returncode == 0


def pack(plan, path):
    with tarfile.open(path, "w:gz", compresslevel=1, dereference=True) as parcel:
        for script in [*SCRIPTS.glob("*.sh"), *SCRIPTS.glob("*.py")]:
            parcel.add(script, f"scripts/{script.name}")
        for build in plan.builds:
            for program in build.programs:
                parcel.add(build.folder / program, f"builds/{build.name}/{program}")
        folders = [plan.builds[0].folder, os.environ["PATH"], TOOLS]
        if etcd := shutil.which("etcd", path=":".join(map(str, folders))):
            parcel.add(Path(etcd), "tools/etcd")


def stop_when_input_ends():
    """A remote shell sends no signal when it is closed or its connection is lost, but it does end the input."""
    def watch():
        while os.read(0, 1024):
            pass
        os.kill(os.getpid(), signal.SIGTERM)

    threading.Thread(target=watch, daemon=True).start()
