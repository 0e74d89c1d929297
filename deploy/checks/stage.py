"""Just enough of a kubelet to run the manifests' pods on one machine.

Each pod is process 1 of its own namespace, as the manifest's user, in a root where it can write only to its volume.
They share a network that has only loopback, where each has an address and the names that its service would give it.
"""

import base64
import os
import shutil
import signal
import subprocess
import time
import urllib.request
from pathlib import Path

import specs

HTTP = urllib.request.build_opener(urllib.request.ProxyHandler({}))
USER = 10001
# For each StatefulSet, its service and its addresses.
NETWORKS = {"node": ("nodes", "127.0.1"), "etcd": ("etcd", "127.0.2")}


def run(*command):
    done = subprocess.run(command, capture_output=True, text=True)
    assert done.returncode == 0, f"{command} failed:\n{done.stdout}{done.stderr}"
    return done.stdout


def until(what, condition, patience_s=180):
    began = time.monotonic()
    while not condition():
        assert time.monotonic() < began + patience_s, f"gave up waiting for {what}"
        time.sleep(0.2)
    print(f"{time.monotonic() - began:6.1f} s  {what}", flush=True)


def answers(url):
    try:
        return HTTP.open(url, timeout=2).status == 200
    except OSError:
        return False


def address(name):
    stateful_set, ordinal = name.rsplit("-", 1)
    return f"{NETWORKS[stateful_set][1]}.{int(ordinal) + 1}"


class Stage:
    """Make it only in a mount and a network namespace of its own."""

    def __init__(self, folder, objects, programs):
        self.folder, self.objects, self.programs = folder, objects, programs
        lines = ["127.0.0.1 localhost"]
        for stateful_set, (service, _) in NETWORKS.items():
            for name in (f"{stateful_set}-{ordinal}" for ordinal in range(5)):
                lines.append(f"{address(name)} {name}.{service} {name}.{service}.unzoned.svc")
        (folder / "hosts").write_text("\n".join(lines) + "\n")
        run("mount", "--bind", folder / "hosts", "/etc/hosts")
        run("ip", "link", "set", "lo", "up")

    def pod(self, name):
        kind, ordinal = name.rsplit("-", 1)
        stateful_set = specs.find(self.objects, "StatefulSet", kind)
        spec = stateful_set["spec"]["template"]["spec"]
        assert spec["securityContext"]["runAsUser"] == USER
        root = self.folder / name
        self.furnish(root, spec)
        return Pod(name, root, spec, specs.pod(stateful_set, ordinal, zone="abc"[int(ordinal) % 3]))

    def furnish(self, root, spec):
        for path in ["usr", "dev", "sys", "proc", "etc"]:
            (root / path).mkdir(parents=True)
        for path in ["usr", "dev", "sys"]:
            run("mount", "--bind", "--read-only", f"/{path}", root / path)
        for path in ["bin", "lib", "lib64"]:
            (root / path).symlink_to(f"usr/{path}")
        run("mount", "--types", "tmpfs", "--options", "mode=755", "programs", root / "usr/local/bin")
        for name, program in self.programs.items():
            (root / "usr/local/bin" / name).touch()
            run("mount", "--bind", "--read-only", program, root / "usr/local/bin" / name)
        shutil.copy("/etc/hosts", root / "etc")

        secrets = {volume["name"]: volume.get("secret") for volume in spec["volumes"]}
        for mount in spec["containers"][0]["volumeMounts"]:
            path = root / mount["mountPath"].lstrip("/")
            path.mkdir(parents=True)
            if secret := secrets.get(mount["name"]):
                for name, data in specs.find(self.objects, "Secret", secret["secretName"])["data"].items():
                    (path / name).write_bytes(base64.b64decode(data))
                    os.chown(path / name, 0, spec["securityContext"]["fsGroup"])
                    (path / name).chmod(secret["defaultMode"])
            elif mount["name"] in secrets:
                run("mount", "--types", "tmpfs", "--options", "mode=1777", "host-path", path)
            else:
                (path / "lost+found").mkdir(mode=0o700)
                os.chown(path, 0, spec["securityContext"]["fsGroup"])
                path.chmod(0o2775)


class Pod:
    def __init__(self, name, root, spec, launch):
        self.name, self.root, self.spec, self.launch = name, root, spec, launch
        self.log, self.process = root.with_suffix(".log"), None

    def start(self, listens_at=None):
        """Pods share their ports' numbers, so by default each listens at its own address and not at 0.0.0.0."""

        def narrow(text):
            return text.replace("0.0.0.0", listens_at or address(self.name))

        env = {name: narrow(value) for name, value in self.launch.env.items()}
        with self.log.open("a") as log:
            command = self.contained([narrow(word) for word in self.launch.command], env)
            self.process = subprocess.Popen(command, stdout=log, stderr=log)

    def contained(self, command, env):
        namespaces = ["unshare", "--pid", "--fork", "--kill-child", "--mount-proc", f"--root={self.root}"]
        variables = [f"{name}={value}" for name, value in {**env, "PATH": "/usr/local/bin:/usr/bin"}.items()]
        return [*namespaces, f"--setuid={USER}", f"--setgid={USER}", "/usr/bin/env", "-i", *variables, *command]

    def exec(self, *command):
        """As `kubectl exec`."""
        return run(*self.contained(command, self.launch.env))

    def passes(self, probe):
        [container] = self.spec["containers"]
        get = container[f"{probe}Probe"]["httpGet"]
        [port] = [port["containerPort"] for port in container["ports"] if port["name"] == get["port"]]
        assert self.process.poll() is None, f"{self.name} has stopped:\n{self.log.read_text()[-2000:]}"
        return answers(f"http://{address(self.name)}:{port}{get['path']}")

    def signal(self, number):
        os.kill(int(run("pgrep", "--parent", str(self.process.pid))), number)

    def kill(self):
        self.signal(signal.SIGKILL)
        self.process.wait()

    def stop(self):
        """It must exit by itself, with 0, within the grace period."""
        self.signal(signal.SIGTERM)
        status = self.process.wait(self.spec["terminationGracePeriodSeconds"])
        assert status == 0, f"{self.name} exited with {status}:\n{self.log.read_text()[-2000:]}"
