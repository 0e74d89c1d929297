"""Reads the files of deploy/, and works out how each would start its process."""

import json
import re
import shlex
from dataclasses import dataclass
from pathlib import Path

import yaml

DEPLOY = Path(__file__).resolve().parent.parent


@dataclass
class Launch:
    command: list
    env: dict


def image():
    """The game's image, as its Dockerfile leaves it."""
    lines = (DEPLOY / "Dockerfile").read_text().replace("\\\n", "").splitlines()
    said = dict(line.split(" ", 1) for line in lines if line[:1].isupper())
    env = dict(pair.split("=", 1) for pair in shlex.split(said["ENV"]))
    return Launch(json.loads(said["ENTRYPOINT"]), env)


def manifests(component: str = "") -> list[dict]:
    """The Kubernetes objects as they are written, which is without their secrets."""
    folder = DEPLOY / "kubernetes" / component
    files = yaml.safe_load((folder / "kustomization.yaml").read_text())["resources"]
    return [found for file in files for found in yaml.safe_load_all((folder / file).read_text())]


def patches(component: str) -> list[dict]:
    text = (DEPLOY / "kubernetes" / component / "kustomization.yaml").read_text()
    return [yaml.safe_load(it["patch"]) for it in yaml.safe_load(text)["patches"]]


def find(objects, kind, name):
    return next(it for it in objects if (it["kind"], it["metadata"]["name"]) == (kind, name))


def pod(stateful_set, ordinal, zone=""):
    """What the kubelet would start."""
    [container] = stateful_set["spec"]["template"]["spec"]["containers"]
    fields = {
        "metadata.name": f"{stateful_set['metadata']['name']}-{ordinal}",
        "metadata.namespace": stateful_set["metadata"].get("namespace", "default"),
        "metadata.labels['topology.kubernetes.io/zone']": zone,
    }
    env = {}

    def expand(text):
        return re.sub(r"\$\((\w+)\)", lambda match: env[match[1]], text)

    for variable in container["env"]:
        source = variable.get("valueFrom")
        env[variable["name"]] = fields[source["fieldRef"]["fieldPath"]] if source else expand(variable["value"])
    base = Launch(container["command"], {}) if "command" in container else image()
    return Launch(base.command + [expand(word) for word in container["args"]], base.env | env)


def unit(host):
    """What systemd would start on that host."""
    text = (DEPLOY / "systemd/unzoned.service").read_text().replace("%H", host).replace("%l", host.split(".")[0])
    said = dict(line.split("=", 1) for line in text.splitlines() if line[:1].isupper())
    return Launch(said["ExecStart"].split(), dict(pair.split("=", 1) for pair in said["Environment"].split()))


def alerts():
    groups = yaml.safe_load((DEPLOY / "prometheus/alerts.yml").read_text())["groups"]
    return [rule for group in groups for rule in group["rules"]]
