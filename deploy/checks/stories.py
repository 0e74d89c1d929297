"""Turns stories.yml into unit tests for promtool. Each story is a sound cluster with something gone wrong."""

import yaml

from specs import DEPLOY

NODES = ["a", "b", "c"]


def read():
    # All is text, or 0x200 would be a number.
    return yaml.load((DEPLOY / "checks/stories.yml").read_text(), yaml.BaseLoader)


def load():
    return read()["stories"]


def series(node, metrics):
    for metric, values in metrics.items():
        name, _, labels = metric.rstrip("}").partition("{")
        name = name if name == "up" else f"unzoned_{name}"
        yield {"series": f'{name}{{job="unzoned",instance="{node}",{labels}}}', "values": values}


def test(story, sound):
    """Exactly the story's alerts are firing at its end."""
    inputs = []
    for node in NODES:
        metrics = sound | story.get("all", {}) | story.get(node, {})
        if node in story.get("down", []):
            metrics = {"up": "0x200"}
        if node not in story.get("gone", []):
            inputs += series(node, {name: values for name, values in metrics.items() if values != "null"})
    firing = {
        "expr": 'group by (alertname) (ALERTS{alertstate="firing"})',
        "eval_time": story.get("after", "3h"),
        "exp_samples": [{"labels": f'{{alertname="{name}"}}', "value": 1} for name in story["fires"]],
    }
    return {"name": story["name"], "interval": "1m", "input_series": inputs, "promql_expr_test": [firing]}


def for_promtool():
    tests = [test(story, read()["sound"]) for story in load()]
    return {"rule_files": [str(DEPLOY / "prometheus/alerts.yml")], "evaluation_interval": "1m", "tests": tests}
