"""The quick checks of deploy/, which are part of `make test`. BINARIES names the folder that holds `tidefall`."""

import json
import os
import re
import shutil
import socket
import ssl
import subprocess
import tempfile
import time
import unittest
import urllib.request
from pathlib import Path

import kubernetes_validate
import yaml

import specs
import stories
from specs import DEPLOY

GAME = Path(os.environ["BINARIES"]).resolve() / "tidefall"
KUBERNETES_VERSIONS = ["1.30", "1.35"]


def run(*command):
    done = subprocess.run(command, stdout=subprocess.PIPE, stderr=subprocess.STDOUT, text=True)
    assert done.returncode == 0, f"{command[0]} says:\n{done.stdout}"
    return done.stdout


def free_port():
    with socket.create_server(("127.0.0.1", 0)) as server:
        return server.getsockname()[1]


def metrics_of_a_real_node():
    """Of a node with a certificate, since one metric tells of that."""
    with tempfile.TemporaryDirectory() as folder:
        run(GAME, "certs", "init", "--dir", folder)
        flags = run(GAME, "certs", "node", "--dir", folder, "n").split(": ")[1].split()
        port = free_port()
        flags += ["--name=n", f"--data={folder}/data", f"--admin-listen=127.0.0.1:{port}", "--log=warn"]
        node = subprocess.Popen([GAME, "node", "--listen=127.0.0.1:0", "--peer-listen=127.0.0.1:0", *flags])
        try:
            tls = urllib.request.HTTPSHandler(context=ssl.create_default_context(cafile=f"{folder}/ca.pem"))
            opener = urllib.request.build_opener(urllib.request.ProxyHandler({}), tls)
            deadline = time.monotonic() + 120
            while node.poll() is None and time.monotonic() < deadline:
                try:
                    opener.open(f"https://127.0.0.1:{port}/readyz", timeout=60)
                    return opener.open(f"https://127.0.0.1:{port}/metrics", timeout=60).read().decode()
                except OSError:
                    time.sleep(0.05)
            raise AssertionError("the node did not become ready")
        finally:
            node.kill()
            node.wait()


class Alerts(unittest.TestCase):
    def test_the_rules_and_the_configuration_are_well_formed(self):
        run("promtool", "check", "rules", DEPLOY / "prometheus/alerts.yml")
        run("promtool", "check", "config", "--syntax-only", DEPLOY / "prometheus/prometheus.yml")

    def test_each_alert_fires_when_it_should_and_not_on_a_sound_cluster(self):
        with tempfile.NamedTemporaryFile("w", suffix=".yml") as file:
            yaml.safe_dump(stories.for_promtool(), file)
            file.flush()
            run("promtool", "test", "rules", file.name)

    def test_every_metric_and_label_in_a_rule_is_exported_by_a_real_node(self):
        series = [line.rsplit(" ", 1)[0] for line in metrics_of_a_real_node().splitlines() if line[0] != "#"]
        for rule in specs.alerts():
            labels = {"job"}
            for name, matcher in re.findall(r"(unzoned_\w+)(?:\{(.*?)\})?", rule["expr"]):
                found = [it for it in series if it.split("{")[0] == name and matcher in it]
                self.assertTrue(found, f"{rule['alert']} uses {name} {matcher}, which no node exports")
                labels.update(re.findall(r'(\w+)="', found[0]))
            for grouping in re.findall(r"(?:by|on) \((.*?)\)", rule["expr"]):
                self.assertLessEqual(set(grouping.split(", ")), labels, rule["alert"])

    def test_every_alert_has_its_instructions_and_its_story(self):
        names = {rule["alert"] for rule in specs.alerts()}
        headings = re.findall(r"^### (Unzoned\w+)$", (DEPLOY / "../docs/operate/alerts.md").read_text(), re.M)
        self.assertEqual(set(headings), names)
        self.assertEqual({name for story in stories.load() for name in story["fires"]}, names)


class Manifests(unittest.TestCase):
    def test_they_fit_the_schemas_of_kubernetes(self):
        for version in KUBERNETES_VERSIONS:
            for manifest in specs.manifests() + specs.manifests("vmclock"):
                kubernetes_validate.validate(manifest, version, strict=True)

    def test_every_selector_finds_the_pods_of_a_workload(self):
        objects = specs.manifests() + specs.manifests("vmclock")
        pods = [it["spec"]["template"]["metadata"]["labels"] for it in objects if "template" in it["spec"]]
        for manifest in objects:
            selector = manifest["spec"].get("selector") or manifest["spec"]["podSelector"]
            self.assertIn(selector.get("matchLabels", selector), pods)

    def test_a_node_knows_every_variable_and_setting_that_it_is_given(self):
        known = set(re.findall(r"UNZONED_\w+", run(GAME, "node", "--help-all")))
        settings = re.findall(r"^(\w+) =", (DEPLOY / "systemd/node.toml").read_text(), re.M)
        pod = specs.pod(specs.find(specs.manifests(), "StatefulSet", "node"), 0)
        given = [*pod.env, *specs.unit("n").env, *(f"UNZONED_{name.upper()}" for name in settings)]
        self.assertEqual({name for name in given if name.startswith("UNZONED_")} - known, set())

    def test_players_are_sent_only_to_pods_that_serve(self):
        objects = specs.manifests()
        [container] = specs.find(objects, "StatefulSet", "node")["spec"]["template"]["spec"]["containers"]
        self.assertEqual(container["readinessProbe"]["httpGet"]["path"], "/servingz")
        self.assertFalse(specs.find(objects, "Service", "players")["spec"].get("publishNotReadyAddresses"))

    def test_the_note_that_proves_a_disk_outlives_its_pod(self):
        nodes = specs.find(specs.manifests(), "StatefulSet", "node")
        spec, folder = nodes["spec"]["template"]["spec"], specs.pod(nodes, 0).env["UNZONED_PROOF_DIR"]
        [mount] = [it for it in spec["containers"][0]["volumeMounts"] if it["mountPath"] == folder]
        [volume] = [it for it in spec["volumes"] if it["name"] == mount["name"]]
        self.assertRegex(volume["hostPath"]["path"], "^/run/")

    def test_no_pod_waits_for_a_device_plugin_by_default(self) -> None:
        for workload in (it for it in specs.manifests() if "template" in it["spec"]):
            for container in workload["spec"]["template"]["spec"]["containers"]:
                asked = {name for amounts in container["resources"].values() for name in amounts}
                self.assertLessEqual(asked, {"cpu", "memory"})

    def test_the_component_passes_the_generation_counter_in_and_a_machine_needs_none(self) -> None:
        nodes = specs.find(specs.manifests(), "StatefulSet", "node")
        [node] = nodes["spec"]["template"]["spec"]["containers"]
        [patch] = specs.patches("vmclock")
        [patched] = specs.find([patch], "StatefulSet", "node")["spec"]["template"]["spec"]["containers"]
        self.assertEqual(patched["name"], node["name"])
        [plugin] = specs.find(specs.manifests("vmclock"), "DaemonSet", "vmclock")["spec"]["template"]["spec"]["containers"]
        flags = dict(word.split("=", 1) for word in plugin["args"])
        device = json.loads(flags["--device"])
        self.assertEqual(patched["resources"]["limits"].get(f"{flags['--domain']}/{device['name']}"), 1)

        [group] = device["groups"]
        [sought] = re.findall(r"\[default: (/dev/\w+), if it does\]", " ".join(run(GAME, "node", "--help-all").split()))
        self.assertIn({"path": sought, "permissions": "r", "optional": True}, group["paths"])
        # A group of which nothing is found is not offered, and with the variable a node insists on the counter.
        self.assertEqual([it["path"] for it in group["paths"] if not it.get("optional")], ["/dev/null"])
        self.assertNotIn("UNZONED_VMCLOCK", specs.pod(nodes, 0).env)
        self.assertFalse(any(it["securityContext"].get("privileged") for it in [node, plugin]))

    def test_no_standing_configuration_lets_a_node_make_a_world(self):
        for file in [DEPLOY / "Dockerfile", *DEPLOY.glob("kubernetes/**/*.yaml"), *DEPLOY.glob("systemd/*")]:
            self.assertIsNone(re.search("initial.nodes", file.read_text(), re.I), file.name)

    def test_the_dockerfile_passes_hadolint(self):
        run("hadolint", DEPLOY / "Dockerfile")

    def test_the_image_has_certificate_authorities(self) -> None:
        last_stage = (DEPLOY / "Dockerfile").read_text().rpartition("\nFROM ")[2]
        self.assertRegex(last_stage, r"\nCOPY --from=build \S+/ca-certificates.crt /etc/ssl/certs/\n")

    @unittest.skipUnless(shutil.which("systemd-analyze"), "this machine has no systemd")
    def test_systemd_finds_no_fault_with_the_unit(self):
        with tempfile.TemporaryDirectory() as folder:
            unit = Path(folder) / "unzoned.service"
            unit.write_text((DEPLOY / "systemd" / unit.name).read_text().replace("/usr/local/bin/game", str(GAME)))
            # A setting that it does not know is only a warning.
            self.assertNotIn(unit.name, run("systemd-analyze", "verify", unit))


if __name__ == "__main__":
    unittest.main()
